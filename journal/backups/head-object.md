# One head object per VM

**Problem.** The bucket described a VM in a document and four kinds of marker: `deleted/`, `diverged/`, `copied/` and `min-versions/`. Each was added for one bug, was written without a condition,
had one copy and its own rule for removal. Two wrong answers remained. A restore [omitted a clone](manifest-of-a-failed-clone.md) whose only document was lost, and it
[started an abandoned history](restore-after-two-recoveries.md) if that history had uploaded one more checkpoint after the marker. The deletion marker was removed 30 s after the document, so a later recovery could not read it.

**Decision.** Package `vmhead` keeps one head per VM in two objects. An update reads both, reads whatever Raft record it needs, and then puts each with the entity tag that it read.
The order is what makes it correct: a record that is read after the head has every change that the head has, and a change in between fails the put. No revision has to be compared, which matters because an old data
directory and a forced recovery both reuse revisions.

## What the stores enforce

| Store | Conditional put | Source |
|---|---|---|
| S3 | `If-Match` with an entity tag, `If-None-Match` only with `*`. 412 on a mismatch, 409 for one of two concurrent writes. | The SDK's reference of `PutObjectRequest`. Not run. |
| GCS | The two headers apply only to requests that retrieve data. Writes have `x-goog-if-generation-match`. | Its page "Request preconditions". Not run. |
| SeaweedFS 4.18 | Enforced: exactly one of 8 concurrent writers succeeded in each of 3 rounds. | `CheckConformance` |
| gofakes3 1.4.0 | It parses the headers and leaves the check to the backend. Ours ignored them, and sent no entity tag. It now does both. | Its source, and `CheckConformance` |

GCS first got unconditional puts. Its header cannot be added to a request of the S3 client: several projects report that GCS refuses a request with both `x-amz-` and `x-goog-` headers, and that it silently
ignores `x-amz-if-generation-match`. Refusing GCS would have broken the clusters that use it. So a transport below the client returns the generation as the entity tag, and signs a conditional put again with
`GOOG4-HMAC-SHA256`. The signature equals that of another implementation's test, and the conditions were run only against a local imitation. A wrong guess would fail each publication, which `evac status` reports.

Other stores lack conditions, so the design has to be safe enough without them too. The second copy is written only after the first has succeeded, and a reader takes the higher
sequence number. One delayed put then replaces only one of them.

**A wrong guess.** The first reader preferred the first copy among equal sequence numbers. `TestLatePutDoesNotUndoADeletion` failed at once for a store that ignores conditions: a put that has timed out and the update after it
compute the same number. Only the successful one reaches the second copy, so that copy wins a tie.

| Rejected | Why |
|---|---|
| Immutable heads under numbered names | No late put could do harm, but every read needs a listing, old heads need a collection, and two writers of one number still conflict. |
| Writing the head with every checkpoint, from the uploader | It puts two more writes and four reads on the path of an urgent upload. The leader's read-back every 30 s adds the latest checkpoint instead, without a Raft read. |
| Keeping a head for ever | The collection lists all heads every 30 s. It now reads a deleted one at doubling intervals, and removes it after 30 days. |

## Two histories

A report of another history covered only the checkpoint that its writer had seen, and the history that owned the latest checkpoint removed it at each collection. It now covers all later checkpoints up to the next recovery.
The other history renews it every 30 s, and the owner removes it only after 90 s without a renewal, on its own clock.

One case stays undecidable: a history that has never reached the store since the other began leaves the same bucket as one that has ended.

## Cost

Per VM, a read-back takes two gets instead of one. A disk that is written gets two puts and two more gets for each checkpoint, at most every 30 s. A deletion takes three round trips more before its response.
The objects of a deleted disk now go only with the next collection, up to 30 s later, because only the head says what must stay.

An older reproduction of a restored deletion waited for the number of objects under `vms/` to fall, which now takes 30 days. With that wait removed, and the cluster killed 1 s after the deletion, it passes.

**Tests.** Package `vmhead`, `TestClusterRestoreFindsACloneAfterTheLossOfAnyObjectOfItsSpec`, `TestLaterCheckpointOfOneHistoryDoesNotHideTheOther`, `TestReportOfADivergenceEnds`, and the restores of recorded buckets in `test/upgrade`.

## A head that cannot be read

Three writers replaced a head whose two objects had both read as damaged or missing. After a transient fault, the retention of a lost disk left a head without the spec, and the leader's repair left one without the retention.

| Option | Verdict |
|---|---|
| Replace it after several failed reads | A longer fault passes any count. |
| Never replace it | A VM whose head is really lost could not be restored again. |
| **One rule in `Update`** | Chosen. Only a writer that has the spec from the VM's committed record, or an operator's consent, replaces it. The former cannot know the retention, and so sets the longest. |

The price is that a VM which has no leader, and whose head is really lost, can be deleted only after the operator has removed the two objects. The error says so.
`TestRetentionDoesNotOverwriteAHeadThatReadsAsDamaged` and `TestRepairOfAHeadThatReadsAsDamagedKeepsItsRetention` failed before.
