# No last resort after an unfinished copy of a tail

**Open. Found by** an independent test of the disks (a model), on real processes. The last complete replica crashed, and the tail holder's notice was too short for its 24 MiB
of later writes. `evac vm recover --accept-data-loss` failed. Before former holders could [copy a tail](tail-copy.md), it lost only those writes.

**Cause.** The copy opens a gap in the former holder. Each of its blocks then has its old or its new value, but together they are the image of no batch, and
`findFormerCopy` accepts only such an image.

| Option, none built | Drawback |
|---|---|
| Keep the tail from the former holder | It loses acknowledged writes although the notice is long enough. |
| Adopt the mixed copy | The guest gets a state that no crash can produce, which the command does not announce. |
| Keep the replaced values until the copy ends | None in behaviour, but it needs a stored format and space for the tail twice. |

**Test.** `TestOperatorRestoresFormerCopyAfterUnfinishedTailCopy`, marked as expected to fail.
