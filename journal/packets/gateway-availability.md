# Gateways that stop or cannot forward, and the overlay's MTU

## Stops

Agents left a gateway only when its heartbeats had been missing for 0.8 s, so a graceful restart dropped packets between VMs.
Ending the heartbeats early would also end the leases that the gateway needs for its remaining clients. Heartbeats carry
a state instead. It is a preference: the only gateway is used even while it stops.

## Forwarding

The gateway restores what it owns (device, MTU, route, IP forwarding) and reports the rest. For the firewall:

| Option | Outcome |
|---|---|
| Compare the kernel's forwarding counters with the gateway's | A guest that sends to a forbidden address could make every gateway unready. |
| A test packet from the TUN device to itself | A firewall that admits only the clients' interface fails it although clients are served. |
| The same, counted only after it has passed once and while no client's packet arrives | Chosen. A firewall that was [closed at the start](../security/closed-firewall.md) needed another rule. |

The route to the clients is not checked. The gateway does not know their networks, and a remembered client whose network is
retired would keep all gateways unready.

## MTU

A full-size datagram had 1,473 bytes over IPv4 and 1,493 over IPv6; GCP's default MTU is 1,460. A guest cannot change its MTU when it
migrates, so a value per path is impossible, and a cluster setting would be wrong by default somewhere. The constant went
from 1,380 to 1,340. By arithmetic, bulk TCP needs 3% more packets. On smaller paths the kernel fragments the datagrams.
