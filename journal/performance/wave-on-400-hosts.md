# The wave on 400 hosts after the fixes of overload and gateways

This continues [the runs 12 to 17](four-drills-on-400-hosts.md), and counts its tables in the same way.

## The questions

On one idle machine `slow-wave` no longer collapses, but its warm-up takes 26 of the 32 cores, so its pauses measure the shared CPUs. It also has a tenth of the gateways' load.
These questions therefore need the 93 machines of eight cores again, which is the smallest fleet that carries 400 hosts:

1. Since run 17, agents limit their unfinished work, late gateways give up pools, and each disk write has a second sync. What does `ferrowood` wait for now: in its pauses, its slowest writes and its release?
2. Which VMs does `zone-reclaim` lose now, and can every disk and memory be checked?

## The next questions

The first cluster gave no client data. Since then the windows of transfers cover delays, slow disk members are bypassed, replicas leave earlier in a notice, and a gateway needs half the CPU time.
Each of those is aimed at machines that lose CPU time at random, which one machine cannot imitate for 400 hosts. Do they keep 98% of `zone-reclaim` live, and what remains of the tails of `ferrowood`?

The second cluster found [a gateway with three times its share of the VMs](../hosts/announcement-of-settings.md), and gave no client data either. The same questions stand for the third and the fourth.
