package diskleader

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/hoststate"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/diskpeers"
	"evac/internal/disk/diskprotocol"
	"evac/internal/disk/replicastore"
	"evac/internal/network/linksched"
	"evac/internal/network/transport"
)

// A leader keeps its role while it reaches a majority of the voters, although it may reach no host that could save the disk. It then
// lends its controller to a voter that reaches more. See journal/disks/leader-without-spares.md.
const (
	// delegationLease is how long a delegate works, and its leader rests, after the last renewal.
	delegationLease = 5 * time.Second
	// shortageTimeout is how long a disk lacks two staying replicas before its leader compares its reach with that of the voters.
	shortageTimeout = time.Second
	// comparisonInterval is the time between two comparisons.
	comparisonInterval = 2 * time.Second
	// maxProbedHostCount bounds the hosts of one comparison.
	maxProbedHostCount = diskrecord.MaxReplicaCount + relocationSampleSize
)

var (
	// reachMethod returns those of the hosts that answer the called one.
	reachMethod = transport.Method[reachRequest, []ids.HostID]{Name: "disk.v4.reach", Class: linksched.ClassControl}
	// delegateMethod makes a voter run the controller of a disk for delegationLease.
	delegateMethod = transport.Method[ids.VMID, struct{}]{Name: "disk.v4.delegate", Class: linksched.ClassControl}
)

type reachRequest struct {
	Disk  ids.VMID     `cbor:"1,keyasint"`
	Hosts []ids.HostID `cbor:"2,keyasint"`
}

// delegation is the leader's side.
type delegation struct {
	// shortageTime is since when the disk has lacked two staying replicas, or zero.
	shortageTime, comparisonTime time.Time
	// delegate runs the controller until leaseEnd.
	delegate ids.HostID
	leaseEnd time.Time
}

func listReachedHosts(ctx context.Context, node diskpeers.Node, request reachRequest) (reached []ids.HostID) {
	for host := range fetchBacklogs(ctx, node, request.Hosts, diskprotocol.BacklogRequest{Disk: request.Disk}) {
		reached = append(reached, host)
	}
	return reached
}

func (l *Leader) handleReach(ctx context.Context, _ ids.HostID, request reachRequest) ([]ids.HostID, error) {
	if len(request.Hosts) > maxProbedHostCount {
		return nil, fmt.Errorf("host count %d exceeds %d: %w", len(request.Hosts), maxProbedHostCount, replicastore.ErrInvalidArgument)
	}
	return listReachedHosts(ctx, l.config.Node, request), nil
}

func (l *Leader) handleDelegate(_ context.Context, _ ids.HostID, disk ids.VMID) (struct{}, error) {
	if _, _, hasGroup := diskrecord.Type.GetLocal(l.config.Node.Groups, disk); !hasGroup {
		return struct{}{}, fmt.Errorf("group of disk %s: %w", disk, replicastore.ErrNotFound)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if err := l.ctx.Err(); err != nil {
		return struct{}{}, err
	}
	c := l.startControllerLocked(disk)
	c.borrowedUntil.Store(new(time.Now().Add(delegationLease)))
	c.wake.Notify()
	return struct{}{}, nil
}

// selectDelegate returns the voter that reaches a replica of record and the most hosts, if those are more than localCount. A tie keeps current.
func selectDelegate(record diskrecord.Record, localCount int, reached map[ids.HostID][]ids.HostID, current ids.HostID) (best ids.HostID) {
	bestCount := localCount
	for voter, hosts := range reached {
		isBetter := len(hosts) > bestCount || len(hosts) == bestCount && best != 0 && voter == current
		if isBetter && slices.ContainsFunc(hosts, record.HasReplica) {
			best, bestCount = voter, len(hosts)
		}
	}
	return best
}

// delegateIfCut reports whether another voter maintains the disk.
func (c *controller) delegateIfCut(ctx context.Context, record diskrecord.Record, voters []ids.HostID) bool {
	d, isShort := &c.delegation, len(c.observeReplicas(record, nil, nil).listKeptHosts()) < diskrecord.MinCopyCount
	isLeased := time.Now().Before(d.leaseEnd)
	if !hasLasted(&d.shortageTime, isShort, shortageTimeout) || time.Since(d.comparisonTime) < comparisonInterval || !isLeased && !c.placer.searches.TrySpend() {
		return isLeased
	}
	d.comparisonTime = time.Now()
	request := reachRequest{Disk: c.disk, Hosts: c.sampleNeededHosts(record)}
	if localCount := len(listReachedHosts(ctx, c.node, request)); localCount < len(request.Hosts) {
		reached, _ := diskpeers.CollectResults(ctx, voters, func(ctx context.Context, voter ids.HostID) ([]ids.HostID, error) {
			return diskpeers.CallHost(ctx, c.node, reachMethod, voter, request)
		}, func(reached map[ids.HostID][]ids.HostID) bool { return true })
		delete(reached, c.node.Transport.GetHost())
		if delegate := selectDelegate(record, localCount, reached, d.delegate); delegate != 0 {
			if _, err := diskpeers.CallHost(ctx, c.node, delegateMethod, delegate, c.disk); err == nil {
				c.node.Logger.Debug("another voter maintains a disk, because it reaches more hosts", "disk", c.disk, "voter", delegate)
				d.delegate, d.leaseEnd = delegate, time.Now().Add(delegationLease)
			}
		}
	}
	return time.Now().Before(d.leaseEnd)
}

// sampleNeededHosts returns the hosts of the replicas, and some that could get one. Gossip still lists those that only the local host misses.
func (c *controller) sampleNeededHosts(record diskrecord.Record) []ids.HostID {
	var spares []ids.HostID
	for _, member := range hoststate.ListGossipedMembers(c.node.Hosts.Members, hoststate.State.CanHoldReplica) {
		if !record.HasReplica(member.ID) {
			spares = append(spares, member.ID)
		}
	}
	rand.Shuffle(len(spares), func(i, j int) { spares[i], spares[j] = spares[j], spares[i] })
	return append(record.ListHosts(), spares[:min(len(spares), relocationSampleSize)]...)
}
