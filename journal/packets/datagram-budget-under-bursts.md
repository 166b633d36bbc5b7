# A gateway exceeded its datagram budget, and connections were reset

**Found by** two drills on 400 hosts. Neither was traced then. This is what one machine shows.

## 46,000 datagrams a second against a budget of 24,000

Datagrams are now counted by the kind of their last record, which is the one that sent them. One gateway with `max_datagram_rate: 600` served 40 VMs on three hosts, at 1,700 packets a second. Each cell is one run of 10 s.

| Gateway | Interval before | Datagrams/s before | Interval after | Datagrams/s after |
|---|---|---|---|---|
| Undisturbed | 9 to 15 ms | 708 | 13 to 15 ms | 570 |
| A flood keeps a queue of 0.6 s on its link | 0 to 0.4 ms | **1,144** | 2 to 6 ms | 490 |
| The same with 1.2 s | 0 to 1.3 ms | 1,080 | 2 to 6 ms | 538 |
| Stopped for 100 of 200 ms | 0.2 to 15 ms | 853 | 8 to 15 ms | 436 |

The excess was all guests' packets. **The gateway stopped packing just when it was overloaded.**

**Cause.** Every 20 ms the interval was multiplied by the rate over the limit, by at most 2. A period without datagrams set it to zero, and a burst only doubled it. An overloaded machine handles its datagrams in bursts,
and more datagrams keep it overloaded. In a model at the drill's size, bursts in every second period give 57,850 datagrams a second. That the drill's gateway had this cause is likely, but not shown.

**Fix.** A rate below the limit counts only after 22 periods, so a gap is measured together with the next burst. A stall of the process counts as one period.

| Wrong guess | Evidence |
|---|---|
| Requests for permits, at 50 a second for each of 500 VMs | There were none with queues of up to 1.2 s, because normal permits allow for the round trip. They [back off](permits-and-late-ticks.md) now all the same. |
| The loop oscillates because agents learn the interval late | With a delay of 2 s and no bursts, the model stays within 5% of the limit. |
| A floor at half of the interval's moving average (tried) | It left 780 to 800 datagrams a second, since the average sinks too. |

**Cost.** The interval shrinks up to 0.45 s later, and under bursts the gateway uses as little as 77% of its budget, so packets wait longer than they must.

The drill's figure is the packets on the gateway's link, which include TCP and gossip. The next large run should read `evac_gateway_datagrams_by_kind_total` and `evac_gateway_packing_interval_seconds`.

**Tests.** `TestDatagramRateKeepsItsLimitUnderBurstsAndDelay`, `TestHeldOutputOfManyVMsCostsFewDatagrams`.

## 144 VMs with a reset connection

That run had minutes of heavy loss at the gateways, 5,095 moves of pools, and clients that keep opening connections. To imitate it, 80% of a player's packets were dropped for 90 s, while the pool's route changed every second.

| Connections | Fine | Never connected | Reset |
|---|---|---|---|
| 300 from before the loss | 300 | | 0 |
| 1,500 opened during it | 652 | 776 | 72 |

A client counts as connected when it gets the SYN-ACK. If all its later packets are lost for about a minute, the guest drops the half-open connection, as Linux does, and answers the next packet with a RST.
That fits the table, and needs neither a migration nor a fault of evac beyond the loss. It is not proof for that run, which a reset of a connection that has already had a reply would contradict.
