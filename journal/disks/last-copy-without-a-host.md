# A last copy that no host takes

**Found by** an independent test of clients' histories (a model), on real processes. Both cases lose the disk at the deadline, and both are open.

## Draining hosts

All three holders get a notice while every other host drains. Placement, the leader and the receiver each refuse a leaving host, even one that outlasts the holders. The groups keep
their voters on the revoked hosts, so the catalog ends too. A cordoned host takes the copy, so `evac host uncordon` before the deadline saves the disk.

**A fix that was undone.** In ff0f4b18, one host that drains without a deadline took a copy if no host stayed, and each group moved to such hosts 10 s before the last deadline of its voters.
The case above then passed 4 of 4 runs. But an idle draining host is released at once, so both rules used hosts that an operator may already be terminating.

An independent test of that change (a model) terminated a released host in those 10 s. It had become the sole voter of every group, and the cluster stopped for good, also when the notices were withdrawn,
when the revoked hosts rebooted with their data, and when successors joined late. All three cases pass without the change. The guess that only the last could get worse was wrong.

Moving the copy without the votes leaves a replica that no catalog names. A safe fix must know that a released host will not be terminated, which only the operator can say. Nothing was built for hosts with a later deadline.

`TestDrainingHostTakesLastCopy` is marked as expected to fail.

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
