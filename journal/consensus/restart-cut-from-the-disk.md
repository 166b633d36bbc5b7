# VMs restarted on hosts that reached none of their replicas

A [relay in the transport](relays.md) has replaced the rules for cut links in this entry.

**Found by** an independent test of the core (a model). Two zones were cut from each other, the replicas had moved to the writer's side, and its host crashed.
Three of six VMs went to the far zone and stayed `pending` until the partition ended, beside hosts with room that reached both copies.

## Cause

The leader, in the third zone, reached every host and chose by memory alone. An attachment waits without limit for a disk that is not lost.

## Fix

Before the assignment, the leader asks the chosen host whether it reaches two of the holders that the leader itself reaches. If not, it tries other zones,
then other hosts, three times in all, and keeps the last choice if there is no better one. It needs cluster version 3.

Ending an instance that has not attached after some seconds was rejected. A disk that waits for an absent holder looks the same, and its VM would have gone
from host to host, with a new epoch each time.

**Cost.** Two round trips before each boot, and 0.5 s for each host that is cut off. A partition that begins between the question and the attachment still keeps the VM down.

**Test.** `TestVMRestartsOnHostThatReachesItsDisk`.

I expected the same mistake in live moves, and simulated both cases. A target that is cut from three holders is cut from most voters, and is refused. One that reaches
only the source's replica stalls writes for about 3 s, until the others have been replaced.
