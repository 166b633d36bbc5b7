package evacuation

import (
	"cmp"
	"slices"
	"time"

	"evac/internal/base/ids"
	"evac/internal/control/evacuation/completion"
	"evac/internal/network/linksched"
)

// PlannedSave is a suspension, or the copy of a saved state, that would fit the deadline if it had its holder to itself.
type PlannedSave struct {
	VM       string `cbor:"1,keyasint,omitempty"`
	Priority int32  `cbor:"2,keyasint,omitempty"`
	// Holder is zero unless a host has SizeBytes of disk space reserved.
	Holder    ids.HostID `cbor:"3,keyasint,omitempty"`
	SizeBytes int64      `cbor:"4,keyasint,omitempty"`
	WireBytes int64      `cbor:"5,keyasint,omitempty"`
	// TimeToDeadline is that of its source.
	TimeToDeadline time.Duration `cbor:"6,keyasint,omitempty"`
	// IsSavedState is set if the VM is suspended already.
	IsSavedState bool `cbor:"7,keyasint,omitempty"`
}

// AddSavedStates completes the result of ForecastEvacuation with the saved states that this host would have to send.
func (e *Evacuator) AddSavedStates(forecast *Forecast, timeToDeadline time.Duration, revokedHosts ...ids.HostID) {
	budget, pinnedCopies := e.Link.GetBudget(linksched.Egress), e.Supervisor.Standby.ListPinnedCopies()
	budget.PeakCapacity = budget.Capacity
	e.mu.Lock()
	defer e.mu.Unlock()
	var states []*heldState
	for _, pinned := range pinnedCopies {
		held := e.heldStates[pinned.Copy]
		if held == nil && pinned.IsSealed { // Its record has not been read yet.
			states = append(states, &heldState{pinned: pinned})
		} else if held != nil && held.needsRescue(timeToDeadline, revokedHosts) {
			assumed := *held
			assumed.lacksHolder = held.lacksHolder && held.action == rescueCopy
			states = append(states, &assumed)
		}
	}
	for index, prediction := range predictReplications(states, forecast.Bytes, sufficientFraction*computeBestRate(budget), timeToDeadline-StopMargin) {
		held := states[index]
		forecast.Bytes, forecast.Duration = forecast.Bytes+held.estimateWireBytes(), max(forecast.Duration, prediction.Duration)
		if prediction.Outcome == completion.OutcomeRestart {
			forecast.VMsAtRisk, forecast.StatesAtRisk = append(forecast.VMsAtRisk, held.pinned.Name), append(forecast.StatesAtRisk, held.pinned.Name)
			continue
		}
		save := PlannedSave{
			VM: held.pinned.Name, Priority: held.record.Spec.Priority, SizeBytes: held.pinned.SizeBytes, WireBytes: held.estimateWireBytes(),
			TimeToDeadline: timeToDeadline, IsSavedState: true,
		}
		if held.replication != nil && held.replication.upload != nil && !slices.Contains(revokedHosts, held.replication.upload.GetHolder().Host) {
			save.Holder = held.replication.upload.GetHolder().Host
		}
		forecast.Saves = append(forecast.Saves, save)
	}
}

// needsRescue reports whether this host would send the state if it and revokedHosts had timeToDeadline left.
func (h *heldState) needsRescue(timeToDeadline time.Duration, revokedHosts []ids.HostID) bool {
	copies := slices.Clone(h.copies)
	for index, listed := range copies {
		if listed.isLocal || slices.Contains(revokedHosts, listed.Holder) {
			copies[index].lifetime = min(listed.lifetime, timeToDeadline)
		}
	}
	return decideCopyAction(copies, copyConditions{}) == rescueCopy
}

// HolderCapacity is what a host that stays offers to saved states.
type HolderCapacity struct {
	Host                          ids.HostID
	LinkBytesPerSecond, RoomBytes int64
}

// FindLostSaves returns those of saves, which may come from several sources, that the links and the disks of holders cannot
// take in time. It serves them as the holders' grants do, and is a pure function.
func FindLostSaves(saves []PlannedSave, holders []HolderCapacity) (lost []PlannedSave) {
	holders, received := slices.Clone(holders), map[ids.HostID]int64{}
	for _, save := range slices.SortedFunc(slices.Values(saves), func(a, b PlannedSave) int {
		return cmp.Or(cmp.Compare(b.Priority, a.Priority), cmp.Compare(a.WireBytes, b.WireBytes), cmp.Compare(a.VM, b.VM))
	}) {
		var best *HolderCapacity
		bestDuration := save.TimeToDeadline - StopMargin
		for index, holder := range holders {
			duration := EstimateDuration(received[holder.Host]+save.WireBytes, linksched.ComputeCapacity(holder.LinkBytesPerSecond))
			if (holder.Host == save.Holder || save.Holder == 0 && holder.RoomBytes >= save.SizeBytes) && duration <= bestDuration {
				best, bestDuration = &holders[index], duration
			}
		}
		if best == nil {
			lost = append(lost, save)
		} else if received[best.Host] += save.WireBytes; save.Holder == 0 {
			best.RoomBytes -= save.SizeBytes
		}
	}
	return lost
}
