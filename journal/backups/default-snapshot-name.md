# A second snapshot that returned the first

**Found by** an independent test of the operator's tools (a model). Two commands within one second succeeded with one snapshot, which lacked the writes between them.

**Cause.** The default name was the time in seconds, and a repeated name returns the existing snapshot.

**Fix.** The name has microseconds.

**Tests.** `TestDefaultSnapshotNamesDiffer`.
