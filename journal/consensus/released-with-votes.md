# A drained host of three was released with all its votes

## How it showed

An independent test of consensus (a model) drained one host of three until it was released, turned it off, and killed another agent a second later. No VM served after 110 s, in 3 of 3 runs.

## Cause

The release had an exception for this case, because a group keeps a leaving voter rather than have fewer than three. Until the leaders noticed the silence, each group had a lost voter,
and the [restart rule](voter-restart.md) needed its report. [Proven restarts](proven-restarts.md) cure the killed agent, but not a reboot.

## Fix

A host is released only without any Raft replica. When nothing else needs it and exactly two agents stay, it announces by gossip that it renounces its votes. Groups with two other voters then remove it,
and a new VM's groups leave it out.

A group of three also kept a failed voter in case it returned, even after `evac host remove`. It now drops that voter.

**Tried and undone:** letting every released host make the announcement. A new VM can still get a host that a notice has released as its third voter, if no other answers.
Refusing that fails creations that `TestNewVMSurvivesCrashWhileRevokedVoterIsIsolated` requires. [A later fix](released-voter-of-new-vm.md) refuses it.

Removing the votes at the start of the drain would need no announcement. But a drain can wait for capacity for hours, and during that time the third vote lets the cluster survive a crash.

The [earlier design](vote-handover.md) kept the votes so that the cluster survived a crash beside a released host that still ran, and then withdrew the release. An operator who has seen `released` may
already be turning the host off, so that promise cannot be withdrawn. One case of `TestDrainedHostKeepsQuorumWhenOneOfThreeHostsCrashes` asserted it. `TestUnreleasedHostOfThreeKeepsQuorumAfterCrash` has replaced that case.
Both properties together would need commits by both staying hosts and elections by any two of the three. That was not built.

## Tests

`TestDrainedHostOfThreeIsReleasedWithoutVotes` reboots the second host. `TestOnlyDrainedHostOfThreeRenouncesVotes` has the decision.
`TestRemovedHostOfThreeLosesItsVotes` covers the removed host.

## Cost

The release waits for one change of each group. If the released host keeps running and one of the other two is lost, the groups now stop, as they already did after a notice or a SIGTERM.
If both others are revoked instead, it must be uncordoned like any released host.
