# Waves in a full fleet

## Problem

`zone-reclaim` takes 60% of a zone from a fleet that is 75% full, on notices of 30 s, 10 s and none. A run of 23 such hosts kept only 68% of the VMs live, without an explanation.
`zone-reclaim-tenth` on a machine without idle CPU time was worse: each revoked host warned a third of its guests of their restart within a second of the notice.

## The limit

A host has 150 GiB of guests and 12.5 Gbit/s. Whole copies take 80 s, so everything depends on the standby copies.

| | Link time | Notice |
|---|---|---|
| A host whose first fills have ended: the projections of the drill | 5 to 8 s | 30 s or 10 s |
| One VM of 16 GiB without a copy, or on a target other than its holder | 8.7 s | |
| The same for 10 GiB | 5.4 s | |

The other two zones have 13,350 GiB free, and the wave displaces 12,000. A holder has 50 GiB free, and holds copies of 75 GiB from the revoked zone. When the notices of 10 s
come, 8 s after the first ones, about a third of the holders therefore lack the room for such a VM (arithmetic). The large ones among those VMs fit no other target's link.

## Causes and rules

| Cause | Rule |
|---|---|
| A first fill slowed to an eighth of the link on a host without idle CPU time, and was half done after the warm-up | The fill of a guest's only copy does not yield if the host depends on copies. The delays for late timers and slow syncs remain |
| Small guests began their second copies while large ones had none | Further fills wait while a first fill sends |
| The VMs of the crashed host restarted in their home zone, and so on hosts that got a notice 1 s later. They had no copy | A host in a zone with a wave is *endangered* if its expected notice is too short for its memory. It is the last choice for VMs and copies |
| Hosts sat idle for 5 to 8 s between the first notices of their zone and their own | An endangered host refreshes its copies in other zones without a budget: the *catch-up* |
| A VM with 10 s found its holder reserved for VMs with 30 s | It takes reservations that have 10 s more time |
| Or it found the holder full, and was too large for any other target | The holder moves one of its own VMs to that VM's holder, which takes about a second |
| A holder counted as full because of the VM's own reservation, so the plan expected all pages over the link | The plan uses the holder's disk rate once the holder is the target |
| Four transfers of a few hundred kB each, which mostly wait for round trips, left half of the link idle | A host that would miss its goal at the measured rate runs up to eight, to different targets |

A wave is two notices among the watched spot hosts of a zone, and at least an eighth of them. Heartbeats show a notice at once; gossip takes seconds, and cannot tell it from a drain.
A host watches about 22 hosts of a zone, so a threshold of a fifth would miss a wave of 30% on one host in six, and an eighth misses it on one in 50 (binomial).

## Rejected on paper

| Option | Why not |
|---|---|
| An endangered host as a concession of the search | A concession is made only after every host has been asked, and each crashed host in a sample then costs a timeout of 1 s |
| Moving VMs off endangered hosts before their notice | The other zones have no room for them, and four in ten of those hosts are spared |
| Keeping room on each holder for the largest endangered VM | 4,000 GiB, which the VMs under notice need |
| A catch-up that ignores the holder's loads | A scattered working set rewrites every block of a file. It therefore waits while a load reads the same disk |
