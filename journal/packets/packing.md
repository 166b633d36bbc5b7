# Packing by host pair

## Problem

An agent packed only the packets of one VM's batch, and a gateway those of one read. A fleet therefore sent about one datagram per packet, and the
[gateways of 400 hosts](gateway-congestion.md) failed at the packet rate of their machines. A busy agent spent a third of its time in the Go scheduler.

## Decision

Each node has one send queue per peer for all VMs, and empties it once per packing interval. One goroutine of an agent serves the overlay socket and all guests' sockets.
The package comment of `internal/route/overlay/tunnel` has the rules.
