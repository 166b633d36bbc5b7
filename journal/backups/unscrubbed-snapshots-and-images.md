# Snapshots and images that nothing read back

**Found by** the [review of the checkpoints](checkpoint-review.md) (a model). An object that only a snapshot or an unused image needed could be lost unnoticed until its restore.

**Cause.** The scrub covered only the latest checkpoint of each disk.

**Fix.** The leader of each VM, and that of the settings, lists those objects every hour and reads each once a day. It repairs a manifest from its copy, and reports any other loss, because no replica has those blocks.

**Cost.** A daily download of those objects.

**Tests.** `TestStatusReportsALostObjectOfASnapshot`, `TestStatusReportsADamagedObjectOfAnUnusedImage`.
