# What a gateway sends and receives in a wave

## Problem

In [run 11](../performance/where-the-time-goes.md#run-11-what-it-shows-and-what-stands-in-the-way) on 400 hosts, every gateway's machine dropped packets at about 45,000 a second, from 13 s into the wave.
A gateway had already handled 27,000 datagrams/s for 30,000 client packets/s in the warm-up.

## A wrong diagnosis

That entry blames the 133 hosts of a gateway's zone, and proposes to keep each pool's VMs on a quarter of them. **The 133 was assumed, and the proposal was already built:** a VM's ID selects both its
neighborhood and its pool (`placement.OrderPools`). By that rule a gateway with a quarter of a zone's pools reaches a quarter of its hosts and at most 16 more, so 49 of 133.

- In the drill below a gateway exchanged packets with 19 of its zone's 34 hosts in a second, against a bound of 25.
- 27,000 is `max_datagram_rate: 24000` and the control traffic. The interval grows only until that rate is met, which takes 2.5 ms with 49 hosts.
- Run 11's requests took 5.6 ms in the median, which excludes an interval of 15 ms.

Placement is therefore unchanged.

## The count

A build with temporary counters ran 102 hosts, 612 VMs and 12 gateways at scale 1/2048, and revoked 12 hosts of zone a. Each column is one run on a saturated machine, and both passed.
The figures are per gateway, in both directions, and means over 5 s.

| Packets/s | Quiet | Wave, before | Wave, after | Grows with |
|---|---|---|---|---|
| Guests' datagrams, zone a | 500 | 3,840 | 4,290 | The probes: 200 packets/s per VM under notice |
| The same, other zones | 500 | 530 | 500 | |
| TCP, nearly all route heartbeats | 700 to 900 | **1,880** | **900** | Changed voters |
| Pings with announcements | 170 | 200 | 170 | Heartbeats |
| Probes of both sockets, and their answers | 45 | 50 | 50 | Hosts |
| Health echoes | 20 | 20 | 20 | Hosts |
| Announcements, redirects and changes of permits | 2 | 60 | 60 | Moves |
| Path MTU probes | 0 | 0 | 0 | Paths that fill a datagram |
| *Nudges in the whole wave* | | *3,610* | *390 in zone a, else 260* | |

The probes reach only the gateways of the revoked zone, so they cannot explain the drops at the other eight. Nudges can. Each replaced voter of an address group cost every gateway nine of them,
and each nudge five TCP segments. At `ferrowood`'s 3,600 such votes that is up to 170,000 packets per gateway, and they follow the first migrations, as the drops did.

## Changes

| Change | Reason | Evidence |
|---|---|---|
| A change of an established route nudges only the gateways of its pool, if it has any | The others keep their lease through the change, and announcements tell them the owner. A new or resumed route still nudges all. | The table |
| Output stays on a slow gateway that alone serves the pool | Agents left a gateway that answered 25 ms late. Its input still came from there, and the output was spread over queues that pack less. In a drill on many machines, each such packet then crosses two more tunnels alone. | Inferred: client packets rose on all 12 gateways of run 11. Not measured. |
| A path is probed and uses large datagrams only while those save 8 datagrams in 200 ms | One full datagram started a round of four. With long intervals and 49 to 147 hosts that is up to 2,000 to 6,000 a second. | Arithmetic. The drill's paths were too quiet. |
| For 50 ms after a cutover, a guest's output skips the interval | It answers packets that have already waited. Control records and forwarded packets always skipped it. | Arithmetic: up to 15 ms of a pause. |

**Costs.** A gateway that does not serve a route learns a new epoch from the voters up to an interval of heartbeats later, which the takeover delay already assumes. An unused lease can lapse at a change.
Traffic between VMs no longer avoids the slow gateway of its sender's pool, only a silent one.

**Result.** In the next run on 400 hosts no gateway's machine dropped a packet. Each gateway handled 24,600 to 26,000 datagrams/s in the wave, as in the warm-up, for 29,000 to 41,000 client packets/s.
That is one run, with all four changes and others, so it does not show which one mattered.

## `max_datagram_rate` stays at 24,000

At the peak of the probes, each gateway of the revoked zone has by arithmetic 60,000 client packets/s. Its interval would be 0.9 ms without the limit, and with Poisson arrivals it would handle 53,000 to 59,000 datagrams/s,
with 49 to 147 hosts. A lower limit lengthens the interval, and so every gap between two replies.

## Not built

| Option | Why |
|---|---|
| No nudge at all for a change of voters | A group whose configuration changes faster than the heartbeats could lose its lease on the gateway that carries it. |
| Redirects that wait a round trip before they repeat | They were under 1% of the wave's packets. |
