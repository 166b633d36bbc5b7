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
([full-wave.md](../performance/full-wave.md)). `--host-machines` keeps that arrangement when hosts share machines.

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

## Client machines

One saturated machine of a gateway and its clients had spoiled a twelfth of the pauses of a [full wave](../performance/full-wave.md), and the report blamed the
cluster. Spare machines now run the clients, each behind one gateway machine. The capture stays with the gateways. Each machine and client process reports
its own saturation. The coordinator's messages serve as a probe of a machine's network, because they pass no node.

Two rehearsals at ee4df52, seed 1, scale 1/256: 35 hosts on 7 machines of 8 cores, 500 VMs of the mix of `ferrowood`, one gateway, four notices and one
revoked target. The gateway carried about 40,000 packets a second. Its machine differed between the runs.

| Clients | User-space tunnel of the gateway's machine | Packets dropped by machines' interfaces | Result |
|---|---|---|---|
| Apart | 80 to 92% of a core | 111,000 (gateway), 391,000 (clients) | Most hosts reported the gateway unreachable. Worst host 19.0 s. Stopped while it did not converge |
| Beside the gateway | 35 to 48% | None on the gateway's machine | Every promise held, 72 of 72 VMs live, worst host 7.8 s. **Failed**: pause p50 111 ms, p99 369 ms |

**Separate clients were worse on this network**, which was the opposite of the expectation: each packet crosses the single-threaded tunnel of the gateway's machine
twice. The gateway itself dropped nothing for overload. Segmented UDP messages, the other suspect, crossed the same tunnels intact (600 of 600 datagrams). The first
run's report named stolen time and late answers but not the drops, so those are now a symptom. In the second run the gateway's machine lost over 20% of its
time to the hypervisor throughout, which the report said. That this explains all of the pause is not proven.

### The second notice

The revoked target needed 19.0 and 6.9 s, and the first four hosts 2.6 to 7.8 s. In the second run its own 15 VMs left within 2.6 s. The two that had arrived
a second before took 1.5 and 2.7 s each, one after the other; in the first run at least three of the last six had just arrived. A VM that lands on the holder of
its standby copy has used that copy up, so all of its memory crosses the link. The former source still has those pages and an idle link. Keeping them there as a
copy until its release would remove the case. It is not built.

## Routing by pool

Each machine's client namespace is a router, and a gateway's hook reaches only that of its own machine. So the hooks were off, and every agent exchanged
packets with every gateway.

| Option | Why not, or why |
|---|---|
| Static routes from the plan | They would not follow a failover, and would not test the claims. |
| Routes from `ListAddressPools` | They would follow what the cluster says, not what the hooks did. |
| A hook that calls the coordinator | It is not the shipped hook. |
| **Relay the routes that the shipped hook sets** | The gateway's machine sees them through netlink. The coordinator passes them to all routers in one order. |

Routes to other machines apply only to a machine's own clients. Otherwise a crashed gateway's machine would send packets to its fallback, and that one
back, until the pool is claimed. A VM's clients run beside the gateway that has its pool when the load starts, so they cross no tunnel.

Pools concentrate the load of a wave. With one gateway for each of three zones and four notices in one of them, that zone's gateway went from 2,200 to
6,800 datagrams a second, and the others stayed below 2,200. In `ferrowood` the probes of about 700 VMs then pass 4 machines instead of 12.

## Measuring where the time goes

A full run is too expensive to repeat for a missing figure, and its history too large to copy, so the report has to hold the whole analysis.

| Source | Why not, or why |
|---|---|
| A cgroup for each host | It would outlive a killed sandbox. |
| Delay accounting, for the time on disk | It is off by default, and its switch belongs to the whole machine. |
| The agents' metrics | They do not show time in the run queue. |
| **`/proc`, with the existing polls** | `schedstat` gives CPU and run-queue time by thread. A thread in uninterruptible sleep stands for the disk, which also counts some kernel locks. |

An agent sends, computes and waits at once, so shares that sum to 100% need an order: the link first, then the CPU, the run queue and the disk. The rest
goes to what the host's status shows as unfinished. Computing is therefore understated while the link is full, and run-queue time overstated
when several threads wait together. The link limit takes the bytes that were sent as necessary, so it does not show waste such as an aborted migration.
