# A test of the Raft store depended on the machine's speed

**Found by** one failure of the package `multiraft` under the race detector on a busy machine, whose output was not kept.

**Cause.** `TestStoreFailureReachesWriterAndCloseReturns` is the package's only test with a deadline in real time. It wrote for one minute, and needs about 2 MiB before a write waits for the
failing flush. At the lowest priority beside a busy loop it failed with "writes returned <nil>". That it was also the original failure is inferred: repeated runs of the whole package showed no other.

**Fix.** The test writes up to 16 MiB, however long that takes.
