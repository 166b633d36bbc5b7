# A lost disk that was never written

**Found by** an independent test of the operator's tools (a model). `evac recover` failed for a VM that had never run, if one voter of its groups had survived.

**Cause.** An earlier fix covered only a group without any voter. With a record, a recovery accepted only a written copy, and an unwritten replica that no record
names is deleted within seconds.

**Fix.** If neither the VM's record, nor the disk's, nor any replica shows a writer, the recovery makes a rebuilding replica complete as it is, or as the origin of a clone.
The first attempt created a complete replica instead. That failed, because the leader had already put rebuilding ones on the remaining hosts.

**Cost.** One more method, which needs cluster version 3.

**Tests.** `TestOnlyAnUnusedDiskIsRecoveredWithoutAReplica`.
