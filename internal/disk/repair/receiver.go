package repair

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/hoststate"
	"evac/internal/cluster/placement/copyrank"
	"evac/internal/disk/diskpeers"
	"evac/internal/disk/diskprotocol"
	"evac/internal/network/linksched"
)

// Receiver shares the slots and the link of a host among the fills of its copies. It is safe for concurrent use.
type Receiver struct {
	node  diskpeers.Node
	slots *copyrank.Limiter
	// downlink has the demand of fills.
	downlink *linksched.Reservation

	receivedBytes, repairedBlockCount atomic.Int64

	mu sync.Mutex
	// fills has the current job of each disk, whether it runs or waits for a slot.
	fills map[ids.VMID]copyrank.Copy
	// demand is what fills need of the link.
	demand linksched.Demand
}

// NewReceiver returns a receiver without fills, which it describes to the link scheduler of node from then on.
func NewReceiver(node diskpeers.Node) *Receiver {
	r := &Receiver{node: node, slots: copyrank.NewIncomingLimiter(), fills: make(map[ids.VMID]copyrank.Copy)}
	r.downlink = node.Transport.GetScheduler().NewReservation(linksched.Ingress)
	node.Transport.GetScheduler().SetLocalLeases(r.listLeases)
	return r
}

// GetReceivedBytes returns the block data that all fills have received.
func (r *Receiver) GetReceivedBytes() int64 { return r.receivedBytes.Load() }

// GetRepairedBlockCount returns the number of lost blocks that were restored.
func (r *Receiver) GetRepairedBlockCount() int64 { return r.repairedBlockCount.Load() }

// CountFillsUpTo returns the number of fills that would get the link before a new one of rank.
func (r *Receiver) CountFillsUpTo(rank copyrank.Rank) (fillCount int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, fill := range r.fills {
		if fill.Rank <= rank {
			fillCount++
		}
	}
	return fillCount
}

// HasFill reports whether disk has a job.
func (r *Receiver) HasFill(disk ids.VMID) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	_, exists := r.fills[disk]
	return exists
}

// DescribeFill returns the current job of disk, or nil.
func (r *Receiver) DescribeFill(disk ids.VMID) *diskprotocol.QueuedFill {
	r.mu.Lock()
	defer r.mu.Unlock()
	fill, exists := r.fills[disk]
	if !exists {
		return nil
	}
	queued := &diskprotocol.QueuedFill{Rank: fill.Rank, TimeToDeadline: fill.TimeToDeadline, RemainingBytes: fill.RemainingBytes, Age: time.Since(fill.StartTime)}
	order := copyrank.SelectPriority(fill).Order
	for otherDisk, other := range r.fills {
		if cmp.Or(cmp.Compare(copyrank.SelectPriority(other).Order, order), cmp.Compare(otherDisk, disk)) < 0 {
			queued.PrecedingCount, queued.PrecedingTime = queued.PrecedingCount+1, queued.PrecedingTime+other.NeededTime
		}
	}
	return queued
}

// updateFill records the state of the job of disk, and returns it with NeededTime, QueueTime and IsLate.
func (r *Receiver) updateFill(disk ids.VMID, fill copyrank.Copy) copyrank.Copy {
	if rate := r.node.Transport.GetScheduler().GetAvailableRate(linksched.Ingress, linksched.ClassUrgentRepair); rate > 0 {
		fill.NeededTime = time.Duration(float64(linksched.EstimateWireBytes(int(fill.RemainingBytes))) / float64(rate) * float64(time.Second))
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.fills[disk] = fill
	r.reserveLinkLocked()
	for _, other := range r.fills {
		if other.Rank.IsUrgent() && other.TimeToDeadline < hoststate.DrainLifetime {
			fill.QueueTime += other.NeededTime
		}
	}
	r.fills[disk] = fill
	if fill.Rank == copyrank.First && fill.TimeToDeadline < hoststate.DrainLifetime {
		var firstCopies []copyrank.Copy
		disks := slices.DeleteFunc(slices.Sorted(maps.Keys(r.fills)), func(other ids.VMID) bool { return r.fills[other].Rank != copyrank.First })
		for _, other := range disks {
			firstCopies = append(firstCopies, r.fills[other])
		}
		if len(firstCopies) == 1 { // A burst of guest traffic must not make it yield to no other copy on this link.
			firstCopies[0].NeededTime = r.node.EstimateLinkTime(fill.RemainingBytes)
		}
		fill.IsLate = slices.Contains(copyrank.FindLateCopies(firstCopies), slices.Index(disks, disk))
	}
	return fill
}

func (r *Receiver) removeFill(disk ids.VMID) {
	r.mu.Lock()
	defer r.mu.Unlock()
	delete(r.fills, disk)
	r.reserveLinkLocked()
}

func (r *Receiver) reserveLinkLocked() {
	var fills []copyrank.Copy
	for _, disk := range slices.Sorted(maps.Keys(r.fills)) {
		fills = append(fills, r.fills[disk])
	}
	r.demand = copyrank.ComputeLinkDemand(fills, r.node.Transport.GetScheduler().GetConfiguredRate())
	r.downlink.SetDemand(r.demand)
}

// getDemand returns what the fills need of the link. A running one must keep that rate for those that wait for its slot.
func (r *Receiver) getDemand() linksched.Demand {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.demand
}

func (r *Receiver) listLeases() (leases []linksched.Lease) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for disk, fill := range r.fills {
		leases = append(leases, linksched.Lease{
			VM: disk, Class: copyrank.SelectPriority(fill).Class, Rank: int(fill.Rank), Bytes: int64(linksched.EstimateWireBytes(int(fill.RemainingBytes))),
		})
	}
	return leases
}

// acquireSlot returns the context of a job, which ends if a more urgent one needs its slot.
func (r *Receiver) acquireSlot(ctx context.Context, fill copyrank.Copy) (_ context.Context, release func(), isAcquired bool) {
	if !needsSlot(fill) {
		return ctx, func() {}, true
	}
	return r.slots.TryAcquire(ctx, fill.Rank, fill.TimeToDeadline)
}

// maxSlotlessBytes is the size up to which a fill starts at once. It covers the writes of a short outage.
const maxSlotlessBytes = 8 << 20

// needsSlot also exempts the latest writes of a disk that has no lasting copy of them: they save the disk with a part of its bytes.
func needsSlot(fill copyrank.Copy) bool {
	return fill.RemainingBytes > maxSlotlessBytes && (!fill.IsIncrement || fill.Rank != copyrank.First)
}
