package checker

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"evac/internal/testing/drill/history"
)

// faultGracePeriod is how long a VM may go on answering after a fault that ends its boot: a
// takeover may be under way when a partition heals, and a post-copy target runs until it needs a
// page from its dead source.
const faultGracePeriod = 15 * time.Second

// vmHistory holds the records of one VM and what is derived from them.
type vmHistory struct {
	name           string
	create         *history.Create // the accepted one, or else the last
	client         *history.Client
	final          *history.VMStatus
	batches        []history.RequestBatch
	connections    []history.Connection
	samples        []history.GuestSample // ordered by reply time
	verifications  []history.Verification
	diskOperations []history.DiskOperation
	seedChecks     []history.SeedCheck
	events         []history.Event
	flows          []history.PacketFlow
	migrations     []*migration // ordered by epoch after buildTimeline

	// instances are ordered by epoch, and then by first reply.
	instances   []*instance
	boots       []*boot
	suspensions []*suspension
	// answeredAtEnd reports whether the VM was up during the final checks.
	answeredAtEnd bool
	// downExcuse says why a VM that is down at the end may be down.
	downExcuse string
	// breaks are the connections that broke while their guest went on running.
	breaks []history.Connection
	// latencyP99MS covers the VM's requests while it was being evacuated.
	latencyP99MS float64
}

// instance is a pair of epoch and boot ID that clients saw in replies.
type instance struct {
	epoch  uint64
	bootID history.BootID
	host   string
	// tenure runs from the first reply to the first reply of the next instance.
	tenure interval
	// lastSend is the latest send time among the requests that the instance answered, so the
	// instance was certainly running at that time.
	lastSend history.Time
	boot     *boot
}

// boot is a run of consecutive instances with one boot ID.
type boot struct {
	id          history.BootID
	first, last *instance
	// lost reports whether the boot ended before the run did. cause is the outage that explains it.
	lost  bool
	cause *outage
}

func (c *checker) getVM(name string) *vmHistory {
	if c.vms[name] == nil {
		c.vms[name] = &vmHistory{name: name}
	}
	return c.vms[name]
}

func (c *checker) indexVMs() {
	h := c.history
	c.vms = map[string]*vmHistory{}
	for _, create := range h.Creates {
		if vm := c.getVM(create.VM); vm.create == nil || vm.create.Outcome != history.CreateAccepted {
			vm.create = &create
		}
	}
	flowsByAddress := map[string][]history.PacketFlow{}
	for _, capture := range h.Captures {
		for _, flow := range capture.Flows {
			flowsByAddress[flow.Address] = append(flowsByAddress[flow.Address], flow)
		}
	}
	for _, client := range h.Clients {
		vm := c.getVM(client.VM)
		vm.client, vm.flows = &client, flowsByAddress[client.Address]
	}
	for _, batch := range h.RequestBatches {
		appendTo(&c.getVM(batch.VM).batches, batch)
	}
	for _, connection := range h.Connections {
		appendTo(&c.getVM(connection.VM).connections, connection)
	}
	for _, sample := range sortByTime(h.GuestSamples, func(sample history.GuestSample) history.Time { return sample.Replied }) {
		appendTo(&c.getVM(sample.VM).samples, sample)
	}
	for _, verification := range h.Verifications {
		appendTo(&c.getVM(verification.VM).verifications, verification)
	}
	for _, operation := range h.DiskOperations {
		appendTo(&c.getVM(operation.VM).diskOperations, operation)
	}
	for _, check := range h.SeedChecks {
		appendTo(&c.getVM(check.VM).seedChecks, check)
	}
	for _, event := range h.Events {
		if event.VM != "" {
			appendTo(&c.getVM(event.VM).events, event)
		}
	}
	if h.Final != nil {
		for _, status := range h.Final.VMs {
			c.getVM(status.Name).final = &status
		}
	}
	c.indexPolledMigrations()
}

func appendTo[Record any](records *[]Record, record Record) { *records = append(*records, record) }

