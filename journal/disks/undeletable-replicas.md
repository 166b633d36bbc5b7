# The release of a host whose volume has failed

**Found by** an independent test of the disks (a model). A drain waited for good for one replica that no record named.

**Cause.** The release counted every replica with files, and those could not be unlinked.

**Fix.** A leaving host with failed storage does not count a replica whose removal the record and two confirmed copies justify. The first attempt
noted a failed unlink, and did not help: on a file system that is shut down, the replay fails too and no deletion is ever tried.

**Cost.** Such a host is released with the files on its volume, and logs a warning.

**Tests.** `TestUndeletableReplicaIsNotCountedOnceItIsRedundant`.
