# A VM received its peer's old packet after a new one

**Found by** a review of the [second check at the gateway](stop-before-write.md) (a model).

**Symptom.** A gateway was stopped at the entry of its `sendmmsg`, with a packet from one VM to another. The sender moved, and reached the receiver through a second gateway.
The first one continued, and the receiver got the old instance's packet after the new one's.

**Cause.** The record to the receiving host did not name its sender, so nothing after the gateway's check could reject it.

**Fix.** At cluster version 3 the gateway tags the packet with the sender's epoch, plus a hash of its VM, because an address can be reused. The receiving port drops a packet whose tag precedes the latest one from that address.
It does so under the lock with which it delivers, so the order holds wherever a process is stopped. A datagram has only two spare bytes, so the tag replaces the destination address, which the port knows.

| Rejected, not built | Why |
|---|---|
| The permit's expiry in the packet | The receiver would need an upper bound of each gateway's clock. It would drop the current owner's packets after any delay above 0.4 s, and could still be stopped after its check. |
| A BPF filter on the gateway's other interfaces | They belong to the operator, and a batch is sealed together with clients' packets. It would miss delays in the network and on the receiving host. |

**Cost.** A map update and a reading of the clock per packet between VMs; throughput was not measured. A source's last packet that its successor overtakes is now lost instead of reordered.
With a probability of 2^-22, a VM that takes over an address is not heard by its predecessor's peers for up to four minutes.

**Tests.** `TestVMReceivesNoOldPacketAfterOneOfItsSuccessor` failed three of three runs without the tag. `TestPortOrdersOnlyTheEpochsOfOneSender`.

## A receiver that moves

The tags stay on the receiver's old host, which forwarded the late packet unchecked. That packet is sealed for the old host, so it always passes there, and the port now checks what it forwards.
Sending the tags with the migration was therefore not needed. `TestMovedVMReceivesNoOldPacketAfterOneOfItsSuccessor` failed three of three runs before.

## What remains

A receiver that has not heard the successor still gets the late packet. So does one whose port on that host was replaced in between, by an agent restart or a move away and back.
The source sent that packet as the owner. No check can exclude it in real time: the gateway, the network, the receiving agent and the guest can each hold it after the last one.
A move would have to wait for every possible receiver, and so for any host that is stopped. No fix for this part was built.

This was listed as a known issue, with a test that expected no late packet. A second check of the argument tried the two remaining fixes on paper:

| Fix | Why it fails |
|---|---|
| An expiry in the record, checked by the receiving agent | The agent can stop between that check and its write, and the guest between the write and its read. The test would pass, and the same packet would arrive one process later. |
| The move waits for acknowledgements of the packets in flight | A stopped gateway gives none, so either the move blocks for as long as it is stopped, or a timeout restores the race. |

Take the run in which the gateway stops before its send, and the run in which it sends at once and the network holds the datagram as long. The receiver sees the same bytes at the same
times in both, and IP permits the second. So it is a limit in docs/guarantees.md. The test now requires what does hold: the packet arrives at most once, and not after one of the successor
(`TestGatewayThatStopsBeforeItsSendKeepsTheOrderOfEpochs`).
