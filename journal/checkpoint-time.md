# A restore that printed too late a time

**Found by** an independent test of the backups (a model). After a stalled upload, "DISK AS OF" was 25 s after the last restored write.

**Cause.** It was the time at which the store received the manifest.

**Fix.** The manifest has the time before its pin, and the uploader confirms that it was still a replica then. For a manifest of cluster version 2, the restore prints the time
of the first object of that version, which can still be late by the duration of one put. No object of version 2 has a field for that time, so the bug stays open there as `late-checkpoint-time-at-version-2`.

**Tests.** `TestClusterRestoreReturnsTheTimeOfTheContent`.
