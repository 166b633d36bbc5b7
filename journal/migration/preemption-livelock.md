# Transfers that preempt each other

## Problem

The scheduler cancels a running transfer that no longer fits if a waiting VM does. A running transfer is estimated from its
sender's progress, and a waiting VM from its standby status. If the first estimate is much higher, a canceled VM fits again
at once, and the next VM is canceled for it.

A review by a model found three such differences:

| Cause | Evidence | Change |
|---|---|---|
| The pages of an adopted copy counted as unsent until the first welcome. | Simulation, three VMs whose full copy exceeds the notice, 20 ms round trips: 65 to 81 preemptions in 4 s, in five runs of six. | They count as delegated. |
| A copy is unusable, and its status does not show that yet. | In `Decide`, two such VMs alternate and a third that fits never starts. | A preempted VM keeps the size that its transfer showed. |
| The patch gain averages about four frames. A gain of 1.05 replaced the sampled estimate, and a gain of 1 did not. | In `Decide`, a transfer of 3 s counts as 20 s and is canceled. | The lower estimate applies. |

The random deadline test missed all three, because it gives every VM the time for a full copy.

## Options

A delay before each preemption would hide the first cause only while handshakes are shorter than it. A limit on
preemptions would leave the link to a VM that cannot be saved. With the remembered size, a VM whose copy becomes usable again
only loses its position: it still gets the link when no other VM needs it.

## A wrong guess

The first version of the simulation test still failed after the change. It raised the latency during the fill, which lowered the
link estimate to 17 to 30% for two seconds. No transfer was preempted in those runs. The test now sets the latency first.
