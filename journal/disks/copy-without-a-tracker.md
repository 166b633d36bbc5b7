# A replica without a tracker was never deleted

**Found by** seed 96 of the random cluster simulation: two minutes after a wave, a host still had an empty replica that no record named. It logged nothing about that disk after its last deletion.

**Cause, by reading.** A preparation registers with the disk's tracker, and then creates the copy. In between, the tracker can delete the previous copy on a later record. That resets the time of the preparation,
so the tracker saw neither a copy nor a recent preparation, and ended. The new copy kept its space until the agent's restart.

**Fix.** A tracker lasts while a preparation is in progress.

**Not shown.** A build with more log lines changed the seed's schedule, and passed. So the race is proven only by `TestCopyThatIsCreatedAfterTheDeletionOfItsPredecessorIsTracked`, and matches the seed's log.
