# Hosts that half fail

## Problem

Liveness is a small UDP heartbeat. A host that lost its gateways, its large packets, its disk space or its driver kept
sending it, stayed `ready`, and as the emptiest host attracted more VMs. Any further detector must stay silent on a
saturated 3 Mbit/s link and on starved CPUs, because a false drain during a wave takes the link from the real one.

## Evidence instead of timeouts

| Option | Outcome |
|---|---|
| A deadline on a full-size exchange | Saturation exceeds any deadline that also meets a detection time of 10 s. |
| A small probe returns and a large one does not | A nearly full byte queue does the same. |
| Small probes behind the large one, together larger than it | Chosen. If all return, every queue had room for the large one. |

Rounds are counted in ticks, so a frozen process loses one round. On 12 hosts with 3 Mbit/s links, two of them cut to
1 Mbit/s, two revocations and everything on two CPUs, disk writes took up to 61 s and no host became degraded.

## Whose fault it is

Gossip alone would be late: when all gateways fail, the first host to notice sees a healthy fleet. So a host asks seven
neighbours to try the same targets at once, and the gossiped majority is only the second guard. Both cost nothing while idle.

## Lost large packets

Fencing the host and restarting its VMs was simpler, but loses memory. Clamping the MSS to 536 bytes restores disks and
migrations, and the VMs left live within 7 s. A filter that sees packets before segmentation offload still drops those
connections' writes, so a limited connection can also write one segment at a time.

The drill then measured 23 s for one VM in four runs of four, although it had moved after 5.5 s and answered its other
connections. `ss` showed the uploading client idle on timers of 6 s and 10 s, with lost segments and room in its congestion window.
With Reno instead of this machine's BBR the same scenario gave 6.6 s. Scenarios with that action pin the clients to Reno.

## A full data directory

A threshold alone loses against a fast writer, and a ballast that is deleted at a threshold is taken by the same writer. The
ballast is therefore released in steps of 128 KiB, each to a Raft write that has just failed. The threshold only starts the drain.

## Not done

An unreadable metadata service only makes a host avoided. Its VMs still work, and the cause is usually in the image that all hosts share.
