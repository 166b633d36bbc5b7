// Package placement admits VMs to hosts and chooses hosts for VMs, disk replicas and Raft members.
//
// There is no central scheduler. Whoever needs a host samples a few, asks them for their load and
// requests a reservation from the best; each host's Ledger decides. The first samples come from
// the VM's neighborhood. A request is refused only after every usable host has been asked.
//
// The constants of type concessions order the hosts that a search for memory avoids. concedeAvoidedHost applies only to
// restarts, concedeColocation and concedePreemption only to evacuations and restarts, and concedeLinkDeadline only to
// evacuations with a deadline, for urgent disk copies that take over half of the source's slack. A new member of an
// anti-affinity group goes to a zone with the fewest members. A process guest counts as no virtual CPU.
//
// A VM goes to a healthy host of its home zone if one with free capacity answers within 0.3 s. In an evacuation that holds
// while whole copies of the host's VMs would leave a third of the remaining time, and at least 40 s. The copies count in
// proportion if the zone has more leaving hosts than staying ones. Only the VM's standby host gives up evacuation reserve
// for that. A VM that exists exceeds the CPU limits if it has no other host.
//
// In order of importance, a host for a disk replica should:
//   - not be cordoned, unless the disk would otherwise have one copy;
//   - not put all three replicas in one zone;
//   - have no rebalance recommendation;
//   - be in a zone with few replicas, and be on-demand if no other replica host is;
//   - have a free and fast link;
//   - not share all three hosts with more data than a notice can copy twice; and
//   - be the emptiest.
//
// Replicas move by themselves to improve the zones, the on-demand copy and, without an object store, the sharing.
package placement

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/catalog/addresspool"
	"evac/internal/cluster/hoststate"
	"evac/internal/cluster/membership"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/format/wire"
	"evac/internal/network/linksched"
	"evac/internal/network/transport"
)

const (
	// sampleSize is how many hosts are compared first. Each further round is four times larger.
	sampleSize = 8
	// requestTimeout bounds a request to one host.
	requestTimeout = time.Second
	// stragglerTimeout bounds the wait for the rest of a sample once an acceptable host has
	// answered, so that a crashed host in the sample costs little.
	stragglerTimeout = 40 * time.Millisecond
	// stragglerTimeoutPerFactor extends it by the usual round trip of a congested network. Otherwise the few hosts
	// with short queues would get everything.
	stragglerTimeoutPerFactor = 250 * time.Millisecond
)

// ErrLinkBusy is the refusal of ReserveMemoryUnlessBusy.
var ErrLinkBusy = wire.NewError("link_busy", "the host receives an urgent disk copy")

// Load is what a host reports about itself.
type Load struct {
	Memory             MemoryLoad
	DiskBytes          int64
	DiskUsedBytes      int64
	LinkBytesPerSecond int64
	// UnplacedBytes is the memory of VMs that must leave the host by a deadline and have no reservation.
	UnplacedBytes int64 `cbor:",omitempty"`
	// UrgentCopyTime is how long disk copies that outrank migrations will take the downlink.
	UrgentCopyTime time.Duration `cbor:",omitempty"`
	// Host is more recent than gossip.
	Host hoststate.Report `cbor:"72,keyasint,omitzero"`
	// UnusableDrivers cannot start guests on the host.
	UnusableDrivers []string `cbor:"71,keyasint,omitempty"`
	// RefreshLoad is the part of the highest standby refresh rate that the guests' writes require.
	RefreshLoad            float64 `cbor:"95,keyasint,omitempty"`
	IncomingMigrationCount int     `cbor:"96,keyasint,omitempty"`
}

// isLinkBusy ignores short copies, which are no reason to give up anti-affinity or a standby holder.
func (l Load) isLinkBusy() bool { return l.UrgentCopyTime > time.Second }

func (l Load) expectsStartFailure(demand Demand) bool {
	return slices.Contains(l.Memory.FailedVMs, demand.VM) || slices.Contains(l.UnusableDrivers, demand.Driver)
}

// CanRun reports whether the host has the driver and the platform of demand, whatever room it has.
func (l Load) CanRun(demand Demand) bool {
	demand.CPU.MustFit = false
	return !slices.Contains(l.UnusableDrivers, demand.Driver) && l.Memory.checkCPUs(demand) == nil
}

// IsUnableToRun asks host for Load.CanRun. It is false without an answer.
func IsUnableToRun(ctx context.Context, t *transport.Transport, host ids.HostID, demand Demand) bool {
	load, err := loadMethod.Call(ctx, t, host, struct{}{})
	return err == nil && !load.CanRun(demand)
}

type reserveRequest struct {
	Demand Demand
	// SeenUsedBytes, if set, makes the request conditional on the host having filled no further.
	SeenUsedBytes *int64 `cbor:",omitempty"`
	// NeedsFreeLink makes it conditional on the link not being busy with urgent disk copies.
	NeedsFreeLink bool `cbor:",omitempty"`
}

