# A disk was lost beside running, empty hosts

**Found by** a review of the journal (a model), and shown on real processes by an independent test of the disks (a model).

## How it showed

Three of six hosts were drained and released, and kept running. The other three got a notice of 120 s. No copy was made, and the disk and the catalog ended with the deadline.

## Cause

A released host refused every copy and vote. That was [the fix](last-copy-without-a-host.md) for a released host that had become the sole voter, and was then terminated.

## Fix

A released host takes data, and nothing relies on it.

| What | How | Why nothing gets worse if it is terminated |
|---|---|---|
| A disk's first or second copy | It is the last choice before a displacement of a second copy. | Its status says `IsReleased`. No replica leaves the log or is deleted for it. |
| A Raft replica of each group with fewer than two lasting voters | `SetMembers` keeps it as a learner, called an observer. | It has no vote, and an unreachable one delays no change of the voters. |

The groups still end with their voters. `evac recover` rebuilds them from the observers, with the specs, the settings and the disk's record. The host stops reporting its release while it has such
replicas, so a pool does not retire it. One that is already retired takes none.

| Option | Verdict |
|---|---|
| Withdraw the release, and give the host votes | Rejected. An operator who has seen the release cannot be called back, which is the failure of the earlier attempt. |
| Send only the disk and the VM's spec | Rejected. It needs a new stored format and a new source for the recovery, and loses the catalog's settings. |

**Tests.** `TestReleasedHostsSaveTheDiskAndTheCatalog` fails without the fix. `TestNothingReliesOnAReleasedHost` terminates those hosts at the deadline, and restarts the revoked ones.
`TestReleasedHostIsReleasedAgainOnceOtherHostsStay` and `TestObserverGetsNoVoteAndDelaysNoChange` cover the rest.
