# A log of two members, long after it lost the third

**Found by** an independent test of the disks (a model), as `last-member-reboots-before-takeover`.

## How it showed

A disk had had two replicas for 20 s. The VM's host crashed, and the other holder rebooted. The disk stayed `disk_lost`, although that holder had every write.

## Cause

The [commit limit](last-member-after-a-restart.md#the-commit-limit) ended after 15 s, and a log that opened with only two replicas had none. One restarted member then proves nothing.

## Fix

Every log of two members has the limit. The timer is gone. The model already allowed a limit of any duration.

The [entry marks](entry-marks.md) do not help here, because a backup of the whole host restores them too. A keeper that vouches for the files covers no reboot.

## Cost

While a disk has two members, each round of writes waits for a Raft commit, so its writes stop if the group has no majority. One host raises at most 500 limits per second.
That now holds for good in a cluster of two hosts. An idle disk costs nothing.
An independent test of the fixes (a model) measured two hosts with eight VMs: the writes per VM fell from 378 to 89 per second.

## What stays open

A lone restarted member of a log of *three* still needs an operator. That takes the loss of two hosts at once, and [the proof](answers-that-outlast-a-member.md#why-a-lone-restarted-member-needs-an-operator) holds.

**Tests.** The scenario `LastOfTwoMembersRebootsBesideTheCrashOfTheOther` failed in 4 of 4 variants before. `UnconfirmedLastHolderIsCopiedDuringItsNotice` and
`TestMemberIsTrustedAloneAfterAReplayOfItsJournal` need a log without a limit, and now use three members. Their cases with two are `LastHolderOfTwoIsCopiedDuringItsNotice` and a subtest.
