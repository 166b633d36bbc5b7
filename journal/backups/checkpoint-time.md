# A restore that printed too late a time

**Found by** an independent test of the backups (a model). After a stalled upload, "DISK AS OF" was 25 s after the last restored write.

**Cause.** It was the time at which the store received the manifest.

**Fix.** The manifest has the time before its pin, and the uploader confirms that it was still a replica then.

At cluster version 2 the manifest has no such field, and the time of the version's first object was still late by one put: 5 s in the test. The time is now a part of the
manifest's name. The previous release parses only the version before the first hyphen and the suffix, and the name is authenticated with the content.

No fix is possible for a checkpoint that the previous release wrote: nothing in the bucket has its time. The preceding version's objects give a lower bound, but it can be days early, and
a compaction removes them. The restore returns `upload_time` instead of `checkpoint_time` for those, and prints `before TIME`.

**Tests.** `TestClusterRestoreReturnsTheTimeOfTheContent`, the same `AtVersion2`, and `TestBucketOfVersion2RestoresIntoANewCluster`.
