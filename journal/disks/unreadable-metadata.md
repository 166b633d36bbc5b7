# One unreadable sector stopped a host

**Found by** a reading of the code by an independent tester (a model). A test then showed that the agent did not start after an I/O error in the journal key, a table
chunk, an entry page or the journal. A write to such an entry page started a replay that failed for good, which took all replicas of the host.

**Cause.** A replay treated wrong content as damage, and every failed read as fatal.

**Fix.** A sector counts as zeroed if three reads fail and the manifest can be read from the device after each (`replicastore/bad_sector.go`). Without that control,
a volume that is away for a moment would have its tables replaced by damage. Quarantining the replica instead was rejected: it costs a whole copy for one sector.

**Cost.** None without errors. An unreadable manifest still stops the agent, like a damaged one.

**Tests.** `TestBadSectorDamagesOnlyItsReplicaAndFailedDeviceDamagesNothing`.
