package linksched

import (
	"maps"
	"slices"
	"time"

	"evac/internal/base/ids"
)

// LeaseLifetime is how long a lease or a limit of the guests lasts unless it is repeated.
const LeaseLifetime = time.Second

// Lease announces a migration, a standby load or a disk rebuild to its receiver. Priorities order the
// traffic that has arrived. Leases keep senders from choosing one downlink while others are idle, and
// make the receiver's guests leave what a deadline needs. Sizes are wire bytes.
type Lease struct {
	VM     ids.VMID   `cbor:"1,keyasint,omitempty"`
	Sender ids.HostID `cbor:"2,keyasint,omitempty"`
	Class  Class      `cbor:"3,keyasint,omitempty"`
	// Rank orders the leases of the two repair classes, lowest first.
	Rank int `cbor:"4,keyasint,omitempty"`
	// Bytes is what has yet to arrive. Zero ends the lease.
	Bytes int64 `cbor:"5,keyasint,omitempty"`
	// MaxRate is what the sender can supply, and RequiredRate what its deadline needs. Both cover all its leases.
	MaxRate      int64 `cbor:"6,keyasint,omitempty"`
	RequiredRate int64 `cbor:"7,keyasint,omitempty"`
	// IsLoad marks a standby load, which its sender does not order against its other leases.
	IsLoad bool `cbor:"20,keyasint,omitempty"`
	// HasLoad marks a migration that includes standby pages from a third host, until all of its pages have arrived.
	HasLoad bool `cbor:"21,keyasint,omitempty"`
}

// Offer is what a lease would get.
type Offer struct {
	// Delay is how long the leases of higher classes need the link.
	Delay time.Duration `cbor:"1,keyasint,omitempty"`
	// UnsharedRate is what guests and control traffic leave. FreeRate is what the other senders of the class
	// leave of it, and Rate is at least an equal share.
	UnsharedRate int64 `cbor:"2,keyasint,omitempty"`
	FreeRate     int64 `cbor:"3,keyasint,omitempty"`
	Rate         int64 `cbor:"4,keyasint,omitempty"`
	// PrecedingRepairCount counts the disks whose repair has at most the rank of the lease.
	PrecedingRepairCount int `cbor:"5,keyasint,omitempty"`
	// LoadCount and LoadBytes cover the other leases with HasLoad.
	LoadCount int   `cbor:"6,keyasint,omitempty"`
	LoadBytes int64 `cbor:"7,keyasint,omitempty"`
	// SharedBytes is the most that the other senders of the class deliver until the lease ends.
	SharedBytes int64 `cbor:"8,keyasint,omitempty"`
}

type leaseKey struct {
	vm       ids.VMID
	isRepair bool
}

type grantedLease struct {
	Lease
	expiry time.Time
}

func (c Class) isRepair() bool { return c == ClassUrgentRepair || c == ClassRepair }

// SetLocalLeases adds the transfers that the local host pulls, which need no renewal, to every offer.
func (s *Scheduler) SetLocalLeases(listLeases func() []Lease) { s.listLocalLeases.Store(&listLeases) }

// GetOffer returns what lease would get now.
func (s *Scheduler) GetOffer(lease Lease) Offer {
	offer, _ := s.RequestLease(lease, func(Offer) bool { return false })
	return offer
}

// RequestLease grants, renews or ends lease if isAcceptable, which must not call the scheduler, returns true.
// Of two concurrent requests, the second sees the first.
func (s *Scheduler) RequestLease(lease Lease, isAcceptable func(Offer) bool) (offer Offer, isGranted bool) {
	var others []Lease
	if listLeases := s.listLocalLeases.Load(); listLeases != nil {
		others = (*listLeases)()
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	now := time.Now()
	maps.DeleteFunc(s.leases, func(_ leaseKey, granted grantedLease) bool { return now.After(granted.expiry) })
	for _, granted := range s.leases {
		others = append(others, granted.Lease)
	}
	if offer = computeOffer(lease, others, s.getBudgetLocked(now, Ingress)); !isAcceptable(offer) {
		return offer, false
	}
	key := leaseKey{lease.VM, lease.Class.isRepair()}
	if s.leases[key] = (grantedLease{lease, now.Add(LeaseLifetime)}); lease.Bytes <= 0 {
		delete(s.leases, key)
	}
	requiredRates := map[ids.HostID]float64{}
	for _, granted := range s.leases {
		requiredRates[granted.Sender] = max(requiredRates[granted.Sender], float64(min(granted.RequiredRate, granted.MaxRate)))
	}
	if requiredRate := sumRates(requiredRates); requiredRate > 0 {
		s.limitGuestsLocked(now, Ingress, requiredRate)
	} else {
		s.guests[Ingress].limitExpiry = now
	}
	return offer, true
}

func sumRates(rates map[ids.HostID]float64) (sum float64) {
	for _, rate := range rates {
		sum += rate
	}
	return sum
}

// computeOffer ignores the sender's own leases of the class, because a sender orders its transfers itself.
func computeOffer(lease Lease, others []Lease, budget Budget) (offer Offer) {
	var precedingBytes float64
	var precedingDisks []ids.VMID
	senderRates := map[ids.HostID]float64{}
	for _, other := range others {
		if other.Class < lease.Class {
			precedingBytes += float64(other.Bytes)
		} else if other.Class == lease.Class && (other.Sender != lease.Sender || lease.IsLoad) && other.VM != lease.VM && other.MaxRate > 0 {
			senderRates[other.Sender] = max(senderRates[other.Sender], float64(other.MaxRate))
			offer.SharedBytes += min(other.Bytes, lease.Bytes)
		}
		if other.HasLoad && other.VM != lease.VM {
			offer.LoadCount, offer.LoadBytes = offer.LoadCount+1, offer.LoadBytes+other.Bytes
		}
		if other.Class.isRepair() && other.Rank <= lease.Rank && !slices.Contains(precedingDisks, other.VM) {
			precedingDisks = append(precedingDisks, other.VM)
		}
	}
	rate := max(budget.Capacity-budget.GuestRate, MinBulkFraction*budget.Capacity)
	offer.UnsharedRate, offer.FreeRate, offer.PrecedingRepairCount = int64(rate), int64(max(rate-sumRates(senderRates), 0)), len(precedingDisks)
	if offer.Rate = max(offer.FreeRate, offer.UnsharedRate/int64(len(senderRates)+1)); rate > 0 {
		offer.Delay = convertToDuration(precedingBytes, rate)
	}
	return offer
}
