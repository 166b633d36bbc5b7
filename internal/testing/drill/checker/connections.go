package checker

import (
	"slices"

	"evac/internal/testing/drill/history"
)

// checkRequests checks every reply. The guest counts the commands of each connection, so a lost,
// repeated or reordered request gives a count that differs from the client's.
func (c *checker) checkRequests(vm *vmHistory, requests []history.Request) {
	counts := &c.result.Counts
	var wrongReplies, wrongSequences, wrongCounters, changedBoots repeatedViolation
	bootIDs := map[uint64]history.BootID{}
	var counterCount int
	for _, request := range requests {
		switch {
		case request.Outcome == history.OutcomeNotSent:
			counts.UnsentRequests++
		case request.Outcome == history.OutcomeUnanswered:
			counts.UnansweredRequests++
		case request.Kind == history.KindCounter:
			counterCount++
			if request.Outcome != history.OutcomeReplied || request.Actual != request.Expected {
				wrongCounters.addOccurrence("INCR on connection %d returned %d at %s, expected %d", request.Connection, request.Actual, c.formatTime(request.Ended), request.Expected)
			}
		case request.Outcome == history.OutcomeWrongReply:
			wrongReplies.addOccurrence("request %d on connection %d got an error or a wrong payload at %s", request.Expected, request.Connection, c.formatTime(request.Ended))
		default:
			counts.Requests++
			if request.Actual != request.Expected {
				wrongSequences.addOccurrence("request %d on connection %d was executed as number %d at %s", request.Expected, request.Connection, request.Actual, c.formatTime(request.Ended))
			}
			if previous, found := bootIDs[request.Connection]; found && previous != request.BootID {
				changedBoots.addOccurrence("the boot ID on connection %d changed from %s to %s at %s", request.Connection, previous, request.BootID, c.formatTime(request.Ended))
			}
			bootIDs[request.Connection] = request.BootID
		}
	}
	counts.CounterIncrements += counterCount
	c.addRepeatedViolation(PromiseConnections, vm, wrongReplies)
	c.addRepeatedViolation(PromiseConnections, vm, wrongSequences)
	c.addRepeatedViolation(PromiseMemory, vm, wrongCounters)
	c.addRepeatedViolation(PromiseMemory, vm, changedBoots)

	for _, connection := range vm.connections {
		delete(bootIDs, connection.ID)
	}
	if len(bootIDs) > 0 {
		c.addViolation(PromiseConnections, "VM %s: the history does not show how %d connections ended", vm.name, len(bootIDs))
	}
	if vm.answeredAtEnd && len(vm.connections) == 0 {
		c.addViolation(PromiseConnections, "VM %s: no connection was checked", vm.name)
	}
	if vm.answeredAtEnd && counterCount == 0 {
		c.addViolation(PromiseMemory, "VM %s: no counter was checked", vm.name)
	}
}

// checkConnections looks for a reason for each connection that the client did not close itself.
func (c *checker) checkConnections(vm *vmHistory) {
	var garbled, silent, migrated, bystanders repeatedViolation
	for _, connection := range vm.connections {
		c.result.Counts.Connections++
		if connection.End == history.EndClosed {
			continue
		}
		c.result.Counts.BrokenConnections++
		period := interval{max(connection.Opened, connection.LastReply), connection.Ended}
		const description = "connection %d was last good at %s and was %s at %s: %s"
		values := []any{connection.ID, c.formatTime(period.start), connection.End, c.formatTime(period.end), connection.Error}
		if connection.End != history.EndGarbled && vm.isEndedByLostBoot(connection) {
			if connection.End == history.EndUnresponsive && vm.answeredAtEnd {
				silent.addOccurrence("the VM restarted, but its old "+description, values...)
			}
			continue
		}
		vm.breaks = append(vm.breaks, connection)
		switch cause := c.findCause(vm, connection.Opened, period); {
		case connection.End == history.EndGarbled:
			garbled.addOccurrence(description, values...)
		case cause != nil && cause.action != history.ActionRevoke, vm.wasSuspendedDuring(period):
			// A guest that is frozen, cut off or suspended may time its connections out.
		case slices.ContainsFunc(vm.migrations, func(m *migration) bool { return m.overlaps(period) }):
			migrated.addOccurrence("across a migration, "+description, values...)
		default:
			bystanders.addOccurrence("without a fault on a host serving it, "+description, values...)
		}
	}
	c.addRepeatedViolation(PromiseConnections, vm, garbled)
	c.addRepeatedViolation(PromiseConnections, vm, migrated)
	c.addRepeatedViolation(PromiseRestart, vm, silent)
	c.addRepeatedViolation(PromiseNoBystanders, vm, bystanders)
}

// isEndedByLostBoot reports whether the connection lasted as long as the guest behind it.
func (vm *vmHistory) isEndedByLostBoot(connection history.Connection) bool {
	return slices.ContainsFunc(vm.boots, func(b *boot) bool {
		belongs := connection.BootID == b.id || connection.BootID == 0 && connection.Opened <= b.last.tenure.end
		return belongs && b.lost && connection.Ended >= b.last.lastSend
	})
}
