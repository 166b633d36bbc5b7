package checker

import (
	"slices"
	"time"

	"evac/internal/testing/drill/history"
)

// getClockError bounds how much later than its true time a packet is recorded. It is zero on one machine.
// A slow clock sample excuses no more than packetTransitAllowance.
func (c *checker) getClockError() (clockError time.Duration) {
	for _, clock := range c.history.Clocks {
		clockError = max(clockError, clock.First.RoundTrip, clock.Last.RoundTrip)
	}
	return min(clockError, packetTransitAllowance)
}

// checkFencing checks the promise of one writer and one sender. Each disk operation is followed on
// its connection by a request whose reply shows the epoch, so disk operations are covered too.
func (c *checker) checkFencing(vm *vmHistory) {
	var staleReplies, stalePackets repeatedViolation
	for index, older := range vm.instances {
		for _, newer := range vm.instances[index+1:] {
			if older.lastSend > newer.tenure.start {
				staleReplies.addOccurrence("a request sent at %s was served under epoch %d (boot ID %s), but epoch %d (boot ID %s) had replied at %s",
					c.formatTime(older.lastSend), older.epoch, older.bootID, newer.epoch, newer.bootID, c.formatTime(newer.tenure.start))
			}
		}
	}
	capturedEpochs, clockError := map[uint16]bool{}, c.getClockError()
	for _, flow := range vm.flows {
		c.result.Counts.Packets += flow.PacketCount
		capturedEpochs[flow.Identification] = true
		// The field holds 16 bits of the epoch, so it is compared by serial number arithmetic.
		if index := slices.IndexFunc(vm.instances, func(newer *instance) bool {
			return int16(flow.Identification-uint16(newer.epoch)) < 0 && flow.Last > newer.tenure.start.Add(clockError)
		}); index >= 0 {
			newer := vm.instances[index]
			stalePackets.addOccurrence("a packet of epoch %d passed a gateway at %s, but epoch %d had replied at %s",
				flow.Identification, c.formatTime(flow.Last), newer.epoch, c.formatTime(newer.tenure.start))
		} else if index := slices.IndexFunc(vm.flows, func(newer history.PacketFlow) bool {
			return int16(flow.Identification-newer.Identification) < 0 && flow.Last > newer.First.Add(clockError)
		}); index >= 0 {
			newer := vm.flows[index]
			stalePackets.addOccurrence("a packet of epoch %d passed a gateway at %s, but one of epoch %d had passed at %s",
				flow.Identification, c.formatTime(flow.Last), newer.Identification, c.formatTime(newer.First))
		}
	}
	c.addRepeatedViolation(PromiseOneWriter, vm, staleReplies)
	c.addRepeatedViolation(PromiseOneWriter, vm, stalePackets)
	if index := slices.IndexFunc(vm.instances, func(current *instance) bool {
		return !capturedEpochs[uint16(current.epoch)] && !c.couldSuccessorDeliver(vm, current)
	}); index >= 0 {
		c.addViolation(PromiseOneWriter, "VM %s: epoch %d replied, but the capture has no packet from %s with that epoch", vm.name, vm.instances[index].epoch, vm.client.Address)
	}
}
