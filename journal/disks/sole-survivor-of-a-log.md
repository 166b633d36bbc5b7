# The only copy after a displacement was not trusted after a restart

**Found by** an independent check of the removal gate (a model), as a scenario that was never examined.

## How it showed

After a displacement each of two disks had one copy. A mere restart of those hosts made both `disk_lost`, although each copy had every write.

## Cause

Both logs stayed open, and one restarted member cannot prove that its files were not rolled back. One log had two members, of which one was displaced. The other had four, of which three ended with
their deadlines. A commit limit gives that proof, but the writer set one only when a third member left the log.

## Fix

The writer also sets the limit when all members but one refuse entries, or end within 10 s. An idle writer probes a member that the record no longer calls complete, and keeps its timer while a deadline
can leave it one member. The model allowed a limit only for two members, and now does for any number.

**A failed attempt** let the leader close such a log. It changed nothing in 12 of 12 runs: closing needs two replicas that store the end.
Counting silent members too made a partitioned writer change its record, which `TestSlowWriterRemovesNoReplica` forbids.

## Cost

A log with a failed second member commits nothing anyway. In the last 10 s of a notice that leaves one member, each write waits for a Raft commit.

**Tests.** The scenario `CopyThatADisplacementLeftAloneIsTrustedAfterARestart`, and `TestLogWithOneSurvivingMemberNeedsACommitLimit`.