type reserveResponse struct {
	Owner vmrecord.Owner
	// NewerLoad is set instead of a reservation if the condition failed.
	NewerLoad *MemoryLoad `cbor:",omitempty"`
}

var (
	loadMethod    = transport.Method[struct{}, Load]{Name: "placement.load", Class: linksched.ClassControl}
	reserveMethod = transport.Method[reserveRequest, reserveResponse]{Name: "placement.reserve", Class: linksched.ClassControl}
	cancelMethod  = transport.Method[ids.VMID, struct{}]{Name: "placement.cancel", Class: linksched.ClassControl}
)

// Serve answers other hosts' placers from ledger and getLoad.
func Serve(t *transport.Transport, local vmrecord.Owner, ledger *Ledger, getLoad func() Load) {
	loadMethod.Handle(t, func(context.Context, ids.HostID, struct{}) (Load, error) { return getLoad(), nil })
	reserveMethod.Handle(t, func(_ context.Context, _ ids.HostID, request reserveRequest) (reserveResponse, error) {
		if request.NeedsFreeLink && getLoad().isLinkBusy() {
			return reserveResponse{}, ErrLinkBusy
		}
		// Such a request names its host, so no search has made this concession.
		if request.NeedsFreeLink && slices.Contains(getLoad().UnusableDrivers, request.Demand.Driver) {
			return reserveResponse{}, fmt.Errorf("%w: the host cannot start the guest", ErrNoCapacity)
		}
		newerLoad, err := ledger.reserveUnlessFuller(request.Demand, request.SeenUsedBytes)
		return reserveResponse{Owner: local, NewerLoad: newerLoad}, err
	})
	cancelMethod.Handle(t, func(_ context.Context, _ ids.HostID, vm ids.VMID) (struct{}, error) {
		ledger.Cancel(vm)
		return struct{}{}, nil
	})
}

// Placer chooses hosts. It has no state of its own.
type Placer struct {
	Transport *transport.Transport
	Members   membership.Directory
	// GetAddressPools must not block. It is nil if no VM has a home zone.
	GetAddressPools func() addresspool.Set
	Waves           *hoststate.WaveDetector

	holds memoryHolds
}

// Candidate is a host that answered a request for its load.
type Candidate struct {
	membership.Member
	Load Load
}

// listShuffledHosts returns the hosts that accept guests and are not excluded, in the order of ShuffleHosts.
func (p *Placer) listShuffledHosts(vm ids.VMID, excluded []ids.HostID) []membership.Member {
	hosts := slices.DeleteFunc(slices.Clone(p.Members.ListMembers()), func(member membership.Member) bool {
		return !hoststate.FromGossip(member).CanHostVM() || slices.Contains(excluded, member.ID)
	})
	ShuffleHosts(hosts, p.Members.ListMembers(), vm)
	return hosts
}

// FetchLoads asks hosts in parallel and returns those that answer in time. It stops waiting soon
// after isAcceptable has returned true.
func (p *Placer) FetchLoads(ctx context.Context, hosts []membership.Member, isAcceptable func(Candidate) bool) []Candidate {
	return fetchAnswers(ctx, p.Transport, hosts, func(ctx context.Context, host membership.Member) (Candidate, error) {
		load, err := loadMethod.Call(ctx, p.Transport, host.ID, struct{}{})
		return Candidate{Member: host, Load: load}, err
	}, isAcceptable)
}

func fetchAnswers[Answer any](ctx context.Context, t *transport.Transport, hosts []membership.Member,
	fetchAnswer func(context.Context, membership.Member) (Answer, error), isAcceptable func(Answer) bool,
) []Answer {
	ctx, cancel := context.WithTimeout(ctx, t.ScaleTimeout(requestTimeout))
	defer cancel()
	var (
		mu         sync.Mutex
		candidates []Answer
		straggler  *time.Timer
		group      sync.WaitGroup
	)
	for _, host := range hosts {
		group.Go(func() {
			candidate, err := fetchAnswer(ctx, host)
			if err != nil {
				return
			}
			mu.Lock()
			defer mu.Unlock()
			candidates = append(candidates, candidate)
			if straggler == nil && isAcceptable(candidate) {
				straggler = time.AfterFunc(stragglerTimeout+time.Duration(t.GetCongestion().DelayFactor-1)*stragglerTimeoutPerFactor, cancel)
			}
		})
	}
	group.Wait()
	return candidates
}

// splitSamples divides hosts into rounds of growing size. A small fleet is one round.
func splitSamples(hosts []membership.Member) [][]membership.Member {
	var rounds [][]membership.Member
	for size := sampleSize; len(hosts) > 2*size; size *= 4 {
		rounds, hosts = append(rounds, hosts[:size]), hosts[size:]
	}
	return append(rounds, hosts)
}
