# Where the time of a wave goes

## Questions that one machine cannot answer

One machine of 32 cores carries 120 hosts, and only with the load on a sample of the VMs. Its hosts share one kernel, one disk and one
set of CPUs, so it cannot tell a slow host from a busy testbed. These questions need `ferrowood` at its own size, 400 hosts and 6,000 VMs:

1. Do 12 gateways carry the fleet's packets through a wave?
2. How far is the wave from the limit of its links, and which hosts form its tail?
3. Do creates, `evac status` and `evac vm list` meet their targets when every host takes part?

A host needs 0.6 to 0.9 cores there ([earlier runs](full-wave.md#runs-19-to-22)), so the smallest fleet that answers them has 93 machines of eight cores:
80 with five hosts each, 12 with a gateway and its clients, and one for the coordinator.

The first runs at that size collapsed in their setup, which 5e8de8cd survives on the same machines. That adds a question: which change causes it? It needs machines
that share a slow network, but perhaps not all of them, so it is asked first of a quarter of the fleet on 24 machines.

Five hosts behind one tunnel leave no reserve of packets, so the three questions above need machines with fewer hosts: 200 of four cores with two hosts each.
