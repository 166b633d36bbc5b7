# The NAT kept dead flows, and forgot live ones

Independent tests of the network and of the contracts with outside systems (models) found two bugs in the states of a flow.

- One RST outside the window, which the guest ignored, left the flow with the timeout of a closed one for good.
- While a server dropped packets for 7 s, a guest's abandoned attempts took all 960 ports to it, and kept them for 4 minutes.

**Cause.** A RST set the same flags as both FINs, and only a SYN cleared them. A flow counted as live whether or not anyone had answered it.

**Fix.** A RST has a flag of its own, which the guest's next ACK clears (RFC 7857, section 2). A packet from the remote end does not, because only the guest checks sequence numbers.
A flow that has never been answered gives up its port or slot after 5 s without a packet, but only to a flow that would otherwise be refused. A repeated SYN then opens a new one.

Rejected: checking the RST's sequence number. A flow has 16 bytes, in a format that outlives the agent.

**What remains.** A connection on which the guest sends nothing for 4 minutes after a stale RST expires. A drain still stops counting a client after any RST.

**Tests.** `TestResetShortensTheTimeoutOnlyIfTheGuestSendsNoMore`, `TestUnansweredFlowsGiveWayWhenNoPortOrSlotIsFree`.
