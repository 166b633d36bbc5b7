# The drill on several machines

## Problem

The full fleet needs 400 agents with a core each. Between rented machines only their own addresses
are routed, their clocks differ, and the drill must not become a way to run commands remotely.

## Network

| Option | Why not, or why |
|---|---|
| Agents in the machine's own network | Needs `tc`, an IFB device and firewall rules on the machine's interface, and leaves them behind after a SIGKILL. The drill's own calls would count against the link. |
| A namespace behind NAT | An agent advertises the address that it binds, so it takes two translations. Connection tracking outlives a crash. Still changes the machine's rules. |
| **VXLAN between the sandboxes** | A VXLAN device keeps its socket in the namespace in which it was created. The machine sees one UDP port; everything else dies with the sandbox. Nodes keep the addresses, caps and faults of the one-machine testbed, and a machine can carry any number of hosts. |

One tunnel joins the fabrics, another the client namespaces. The second carries the API calls, the
drill's messages, and the packets of clients whose own gateway is down. The price is 50 bytes per
packet and that the tunnels are not authenticated. Agents, gateways and the drill authenticate
their own traffic.

Agents used to pick the gateway of a reply by hashing. With 12 gateway machines, 11 of 12 replies
would have crossed the network twice. A reply now takes the gateway from which its flow's input
last arrived.

The drill does not add `zone_rtt` here, and the report says so: its delay line would cost a
one-core machine two more passes through user space for each packet.

## Control

Selectors such as `role: migration_target` need one view of the whole cluster, so machine 0 keeps
the time and picks the hosts. The other machines accept a fixed set of typed messages that name
nodes and VMs of the plan, and build their own command lines. The first message compares a digest
of the plan and the peer list.

With a spare machine the coordinator runs no clients: its polls overloaded the gateway beside it
([full-wave.md](full-wave.md)). `--host-machines` keeps that arrangement when hosts share machines.

## Clocks

All clients of one VM run on one machine, so the checks of durability, fencing and connections
compare readings of one clock. The coordinator samples each client machine's monotonic clock before
and after the load (the shortest of 32 round trips) and converts that machine's records linearly.
The conversion keeps their order. It takes the arrival of the sample, not the midpoint, so it errs
only towards later times, and no effect can appear before its fault. Wall clocks are not used.
`TestDrillRunsOnMachinesWithSkewedClocks` runs nine machines whose clocks are 1,000 s apart.

Each machine converts and compresses its own records. The coordinator appends the zstd frames
without decoding them.

## The drill's own cost

Rotating `GetStatus` over all hosts made every host connect to every other, and cost a random
one-core host a read of the whole catalog each second. The periodic calls now stay on one host, and
`GetStatus` is called every 10 ms per host (4 s at 400 hosts), which is then the resolution of
`redundancy_seconds`.