// buildTimeline derives the instances, migrations and boots of a VM.
func (c *checker) buildTimeline(vm *vmHistory, requests []history.Request) {
	vm.buildInstances(requests)
	c.findSuspensions(vm)
	c.completeMigrations(vm)
	vm.answeredAtEnd = slices.ContainsFunc(vm.verifications, func(v history.Verification) bool { return v.Final })
	for _, current := range vm.instances {
		if len(vm.boots) == 0 || vm.boots[len(vm.boots)-1].id != current.bootID {
			vm.boots = append(vm.boots, &boot{id: current.bootID, first: current})
		}
		current.boot = vm.boots[len(vm.boots)-1]
		current.boot.last = current
		if c.history.Final != nil && current.lastSend >= c.history.Final.Time {
			vm.answeredAtEnd = true
		}
	}
	for index, b := range vm.boots {
		if b.lost = index < len(vm.boots)-1 || !vm.answeredAtEnd; b.lost {
			b.cause = c.findCause(vm, b.first.tenure.start, interval{b.last.lastSend, b.last.tenure.end})
		}
	}
}

func (vm *vmHistory) buildInstances(requests []history.Request) {
	type instanceKey struct {
		epoch  uint64
		bootID history.BootID
	}
	instances := map[instanceKey]*instance{}
	observeReply := func(key instanceKey, sent, replied history.Time) *instance {
		current := instances[key]
		if current == nil {
			current = &instance{epoch: key.epoch, bootID: key.bootID, tenure: interval{replied, endOfTime}}
			instances[key] = current
		}
		current.tenure.start, current.lastSend = min(current.tenure.start, replied), max(current.lastSend, sent)
		return current
	}
	for _, request := range requests {
		if request.Outcome == history.OutcomeReplied && request.Kind != history.KindCounter {
			observeReply(instanceKey{request.Epoch, request.BootID}, request.Sent, request.Ended)
		}
	}
	for _, sample := range vm.samples {
		observeReply(instanceKey{sample.Epoch, sample.BootID}, sample.Sent, sample.Replied).host = sample.Host
	}
	vm.instances = slices.SortedFunc(maps.Values(instances), func(a, b *instance) int {
		return cmp.Or(cmp.Compare(a.epoch, b.epoch), cmp.Compare(a.tenure.start, b.tenure.start), cmp.Compare(a.bootID, b.bootID))
	})
	for index, current := range vm.instances {
		if index+1 < len(vm.instances) {
			current.tenure.end = max(current.tenure.start, vm.instances[index+1].tenure.start)
		}
		// An instance can be too short-lived for VM.INFO to have seen its host.
		for _, event := range vm.events {
			if current.host == "" && event.Epoch == current.epoch && (event.Type == eventMigrated || isBootEvent(event)) {
				current.host = event.Host
			}
		}
	}
}

// findCause returns the outage of a host serving the VM that explains a failure, or nil. The VM
// was known to work at the start of period and to have failed by its end. Hosts that served it only
// before created, when the failed boot or connection began, do not count. Of several outages, it
// returns the one that began closest to the start of period.
func (c *checker) findCause(vm *vmHistory, created history.Time, period interval) (cause *outage) {
	earliest := max(created, period.start.Add(-faultGracePeriod))
	getDistance := func(o *outage) time.Duration { return o.faultTime.Sub(period.start).Abs() }
	considerHost := func(host string, serving interval, isHarmless func(*outage) bool) {
		serving = interval{max(serving.start, earliest), min(serving.end, period.end)}
		for _, o := range c.getHost(host).outages {
			if serving.start < serving.end && o.overlaps(serving) && o.affectsVM(vm) && (isHarmless == nil || !isHarmless(o)) &&
				(cause == nil || getDistance(o) < getDistance(cause)) {
				cause = o
			}
		}
	}
	for _, current := range vm.instances {
		considerHost(current.host, current.tenure, nil)
	}
	for _, m := range vm.migrations {
		considerHost(m.source, m.interval, nil)
		// The VM does not depend on the target while its migration is known to be in pre-copy.
		considerHost(m.target, m.interval, func(o *outage) bool { return !m.completed && o.start < m.lastPrecopy })
	}
	return cause
}
