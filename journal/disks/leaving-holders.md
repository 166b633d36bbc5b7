# Writes beside two leaving holders

**Found by** an independent test of the disks (a model). With two holders draining and a fourth host without room, no write ended in 90 s.

**Cause.** A write waited for two replicas on staying hosts whenever two such hosts existed, whether or not they could take one.

**Fix.** After four periodic reads of an unchanged record, the leader is alive and has found no host. Any two live replicas then suffice under that version.
Whatever copies the disk off the leaving hosts copies those writes too. Asking placement was rejected: a host can refuse for reasons that it does not report.

**Cost.** The first write after each change of the record waits 2 s.

**Tests.** `TestWritesContinueOnLeavingHostsIfNoOtherHasRoom`.
