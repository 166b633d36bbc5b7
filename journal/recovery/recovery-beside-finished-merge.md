# A recovery that failed because its merge had ended

**Found by** `TestRemovedReplicaIsMergedWithLaterBatches`, which failed in half of its runs once [tails left sooner](../disks/starved-tail-copy.md). `evac vm recover` reported a usable disk as lost.

**Cause.** A merge ended while the command waited for a silent host. No member of its outdated record then had anything to merge.

**Fix.** The command reads the record again before its last resorts, and starts over if the complete replicas have changed.
