# A last copy that no host takes

**Found by** an independent test of clients' histories (a model), on real processes. Both cases lose the disk at the deadline, and both are open. The options below were designed, but not built.

## Draining hosts

All three holders get a notice while every other host drains. Placement, the leader and the receiver each refuse a leaving host, even one that outlasts the holders.
A cordoned host takes the copy, so `evac host uncordon` before the deadline saves the disk.

Accepting the copy is not enough. A draining host without replicas reports itself as released, after which it discards its identity and may be terminated. The admission
would have to be atomic with that report, and the voters of the disk's group would have to move to such hosts too.

`TestDrainingHostTakesLastCopy` is marked as expected to fail.

## Second copies

Two groups of hosts get their notices 2 s apart. The disks of the first take two copies each, which fills the staying hosts. An urgent request displaces only third copies, so a
disk of the second group gets none.

Displacing a second copy would delete a replica beside one lasting copy, whereas every deletion now needs two verified ones. It would also stop that disk's writes. Delaying all second copies
would cost every wave its time, and cannot cover a notice that comes later.

`TestLastCopyDisplacesSecondCopy` is marked as expected to fail.
