# A last copy that no host takes

**Found by** an independent test of clients' histories (a model), on real processes. Each case loses the disk at the deadline. The first is fixed at cluster version 3, and the other two are open.

## Draining hosts

All three holders got a notice while every other host drained. Placement, the leader and the receiver each refused a leaving host, even one without a deadline. The groups kept
their voters on the revoked hosts, so the catalog ended too.

**Fix.** Both rules apply only if the deadlines are those of notices. The timeout of a shutdown does not count, because that host is expected back.

- `addLastResortReplica` adds one replica on a host that drains without a deadline, if all running holders are revoked, every staying agent is cordoned, and placement offers no host.
  The request displaces and overwrites nothing.
- `chooseLastResortVoters` moves a group to up to three such hosts, if no host stays and all its voters end within 10 s. An earlier move would let the termination of a released host
  take the quorum from a group whose successors are still starting.

**Cost.** An idle draining host is released at once, so both rules use released hosts, and `released` turns false again. Whoever has read it before may still terminate the host. The copy
has then used the holders' links in vain, and a move in the last 10 s loses the quorum. That is worse than before only if a new host joins within the same notice.
The disk has one copy until a second host stays. If that copy's agent restarts meanwhile, the disk is `disk_lost` and needs `evac vm recover --accept-data-loss`, which kept all writes in one run.

**Tests.** `TestDrainingHostTakesLastCopy` and `TestDrainedHostsKeepDisksAndGroupsOfRevokedFleet` fail without the fix. `TestDrainingHostTakesNoCopyOfDiskWithOtherHost` and
`TestRevokedFleetWaitsForSuccessorsBesideReleasedHost` bound it.

## Later deadlines

The fix leaves out a host with a later deadline, and a draining host beside staying hosts without room. No attempt was built for them. A revoked host discards its identity at its release, and the copy
would have to move again. Beside a staying host, room may appear at any time, and the copy to it would then wait behind the other.

`TestHostWithLaterDeadlineTakesLastCopy` is marked as expected to fail.

## Second copies

Two groups of hosts get their notices 2 s apart. The disks of the first take two copies each, which fills the staying hosts. An urgent request displaces only third copies, so a
disk of the second group gets none.

Three attempts were built, and none was kept. In each, a request for a first copy may displace a second one, after a survey has confirmed the other lasting copy.

| Attempt | Runs of the test that passed | Observation |
|---|---|---|
| The displacement alone | 0 of 5 | The revoked replicas have left the record by then, so it refuses to go from two copies to one. |
| Revoked holders also stay in the record until 5 s before their deadlines | 2 of 5 | The other runs met the same refusal, for a reason that was not found. It also delays the release of revoked hosts. |
| The record and the removal gate accept one remaining copy | 5 of 5 | One run deleted a copy of the very disk that the test revokes last. `TestNoOrderOfRemovalsLeavesOneCopy` and two other tests of that invariant fail. |

Every variant leaves a healthy disk with one lasting copy, which stops its writes and lets one crash lose it. Delaying all second copies was not built: it would cost every wave its time, and cannot cover a notice that comes later.

`TestLastCopyDisplacesSecondCopy` is marked as expected to fail.
