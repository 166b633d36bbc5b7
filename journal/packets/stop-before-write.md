# A gateway that stopped before its write passed an old packet

**Found by** a review of the [permits](delayed-packets.md) (a model). A test held the gateway at the entry of its `write` to the TUN device, and moved the VM.
The source's packet then reached the client.

**Cause.** The lease and the permit were checked in user space, and a process can be stopped at any instruction.

**Fix.** The gateway appends the earlier of the two expiries to each packet, on `CLOCK_BOOTTIME`. A BPF program at the device's ingress drops the packet if that time
has passed, and IPv4 input removes the trailer. The program counts its drops per queue. A gateway whose write returns after the expiry reads that count, and holds a
dropped packet like any other without a permit, so the current owner loses nothing.

At its start the gateway tests the program with an expired and a current packet, because the kernel's clock ignores time namespaces.
If that fails, or without `CAP_BPF`, it runs without the filter: refusing to start would break an upgrade under an operator's own unit.
At first only its log said so, and `evac status --check` passed. It is now the problem `expiry_filter_missing`.

The first program loaded only for root: without `CAP_PERFMON` the verifier refused its uninitialized stack. The tests now run the gateway with the unit's capabilities.

| Rejected | Why |
|---|---|
| An nftables set with timeouts | Its update has the same race. |
| A linked timeout of io_uring | It cancels only a request that waits. |

**Cost.** The packaged gateway gets `CAP_BPF`. Each packet to a client costs a copy, a `clock_gettime` system call and the program; throughput was not measured again.

**Tests.** `TestGatewayThatStopsBeforeItsWritePassesNoOldPacket`, `TestGatewayThatStopsBeforeItsWritePassesPacketOfCurrentOwnerOnce`.

## What remains

Packets between VMs leave in batches through the machine's own interface, and have no second check. A filter there was not built, because it would
only move the race: the next hop is the receiving agent, which can be stopped between any check and its write to the guest, as can that guest before it reads.
The same holds for a pause of the gateway's whole machine after the program has run. In each case the source sent the packet while it was the owner, and the gateway accepted it
then. No receiver can tell that from a delay in the network. The receiver's host does [keep the order of epochs](old-packets-between-vms.md).
