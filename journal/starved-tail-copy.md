# Copies of the tail got no share of the link (open)

**Found by** an independent test of the [tail copy](tail-copy.md) (a model). Three disks had two complete replicas and one rebuild. One holder paused and was removed,
the guests wrote 8 MiB together, and the other holder crashed. The first returned, and the rebuilding host got a notice of 20 s. Its link carries those writes in 4.5 s.

All three disks were lost in two of three runs, and `evac vm recover --accept-data-loss` refused them in the one in which it was tried. With tails of eight blocks, the run passed.

## Cause

It is not fully traced. Every attempt to copy a tail ended after 5 s with `errStarved`, as did the merges onto the leaving host. The suspects are that `planRebuildOn` keeps those merges at rank 0,
and that `copyTailFrom` sets neither a rank nor `remainingBytes`, from which the lease on the link is computed.

No fix has been attempted.

**Test.** `test/bugs/starved-tail-copy.sh`, which is expected to fail. One pass proves no fix.
