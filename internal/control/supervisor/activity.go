package supervisor

import (
	"context"
	"sync/atomic"
	"time"

	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/control/lifecycle"
	"evac/internal/network/linksched"
	"evac/internal/network/transport"
	"evac/internal/vm/driver"
)

// Counter is an index in Counters. The values are part of the wire format.
type Counter int

// The packets and their bytes are those that the guest has sent, and that have reached its host.
const (
	CounterCPUNanoseconds Counter = iota
	CounterSentPackets
	CounterSentBytes
	CounterReceivedPackets
	CounterReceivedBytes
	CounterDiskReadBytes
	CounterDiskWrittenBytes
	// CounterDiskNanoseconds is the sum of the latencies of the CounterDiskRequests completed requests.
	CounterDiskRequests
	CounterDiskNanoseconds
	counterCount
)

// Counters has the totals of a guest. They continue across migrations, and start again with the guest or with its agent.
type Counters [counterCount]int64

// Subtract returns the increase since earlier.
func (c Counters) Subtract(earlier Counters) Counters {
	for counter := range c {
		c[counter] -= earlier[counter]
	}
	return c
}

// activity counts what one instance does, on top of what the VM's earlier instances of the same boot have done.
type activity struct {
	own, inherited [counterCount]atomic.Int64
	// cpuClock is nil until the guest process exists, and for a driver without one.
	cpuClock atomic.Pointer[driver.CPUClock]
}

// raiseCounter keeps counter from decreasing if two values arrive out of order.
func raiseCounter(counter *atomic.Int64, value int64) {
	for current := counter.Load(); current < value && !counter.CompareAndSwap(current, value); {
		current = counter.Load()
	}
}

// inheritCounters takes the source's counters at the start of a migration, and again at its pause.
func (a *activity) inheritCounters(source Counters) {
	for counter, value := range source {
		raiseCounter(&a.inherited[counter], value)
	}
}

func (a *activity) watchCPUTime(guest driver.Instance) {
	if clock, hasClock := guest.(driver.CPUClock); hasClock {
		a.cpuClock.Store(&clock)
	}
}

func (a *activity) countPackets(packetCounter, byteCounter Counter, packets [][]byte) (byteCount int) {
	for _, packet := range packets {
		byteCount += len(packet)
	}
	a.own[packetCounter].Add(int64(len(packets)))
	a.own[byteCounter].Add(int64(byteCount))
	return byteCount
}

func (a *activity) countDiskRequest(startTime time.Time) {
	a.own[CounterDiskRequests].Add(1)
	a.own[CounterDiskNanoseconds].Add(int64(time.Since(startTime)))
}

func (a *activity) readCounters() (counters Counters) {
	if clock := a.cpuClock.Load(); clock != nil {
		raiseCounter(&a.own[CounterCPUNanoseconds], int64((*clock).ReadCPUTime()))
	}
	for counter := range counters {
		counters[counter] = a.inherited[counter].Load() + a.own[counter].Load()
	}
	return counters
}

// ActivityRequest selects guests. A zero VM selects all.
type ActivityRequest struct {
	VM ids.VMID `cbor:"1,keyasint,omitempty"`
	// Interval is the time for which Activity.Recent is measured.
	Interval time.Duration `cbor:"2,keyasint,omitempty"`
}

// Activity describes one guest.
type Activity struct {
	VM     ids.VMID          `cbor:"1,keyasint"`
	Epoch  ids.Epoch         `cbor:"2,keyasint"`
	Name   string            `cbor:"3,keyasint"`
	Labels map[string]string `cbor:"4,keyasint,omitempty"`
	Total  Counters          `cbor:"5,keyasint"`
	// Recent is the increase of Total during Interval, which is zero if the guest has started or arrived meanwhile.
	Recent   Counters      `cbor:"6,keyasint"`
	Interval time.Duration `cbor:"7,keyasint,omitempty"`
	Probe    ProbeState    `cbor:"8,keyasint,omitempty"`
}

// ProbeState is the result of the latest attempt of a probe. The values equal those of the API's ProbeState.
type ProbeState uint8

// A probe is pending until its first attempt has ended.
const (
	ProbeNone ProbeState = iota + 1
	ProbePending
	ProbePassing
	ProbeFailing
)

func getProbeState(probe vmrecord.Probe, status InstanceStatus) ProbeState {
	switch {
	case probe.Port == 0:
		return ProbeNone
	case status.HasProbePassed:
		return ProbePassing
	case status.HasProbeFailed:
		return ProbeFailing
	}
	return ProbePending
}

// ActivityMethod measures the guests of one host.
var ActivityMethod = transport.Method[ActivityRequest, []Activity]{Name: "supervisor.activity", Class: linksched.ClassGuestIO}

// SampleActivity returns the totals of the selected guests that run or are paused for a migration.
func (s *Supervisor) SampleActivity(vm ids.VMID) (samples []Activity) {
	for _, i := range s.listInstances() {
		guestState := i.getState().Guest
		isSelected, hasGuest := vm == 0 || vm == i.key.VM, guestState == lifecycle.GuestRunning || guestState == lifecycle.GuestParked
		if isSelected && hasGuest {
			status := i.getStatus()
			spec := status.Record.Spec
			samples = append(samples, Activity{
				VM: i.key.VM, Epoch: i.key.Epoch, Name: spec.Name, Labels: spec.Labels, Total: i.activity.readCounters(), Probe: getProbeState(spec.Probe, status),
			})
		}
	}
	return samples
}

func (s *Supervisor) handleActivity(ctx context.Context, _ ids.HostID, request ActivityRequest) ([]Activity, error) {
	startTime, earlierSamples := time.Now(), s.SampleActivity(request.VM)
	if request.Interval == 0 {
		return earlierSamples, nil
	}
	if err := workqueue.Sleep(ctx, request.Interval); err != nil {
		return nil, err
	}
	interval, samples := time.Since(startTime), s.SampleActivity(request.VM)
	for index := range samples {
		for _, earlier := range earlierSamples {
			if sample := &samples[index]; earlier.VM == sample.VM && earlier.Epoch == sample.Epoch {
				sample.Recent, sample.Interval = sample.Total.Subtract(earlier.Total), interval
			}
		}
	}
	return samples, nil
}
