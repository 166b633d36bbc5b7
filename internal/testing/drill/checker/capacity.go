package checker

import (
	"math"
	"slices"
	"time"

	"evac/internal/testing/drill/history"
)

const (
	createTimeout    = 10 * time.Second
	diskReplicaCount = 3
	// recoveryPeriod is how long after a fault restarts count as a running evacuation.
	recoveryPeriod    = 30 * time.Second
	hostStateReady    = "ready"
	hostStateDegraded = "degraded"
)

func (c *checker) checkCapacity() {
	agents := c.listAgents()
	if len(agents) == 0 {
		c.addViolation(PromiseCapacity, "the history describes no host")
	}
	for _, host := range agents {
		c.checkHostCapacity(host)
	}
	for _, create := range c.history.Creates {
		c.result.Counts.Creates++
		if duration := create.End.Sub(create.Start); duration > createTimeout {
			c.addViolation(PromiseCapacity, "the create of VM %s at %s took %s, more than %s", create.VM, c.formatTime(create.Start), duration.Round(time.Millisecond), createTimeout)
		}
		period := interval{create.Start, create.End}
		switch create.Outcome {
		case history.CreateAccepted:
		case history.CreateRefused:
			c.result.RefusedPlacements++
			c.checkRefusal(create, agents)
		default:
			if !isRecovering(agents, period) {
				c.addViolation(PromiseCapacity, "the create of VM %s at %s was neither accepted nor refused: %s", create.VM, c.formatTime(create.Start), create.Message)
			}
		}
	}
}

// checkHostCapacity compares both the agent's accounts and the operating system's view with the
// sizes that the testbed configured.
func (c *checker) checkHostCapacity(host *hostHistory) {
	if len(host.statuses) == 0 || len(host.usages) == 0 {
		c.addViolation(PromiseCapacity, "host %s has %d status samples and %d usage samples; both are needed", host.Name, len(host.statuses), len(host.usages))
	}
	reported := map[string]bool{}
	checkLimit := func(quantity string, t history.Time, usedBytes, limitBytes int64) {
		if usedBytes > limitBytes && !reported[quantity] {
			reported[quantity] = true
			c.addViolation(PromiseCapacity, "host %s at %s: %s is %d bytes, more than its %d", host.Name, c.formatTime(t), quantity, usedBytes, limitBytes)
		}
	}
	for _, status := range host.statuses {
		checkLimit("the memory of running and arriving VMs", status.Time, max(status.MemoryUsedBytes, sumInstanceMemory(*status)), host.MemoryBytes)
		if status.MemoryStandbyBytes > 0 {
			checkLimit("the memory of VMs and resident standby copies", status.Time, status.MemoryUsedBytes+status.MemoryStandbyBytes, host.MemoryBytes)
		}
		checkLimit("the reserved disk space", status.Time, status.DiskUsedBytes, host.DiskBytes)
	}
	for _, usage := range host.usages {
		var memoryBytes int64
		for _, guest := range usage.Guests {
			memoryBytes += guest.MemoryBytes
		}
		checkLimit("the memory of guest processes", usage.Time, memoryBytes, host.MemoryBytes)
		checkLimit("the allocated memory of guests and resident standby copies", usage.Time, usage.MemoryFileBytes, host.MemoryBytes)
		checkLimit("the size of replica and standby files", usage.Time, usage.FileBytes, host.DiskBytes)
	}
}

func sumInstanceMemory(status history.HostStatus) (memoryBytes int64) {
	for _, current := range status.Instances {
		memoryBytes += current.MemoryBytes
	}
	return memoryBytes
}

// isRecovering reports whether a host was frozen, cut off or partly failed during period, or had failed shortly before.
func isRecovering(agents []*hostHistory, period interval) bool {
	return slices.ContainsFunc(agents, func(host *hostHistory) bool {
		return slices.ContainsFunc(host.outages, func(o *outage) bool {
			end := o.faultTime
			if o.action != history.ActionCrash && o.action != history.ActionRevoke {
				end = o.end
			}
			return period.overlaps(interval{o.start, end.Add(recoveryPeriod)})
		})
	})
}

// checkRefusal checks that a refused VM holds nothing, and that it did not fit. It fit if there was
// room both at the poll before the create and at the poll after it.
func (c *checker) checkRefusal(create history.Create, agents []*hostHistory) {
	if vm := c.vms[create.VM]; vm.create.Outcome == history.CreateRefused && c.history.Final != nil {
		if vm.final != nil {
			c.addViolation(PromiseCapacity, "VM %s was refused at %s, but exists in state %s at the end", vm.name, c.formatTime(create.End), vm.final.State)
		}
		for _, status := range c.history.Final.Hosts {
			if slices.Contains(status.DiskReplicas, vm.name) || slices.Contains(status.StandbyCopies, vm.name) ||
				slices.ContainsFunc(status.Instances, func(current history.Instance) bool { return current.VM == vm.name }) {
				c.addViolation(PromiseCapacity, "VM %s was refused at %s, but holds memory or disk space on host %s at the end", vm.name, c.formatTime(create.End), status.Host)
			}
		}
	}
	period := interval{create.Start, create.End}
	if isRecovering(agents, period) || slices.ContainsFunc(c.revocations, func(r *revocation) bool { return period.overlaps(interval{r.notice, r.gone}) }) {
		return
	}
	var fittingHost string
	var fittingBytes int64
	var diskHostCount int
	for _, host := range agents {
		before, _ := host.findStatusesAround(create.Start)
		_, after := host.findStatusesAround(create.End)
		if before == nil || after == nil || before.State != hostStateReady || after.State != hostStateReady {
			continue
		}
		// The disk and the memory have the same reserve fraction.
		diskReserveBytes := int64(math.Ceil(float64(host.DiskBytes) * float64(after.MemoryReserveBytes+1) / float64(host.MemoryBytes)))
		if host.DiskBytes-diskReserveBytes-max(before.DiskUsedBytes, after.DiskUsedBytes) >= create.DiskBytes {
			diskHostCount++
		}
		if freeBytes := host.MemoryBytes - after.MemoryReserveBytes - max(before.MemoryUsedBytes, after.MemoryUsedBytes); freeBytes >= create.MemoryBytes {
			fittingHost, fittingBytes = host.Name, freeBytes
		}
	}
	if fittingHost != "" && diskHostCount >= min(diskReplicaCount, len(agents)) {
		c.addViolation(PromiseCapacity, "VM %s of %d bytes was refused at %s (%s), but host %s had %d bytes beside its reserve and no evacuation was running",
			create.VM, create.MemoryBytes, c.formatTime(create.End), create.Message, fittingHost, fittingBytes)
	}
}
