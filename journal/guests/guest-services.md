# Ingress rules, warnings and names

## Problem

Any VM could reach any port of another: that traffic never enters a gateway's kernel, so the operator's firewall did not see it. A guest had no
warning before a forced stop. Members of a service had to be told each other's addresses, which changed with each re-creation.

## Where rules are applied, and with what state

Only the chosen options were built.

| Option | Verdict |
|---|---|
| On the gateways | Each would need the rules of all VMs, and the two directions of a flow can use different gateways. |
| On the owner, with connection tracking | 20,000 connections would travel in the pause, and be lost with the agent. |
| On the owner, with UDP admitted to all ephemeral ports | No state, but it exposes any server on such a port. |
| **On the owner: TCP by its SYN, UDP by a table of the guest's own flows** | The table holds only flows that no rule admits, so a game server's clients do not fill it. |

The table lies in the keeper's shared words. The source sends it right after the guest has parked, beside the handoff. It needs half a round trip and the
handoff at least one and a half, so it is normally first; nothing waits for it. The price of stateless TCP is that removing a rule ends no connection.

A rule with labels trusts source addresses, so gateways now drop packets from outside that claim one of the VM network.

A scan of the rules would cost most where many share a port. Two interval indexes give a bitmap of rules for the port and for the source instead. With 100 rules, a
request and its reply cost 240 to 250 ns for UDP and 180 ns for TCP, in batches of one, which include two readings of the clock. End to end the difference is below the noise. Thousands of packets/s, alternating:

| No rules | 483 | 396 | 400 | 416 | 475 | 394 | 453 | 402 | 395 | 427 |
|---|---|---|---|---|---|---|---|---|---|---|
| 100 rules | 431 | 392 | 436 | 388 | 428 | 414 | 479 | 409 | 385 | 428 |

## A long poll that survives a move

A waiting HTTP client sends nothing. After a move, an ordinary server on the new host would not know of it, and "moved" would never arrive. A reset at the cutover
would make each client handle errors. So the router does not acknowledge a request until it answers it. The guest's kernel then keeps the only state, and retransmits to whichever
agent is there. Its backoff reaches many seconds, so the source also forwards the waiting requests with the flows. An emulated guest printed `moved` 0.23 and 0.31 s after the migration.

The verdict that a VM is at risk is the scheduler's, once it has lasted 0.5 s. The power button comes late, in the last 10 s, because it ends the chance of a live move: a
replacement host often arrives late. At first a guest that was shutting down could not move, since its next host would have left it stopped; [the review](../migration/memory-review.md) changed that.

`move_coming` is not part of the VM's record. The commit that begins a migration comes only seconds before the pause, and another would burden the VM groups at the notice. It costs one catalog
proposal per VM instead. Its effect on a wave of thousands of VMs was not measured.

## Names

| Option | Verdict |
|---|---|
| A catalog read per lookup | Wakes the shards, and fails with them. |
| Every agent follows the catalog | 16 more peers per host, and load that grows with the fleet. |
| **Gateways poll the shards by digest, and agents poll a gateway** | A live migration changes no digest. Only agents with label rules poll. |

A poll of a shard with 375 VMs takes its voter 0.25 to 1.0 ms on a saturated machine, twice a second per gateway. A lookup among 6,000 VMs takes 0.11 to 0.12 ms over loopback, with a new socket each time.

The server's address is in the VM network, so guests and clients need no new route, and it outlives any gateway. It is a real address of the TUN device, because large groups need TCP.
The gateway's tests had given that address to a VM, which the catalog never does; three of them timed out.

A reservation by name would need a command to release it, and would otherwise leak. A requested address is instead kept from automatic allocation for 30 days.

## etcd

Debian's etcd 3.4 with default timeouts, in three emulated guests. Each wave revokes the hosts of all three. One client per member writes with a timeout of 1 s.

| Run | Quiet | Longest time without a commit in each wave, s | Writes that timed out | Zone loss, s | Acknowledged keys, all present |
|---|---|---|---|---|---|
| 1, at a load average near 60 | | **1.17, 1.48**, 0.60, 0.65 | 9 | 2.21 | 1,044 |
| 2, with CPU priority | 0.14 | 0.35, 0.64, 0.59, 0.49 | 5 | 2.65 | 1,624 |
| 3, with CPU priority and extra requests | 0.27 | 0.98, 0.36, 0.42, 0.50 | 4 | 2.11 | 786 |

The first run failed the test's limit of 1 s. Its pauses were 29 to 50 ms, and 300 ms apart, so they do not explain the gaps. In run 3, after each move a TCP handshake took at most 92 ms, but
`GET /version`, which needs neither disk nor quorum, took 340 to 700 ms. The guest's processor is thus slow for half a second, longer than a turn. The likely cause is that the target's
emulator translates all code again. That was not confirmed, and KVM was not tried.

## Partitions

With a failover timeout of 30 s, `partition-timeout` restarted none of 45 VMs and broke none of 4,591 connections. The slowest disk write took 27.6 s, for a partition of 20 s. In
`partition-fencing` the faults outlast the timeout: 22 VMs restarted within 30.9 s, and 18 stale writes and 1,742 stale packets were rejected. Every promise held in both.
