# An I/O error in the rotation of the Raft store's log was fatal

**Found by** `TestStoreFailureReachesWriterAndCloseReturns`, which ended its process once on an overloaded machine: `fatal error: sync: unlock of unlocked mutex`.

**Cause.** Pebble 2.1.7 panics if it cannot close the old log or create the next, at a point where it has released a mutex that a deferred call unlocks again. No `recover` catches that.
The test usually meets its injected error in an earlier write. An agent would have crashed instead of taking its exit for storage errors.

**Fix.** The store's file system gives errors of log files to the store, and reports success to Pebble. The store checks for a failure after each call, so it acknowledges nothing.
No log is written or created afterwards. A failed sync of the directory during a rotation still crashes the process, which loses no acknowledged write.

**Cost.** None. **Test.** `TestFailedSyncInLogRotationReachesWriterAndKeepsSyncedValues`.
