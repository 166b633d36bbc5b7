package placement

import (
	"context"
	"slices"

	"evac/internal/base/ids"
	"evac/internal/network/linksched"
	"evac/internal/network/transport"
)

// PreemptionRequest asks a host for the memory of its incoming migrations from Sources that have a lower priority than Demand.
type PreemptionRequest struct {
	Demand  Demand       `cbor:"1,keyasint"`
	Sources []ids.HostID `cbor:"2,keyasint"`
}

// PreemptionMethod succeeds if the host will have room for the demand once the migrations that it has canceled have ended.
var PreemptionMethod = transport.Method[PreemptionRequest, struct{}]{Name: "placement.preempt-migrations", Class: linksched.ClassControl}

// requestPreemption reports whether a host is freeing memory. It asks the hosts in the order that requestRoom has left.
func (s *memorySearch) requestPreemption(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	return len(s.demand.PreemptibleSources) > 0 && slices.ContainsFunc(s.asked, func(host Candidate) bool {
		obtainableBytes := host.Load.Memory.GetAvailableBytes(true)
		for priority, byteCount := range host.Load.Memory.BytesByPriority {
			if priority < s.demand.Priority {
				obtainableBytes += byteCount
			}
		}
		if host.Load.IncomingMigrationCount == 0 || obtainableBytes < s.demand.MemoryBytes || !host.Load.CanRun(s.demand) {
			return false
		}
		_, err := PreemptionMethod.Call(ctx, s.placer.Transport, host.ID, PreemptionRequest{Demand: s.demand, Sources: s.demand.PreemptibleSources})
		return err == nil
	})
}
