# Copies of the tail got no share of the link

**Found by** an independent test of the [tail copy](tail-copy.md) (a model). Three disks had two complete replicas and one rebuild. One holder paused and was removed,
the guests wrote 8 MiB together, and the other holder crashed. The first returned, and the rebuilding host got a notice of 20 s. Its link carries those writes in 4.5 s.

All three disks were lost in two of three runs, and `evac vm recover --accept-data-loss` refused them in the one in which it was tried. With tails of eight blocks, the run passed.

## Causes and fixes

| Cause | Fix |
|---|---|
| Both directions of a stream had one priority. The older merge filled the tail holder's downlink, so the *requests* for its tail got no credit while its uplink was idle. Any two copies in opposite directions could do that. | Requests go before all data of their class (`Stream.PrioritizeRequests`). |
| A tail needed one of its receiver's two slots and of its source's eight, and restarted with every change of its rank. | It needs none, and ends early only if the replica is removed or a complete one returns. |
| Rank 0 was ordered by age alone, so three members could fetch one tail before any fetched the next, and a merge between staying hosts preceded a last copy. | Four tiers: the first copy of a leaving host's tail, other copies from leaving hosts, other tails, and the rest. A tail also takes a lease of its size. |
| A merge onto a leaving host had rank 0, and took the source's uplink from staying members. | It goes last, as other copies onto leaving hosts do, unless no other member can take it over or [its source ends first](merge-before-source-deadline.md). |
| A complete replica that was unusable, but on a live host, lowered the rank of the merge that replaced it. | It does not count. |
| Each search for a merge source waited 2 s for a former host that was down. | Suspect former hosts are not asked. |

**Wrong guess.** The missing rank in `copyTailFrom` was suspected first. Its zero value was already the highest.

**Cost.** A waiting member surveys the replicas about once a second while another is leaving or no complete one is left. A disk whose merge moves to a staying host can return later.
Start times in a stream's rank wrap after 18 hours instead of 37, which only reorders the copies of one tier.

**Tests.** `TestTailsLeaveBeforeMergesOntoTheirLeavingHolder`, `TestPrioritizedRequestsPassTransferOfLowerRank`. Commit 529761b has the script, as `test/bugs/starved-tail-copy.sh`.
