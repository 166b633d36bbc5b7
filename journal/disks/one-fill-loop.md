# One loop fills every hole

The previous protocol had a rebuild, a resync, a merge, a copy of the latest writes and a repair. Each chose its sources
by role, and each combination of two of them needed a rule. Package `repair` has one loop.

## The request

A copy sends the pairs of blocks and stamps that it lacks, and the source returns the blocks whose stamp is among them,
with the part of the request that it covers. Three simpler requests were rejected:

| Request | Why not |
|---|---|
| The stamps of one hole | A source has only the last value of a block. If that is later than the hole and the receiver lacks it too, the block would be omitted, and the hole closed over an old value. So a request always includes every later stamp that is missing. |
| Every stamp after the start of the hole | It is correct, but a member would receive again all that the writer has sent it since it joined. |
| Digests of extents, as before | The receiver reads and sends its own entry pages first, which costs a round trip per extent, and digests say nothing if one side has a hole. |

A receiver merges an answer however late it arrives. The apply step compares stamps again under the replica's lock, so
there is no generation to check and nothing to undo.

## Which part goes first

Holes are split where the set of their sources changes. A part's rank counts the other replicas that have it on hosts that
last as long. A host that returns with the old 90% of a disk, while the only host with the last 10% has a notice, therefore
makes that 10% a first copy and the rest a second one. The old protocol needed the tail holder for this case.

The rank selects only the slot and the link priority. Every replica that covers a part is a source for it.

## Several sources

The first idea was fixed stripes per source. It makes the slowest source decide the time, and a sparse disk of 8 TiB needs
either huge stripes or 65,000 requests. Instead each request claims the next unclaimed window. The window doubles while the
answers are small, and follows the end of the answer when that is cut short. A source with nothing left to claim repeats a
request that is older than the link's time for all requests in flight plus 500 ms; a duplicate is harmless.

The first version planned again every five seconds while any replica was silent or busy. A crashed host stays in the record
for the whole rebuild, so that was the normal case, and each new plan gave up the slot and the answers in flight. Now a busy
source rejoins the running transfer, and a silent one causes a new plan only when it answers.

## When a filled copy counts

A replica justifies the deletion of another only after it has verified its blocks. Reading the whole disk after each hole
would make every removal of 100 ms cost a full read. So a copy verifies once per start of the agent, and only if it was
loaded from files and has had a hole. A crash between the fill and the end of that read leaves the check to the scrub.
The read runs beside the fills, so a new hole does not wait for it.
