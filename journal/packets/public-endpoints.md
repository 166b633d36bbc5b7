# Published ports and outbound NAT

**Problem.** Players on the internet have no route to the VM network. A translation must survive a VM's moves, its agent's restart and the loss of any gateway.

**Decision.** A VM's offset in its [pool](home-zones.md) selects 1,024 ports of the pool's public address. A gateway finds the VM from the port, and fences the packet like any other.
The agent translates. Its table of outbound flows lies in memory that outlives it, and moves with the VM.

| Rejected | Why |
|---|---|
| Flow state on gateways | A failover would break connections, or every flow would need replication. |
| The gateway rewrites the address, and the agent the port | That was the first design. Two nodes would adjust checksums and ICMP quotes, and overlay records would need a mark for translated packets. The public address itself is that mark. |
| A cloud address for each VM | It knows no epochs, and the quotas are far below 6,000. |
| Evicting the oldest flow of a full table | One busy process would break the guest's long connections. A new flow gets an ICMP error instead. |

| Consequence | Reason |
|---|---|
| A migration's handoff waits for the outbound flows | A target without them would drop replies, and give an open connection another port. |
| 32 published ports, although a block reserves 64 | The guest's `/v1/state` lists them, and must fit one TCP segment. |
| The spec stores each published port's slot in the block | Otherwise the removal of one port would renumber the others. |
| Gateways limit the packets from public networks for each VM | They have no fair queue for clients' packets. Only a unit test covers this; no flood was run. |

**Tests.** `TestPlayersKeepTheirConnections` keeps inbound TCP and UDP and outbound TCP open on a QEMU guest through two moves, an agent restart and a frozen gateway, from a network without a route to the VMs.
`TestDrillFencesStaleOwnersAtPublicAddresses` checked 12,672 packets at the public addresses, and gateways rejected 170 stale ones. Its first version used a one-way partition, which provoked no stale packet
and so proved nothing; it now freezes the owner. No cloud has been tried.

`TestDebianGuestKeepsItsPlayers` passed in one run, on a saturated machine: 200 WebSockets behind nginx, a UDP echo and an outbound `psql` session kept their connections through ten moves, an agent restart and the
crash of their gateway. PostgreSQL's longest of 2,272 exchanges took 2.1 s. The emulated guest's Python server was slow: a WebSocket waited up to 7.9 s, and 61 UDP requests had no answer within a second, against 199 that had.
The test now numbers its datagrams, and fails if a move loses one. Two further runs passed:

| UDP requests | Lost in ten moves | Lost while the agent was down | Lost with the gateway | Answered after more than 1 s |
|---|---|---|---|---|
| 619 | 0 | 2 | 3 | 5 |
| 584 | 0 | 1 | 2 | 0 |

A request waits a second for its answer, so each loss is a second of an outage. The 61 did not recur. The server has one Python thread on an emulated CPU, which that run shared with other work, so they were probably late.
The server now reports how long each request has waited in its socket, but no request has been late since.
