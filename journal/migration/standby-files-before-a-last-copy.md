# Standby files kept the room of a last copy

**Found by** an independent test of clients' histories (a model), on real processes with default settings.

**Symptom.** The holders of a disk of 140 MiB were revoked. Each other host had 200 MiB, of which standby files took 70. All refused the replica, and the disk was lost.

**Cause.** A holder dropped standby files only above 90% of `--disk`. A refused replica is not counted, so the usage never got there.

**Fix.** A host that refuses a first or second copy reports its size as `Usage.DemandedBytes` for 10 s, if it would fit without the standby files. Those are then dropped and refused as if the
replica existed, and the leader's next request succeeds. Admitting the replica at once would overcommit the disk.

**Cost.** That copy begins about 2 s later, or when the files are removed. Every host that was asked drops files, also those that a migration would have used. A third copy displaced none, until all copies got [one rank](../disks/last-copy-without-a-host.md#second-copies).

**Tests.** `TestRefusedLastCopyDemandsReservedSpace`, and the case "replica refused" in `standby/standby_test.go`.
