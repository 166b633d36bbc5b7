# Two coordinators for one group's turns

**Found by** the simulation. In `TestMembersOfGroupCutOverOneAtATime`, two members of an anti-affinity group paused within 5 ms of each other in 8 of 55 runs of 6ef76d0.

## Cause

Each source chose the coordinator among the hosts that were not leaving. In a wave that set differs between sources until gossip has spread every notice.

## Fix

Every live agent is a candidate. A leaving host answers until it is gone.

**Cost.** Between that host's end and its removal from gossip, a claim gets no answer within 100 ms, and the cutover goes ahead without a turn.

**Test.** The same test, unchanged.
