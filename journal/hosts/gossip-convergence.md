# Gossip: full exchanges while the cluster grows

## Problem

Hundreds of hosts start together. memberlist rebroadcasts every member that it learns in a join, so
each node queues 400 messages for about ten transmissions each, at three datagrams per 200 ms. Its
periodic full exchange is too rare to help. It also never contacts a node again once it has removed
it, so a long partition is permanent.

## Options and measurements

`BenchmarkConvergence400`: 400 real instances on loopback in one process with one seed, from the
first start until every node lists all, on a shared 32-vCPU AMD EPYC virtual machine.

| Option | Three runs |
|---|---|
| Broadcasts and the periodic exchange only (`exchangeRoundCount = 0`) | 57 s, 60 s, one timeout |
| Also one full exchange per 500 ms until three rounds after the last growth (chosen) | 2.7 s, 3.0 s, 3.2 s |

Each node also retries one recently dead address per 500 ms. With 42 nodes, and all traffic to 11 of
them discarded for 10, 25 and 55 s, the member lists were complete 0.7, 1.0 and 0.7 s after the
repair and stayed complete. A symmetric split was not measured.

## Identity

memberlist refuses a known name at a new address, and a restarted node must outbid its old
incarnation number. Each process therefore gossips under a random name, and a generation in the
metadata orders the processes of one ID, name or address. The generation is the start time. A clock
that went backwards would let a dead predecessor win, so a process that sees a higher generation at
its own address raises its own: it has bound that address, which proves that it is the live one.
