package checker

import (
	"cmp"
	"slices"

	"evac/internal/testing/drill/history"
)

// VM states of the API.
const (
	stateRunning   = "running"
	statePending   = "pending"
	stateSuspended = "suspended"
	stateDiskLost  = "disk_lost"
)

func isBootEvent(event history.Event) bool {
	return event.Type == "started" || event.Type == "restarted"
}

// checkRestarts checks each change of the boot ID, and that the VM is up at the end.
func (c *checker) checkRestarts(vm *vmHistory) {
	for index, b := range vm.boots {
		if b.lost && b.cause == nil {
			c.addViolation(PromiseNoBystanders, "VM %s: boot %s on host %s ended after %s, but no host serving it crashed, froze, was cut off, had a partial fault or missed its deadline",
				vm.name, b.id, b.last.host, c.formatTime(b.last.lastSend))
		}
		if index > 0 {
			c.checkBootChange(vm, vm.boots[index-1], b)
		}
	}
	if index := slices.IndexFunc(vm.samples, func(sample history.GuestSample) bool { return sample.Name != "" }); index >= 0 {
		sample := vm.samples[index]
		c.addViolation(PromiseRestart, "VM %s: VM %s answered at its address %s at %s", vm.name, sample.Name, vm.client.Address, c.formatTime(sample.Replied))
	}
	if vm.answeredAtEnd {
		return
	}
	if vm.downExcuse = c.findDownExcuse(vm); vm.downExcuse != "" {
		c.addWarning("VM %s is down at the end, so its disk was not read back: %s", vm.name, vm.downExcuse)
		return
	}
	lastReply, state := "it never replied", "it has no final state"
	if len(vm.instances) > 0 {
		lastReply = "its last reply was to a request at " + c.formatTime(vm.instances[len(vm.instances)-1].lastSend)
	}
	if vm.final != nil {
		state = "its state is " + vm.final.State + " (" + cmp.Or(vm.final.StateReason, "no reason given") + ")"
	}
	c.addViolation(PromiseRestart, "VM %s does not answer at %s at the end; %s, and %s", vm.name, vm.client.Address, lastReply, state)
}

func (c *checker) findDownExcuse(vm *vmHistory) string {
	if vm.final != nil && isWaitingForCapacity(*vm.final, c.history.Final) {
		return "no host has the memory for it"
	}
	return c.findExceededBudget(vm)
}

func (c *checker) checkBootChange(vm *vmHistory, previous, next *boot) {
	firstReply, since := next.first.tenure.start, previous.last.lastSend
	result := RestartResult{VM: vm.name, FirstReplyAtSeconds: c.convertToSeconds(firstReply)}
	if cause := previous.cause; cause != nil {
		result.Fault = c.describeOutage(cause)
		// A VM that is stopped ahead of its deadline is down from its last reply on.
		if cause.action != history.ActionRevoke || cause.faultTime < since {
			since = cause.faultTime
		}
	}
	result.Seconds = max(0, firstReply.Sub(since).Seconds())
	raiseMaximum(&c.result.RestartSeconds, result.Seconds)
	c.result.Restarts = append(c.result.Restarts, result)

	bootEpoch, reported := next.first.epoch, false
	for _, event := range vm.events {
		if isBootEvent(event) && (event.BootID == next.id.String() || event.BootID == "" && event.Epoch == next.first.epoch) {
			bootEpoch = min(bootEpoch, event.Epoch)
			reported = reported || event.Cause != "" && event.Time != 0
		}
	}
	if !reported {
		c.addViolation(PromiseRestart, "VM %s: the boot ID changed from %s to %s (epoch %d) by %s, but no event gives the cause and the time",
			vm.name, previous.id, next.id, next.first.epoch, c.formatTime(firstReply))
	}
	if bootEpoch != previous.last.epoch && slices.ContainsFunc(vm.events, func(event history.Event) bool { return event.Type == eventMigrated && event.Epoch == bootEpoch }) {
		for _, promise := range []string{PromiseRestart, PromiseMemory} {
			c.addViolation(promise, "VM %s: the move to epoch %d was reported as live, but changed the boot ID from %s to %s by %s",
				vm.name, bootEpoch, previous.id, next.id, c.formatTime(firstReply))
		}
	}
}

// checkMemory checks VM.VERIFY. A boot that survives must be verified under its last epoch.
func (c *checker) checkMemory(vm *vmHistory) {
	var failures repeatedViolation
	for _, verification := range vm.verifications {
		c.result.Counts.Verifications++
		if verification.Error != "" {
			failures.addOccurrence("VM.VERIFY under epoch %d failed at %s: %s", verification.Epoch, c.formatTime(verification.Replied), verification.Error)
		}
	}
	c.addRepeatedViolation(PromiseMemory, vm, failures)
	if len(vm.boots) == 0 {
		return
	}
	if b := vm.boots[len(vm.boots)-1]; !b.lost && !vm.isVerified(b.id, b.last.epoch) {
		c.addViolation(PromiseMemory, "VM %s: boot %s was never verified under its last epoch %d", vm.name, b.id, b.last.epoch)
	}
}

// isVerified reports whether a verification of the boot ran under minimumEpoch or a later epoch.
func (vm *vmHistory) isVerified(bootID history.BootID, minimumEpoch uint64) bool {
	return slices.ContainsFunc(vm.verifications, func(v history.Verification) bool { return v.BootID == bootID && v.Epoch >= minimumEpoch })
}
