# Pending entries on the existing engine

The new disk protocol requires that an uncommitted entry changes no block, and that a replica still has it after a power
loss. The engine was built for the opposite: a record takes effect as soon as it is synced, and a table commit makes the
journal before it unnecessary. `replicastore.Copy` adds one kind of record, and keeps the files, the journal and the table commit.

## Where an entry waits

| Option | Verdict |
|---|---|
| Keep the journal segment until its entries are decided | Rejected. One disk whose writer has died would block the journal of the whole host until a takeover. |
| Write pending entries again at the start of each segment | Rejected. The journal would have to call back into every replica before it may reuse a file, and a crash between the two needs a rule of its own. |
| Store them in the manifest (chosen) | The manifest is already replaced atomically, and the undo log used the same route. Small blocks are encrypted under the replica's key. Whole extents stay in their free slots, and the manifest only reserves those. |

The cost is that a table commit writes up to the writer's window again for each disk. It was not measured.

## One order-free apply step

Entries arrive in any order, a fill can bring a block from after the last applied entry, and an entry of an earlier writer
can be decided after later ones were applied. Instead of ordering these, every change compares stamps under the replica's lock.

A slot is the awkward case, because it replaces a whole extent. It does so only if nothing is lost: for an entry, if the
extent has no later stamp; for a fill, if the extent still has the digest that was read when the slot was built. Otherwise
its blocks are copied in place one by one, in the same record. The old engine needed a second record and a retry for that.

A slot that is dropped or merged becomes free only after the next table commit, because a replay reads it again.

## The incarnation belongs to the copy

An incarnation per start of the agent is not enough. A replay after an I/O error loses the fence and can lose records, and
a deleted copy can be created again, both within one process. So each `Copy` object has its own. A host whose volume fills
up therefore counts as restarted in a takeover. Inheriting the incarnation when the replay has lost nothing would avoid
that, and was left out because it is one more rule to get wrong.

## Tests

`TestCopiesMatchTheHistoryAcrossPowerLossesFailuresAndDamage` runs three copies of a disk of 138 extents against a list of
entries. It has takeovers, growth, late offers that race with entries, write errors and corruption. Before random file
operations it clones the files as a power loss would leave them, with torn sectors, and checks the clone. It passed on its first
run and on 400 seeds, which proves little by itself, so 17 faults were put into the code, one at a time:

| Result | Faults |
|---|---|
| Caught by the 30 seeds of CI | 12: applying before the commit; a commit point of another writer; a gap without a hole; four ways to overwrite a later block; pending entries or their slots missing after a table commit; a fill's slot not synced; a read without a proof; a merged slot freed at once |
| Caught only by directed tests | 3: a request without the later stamps; a source that claims a lost block; a lost block that takes an unproven value |
| Caught by nothing at first | 2: a dropped slot freed at once; a lost table chunk without a bound. Each now has a directed test. |

The random test is weak where damage and an outdated source must meet in one block.
