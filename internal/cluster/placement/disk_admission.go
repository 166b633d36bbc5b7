package placement

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/hoststate"
	"evac/internal/cluster/membership"
	"evac/internal/cluster/placement/diskrisk"
	"evac/internal/network/linksched"
	"evac/internal/network/transport"
)

// The lowest agent that answers and knows the fleet admits all disks, and thus orders concurrent admissions. An assessment covers every disk of the
// fleet, so that agent assesses the requests that have arrived meanwhile together, and reuses its listing of the catalog.
// Only a request that was assessed alone, with a listing that began after its arrival, is refused.

const (
	// diskListTimeout bounds a listing of the catalog.
	diskListTimeout = 3 * time.Second
	// admissionTimeout covers the listings of the previous batch and of the request's own.
	admissionTimeout = 2*diskListTimeout + requestTimeout
	// listingLifetimePerDisk scales the reuse of a listing with its cost: 3 ms for 10 disks, 1.8 s for 6,000. In that time the agent
	// misses only the disks that it has not admitted itself.
	listingLifetimePerDisk = 300 * time.Microsecond
	maxListingLifetime     = 2 * time.Second
)

var (
	admitMethod    = transport.Method[admissionRequest, DiskRisk]{Name: "placement.admit_disk", Class: linksched.ClassControl}
	withdrawMethod = transport.Method[ids.VMID, struct{}]{Name: "placement.withdraw_disk", Class: linksched.ClassControl}
)

type admissionRequest struct {
	Disk diskrisk.Disk `cbor:"1,keyasint"`
	// SharedDisks have data, and no replica outside the hosts of Disk.
	SharedDisks []diskrisk.Disk `cbor:"2,keyasint,omitempty"`
	// AgentCount and RunningHosts are what the caller's gossip shows: the number of running agents, and the hosts of Disk among them.
	AgentCount   int          `cbor:"3,keyasint,omitempty"`
	RunningHosts []ids.HostID `cbor:"4,keyasint,omitempty"`
}

// validateView returns an error if agents lacks much of the caller's view, as just after a start. An assessment takes an
// unknown host for one that has ended, and would then find no risk.
func (r admissionRequest) validateView(agents []ids.HostID) error {
	if 2*len(agents) < r.AgentCount || slices.ContainsFunc(r.RunningHosts, func(host ids.HostID) bool { return !slices.Contains(agents, host) }) {
		return fmt.Errorf("the agent knows %d running agents, expected about %d that include %v", len(agents), r.AgentCount, r.RunningHosts)
	}
	return nil
}

// DiskRisk has the first invariant of package diskrisk that a disk violates. Its zero value has none.
type DiskRisk struct {
	FirstCopy  diskrisk.Assessment      `cbor:"1,keyasint,omitzero"`
	SecondCopy diskrisk.Assessment      `cbor:"2,keyasint,omitzero"`
	Space      diskrisk.SpaceAssessment `cbor:"3,keyasint,omitzero"`
}

// AdmitDisk assesses disk together with the recorded ones and with those that are being admitted. Concurrent admissions count it from now on,
// so the caller must call WithdrawDisk if it does not go on to use the disk.
func (p *Placer) AdmitDisk(ctx context.Context, disk diskrisk.Disk) (risk DiskRisk, err error) {
	fleet, agents := BuildFleet(p.Members), listRunningAgents(p.Members)
	request := admissionRequest{Disk: disk, AgentCount: len(agents)}
	request.RunningHosts = slices.DeleteFunc(slices.Clone(disk.Hosts), func(host ids.HostID) bool { return !slices.Contains(agents, host) })
	if fleet.GetNotice(disk.Hosts) > 0 {
		shared, err := p.announceDisk(ctx, SharedDisk{Disk: disk})
		if err != nil {
			return risk, fmt.Errorf("list the other disks on hosts %v: %w", disk.Hosts, err)
		}
		request.SharedDisks = SelectDisks(shared, false)
	} else if !fleet.ExpectsNotices() {
		return risk, nil
	}
	risk, err = callLowestHost(ctx, agents, func(host ids.HostID) (DiskRisk, error) { return p.requestAdmission(ctx, host, request) })
	if err != nil {
		return risk, fmt.Errorf("assess the disk together with all others: %w", err)
	}
	return risk, nil
}

// requestAdmission waits for the catalog's timeouts only if host answers another request meanwhile.
func (p *Placer) requestAdmission(ctx context.Context, host ids.HostID, request admissionRequest) (DiskRisk, error) {
	ctx, cancel := context.WithTimeout(ctx, admissionTimeout)
	defer cancel()
	defer time.AfterFunc(requestTimeout/2, func() {
		probeCtx, cancelProbe := context.WithTimeout(ctx, requestTimeout)
		defer cancelProbe()
		if _, err := loadMethod.Call(probeCtx, p.Transport, host, struct{}{}); err != nil {
			cancel()
		}
	}).Stop()
	return admitMethod.Call(ctx, p.Transport, host, request)
}

// WithdrawDisk undoes AdmitDisk. An announcement that it misses expires.
func (p *Placer) WithdrawDisk(ctx context.Context, disk ids.VMID, hosts []ids.HostID) {
	if _, _ = p.announceDisk(ctx, SharedDisk{Disk: diskrisk.Disk{ID: disk, Hosts: hosts}}); BuildFleet(p.Members).ExpectsNotices() {
		_, _ = callLowestHost(ctx, listRunningAgents(p.Members), func(host ids.HostID) (struct{}, error) {
			ctx, cancel := context.WithTimeout(ctx, requestTimeout)
			defer cancel()
			return withdrawMethod.Call(ctx, p.Transport, host, disk)
		})
	}
}

func listRunningAgents(members membership.Directory) (hosts []ids.HostID) {
	for _, member := range hoststate.ListGossipedMembers(members, hoststate.State.IsRunningAgent) {
		hosts = append(hosts, member.ID)
	}
	return hosts
}

// callLowestHost returns the first result of call, in ascending order of hosts.
func callLowestHost[Result any](ctx context.Context, hosts []ids.HostID, call func(ids.HostID) (Result, error)) (result Result, err error) {
	for _, host := range slices.Sorted(slices.Values(hosts)) {
		result, callErr := call(host)
		if callErr == nil {
			return result, nil
		} else if err = errors.Join(err, callErr); ctx.Err() != nil {
			break
		}
	}
	return result, err
}

// queuedAdmission is a request whose caller waits until ctx ends. result has capacity for its one value.
type queuedAdmission struct {
	admissionRequest
	ctx    context.Context
	result chan DiskRisk
}

type admittedDisk struct {
	diskrisk.Disk
	expiry time.Time
}

type diskAdmitter struct {
	members      membership.Directory
	listRecorded func(context.Context) RecordedDisks

	mu    sync.Mutex
	queue []queuedAdmission
	// admitted has the disks that recorded may lack.
	admitted map[ids.VMID]admittedDisk

	// batchSlot is held during a batch, and while recorded and recordedExpiry are used.
	batchSlot      chan struct{}
	recorded       RecordedDisks
	recordedExpiry time.Time
}

// ServeAdmissions answers AdmitDisk and WithdrawDisk of all placers. listRecorded returns what it has read when its context ends.
func ServeAdmissions(t *transport.Transport, members membership.Directory, listRecorded func(context.Context) RecordedDisks) {
	a := newDiskAdmitter(members, listRecorded)
	admitMethod.Handle(t, func(ctx context.Context, _ ids.HostID, request admissionRequest) (DiskRisk, error) {
		return a.admitDisk(ctx, request)
	})
	withdrawMethod.Handle(t, func(_ context.Context, _ ids.HostID, disk ids.VMID) (struct{}, error) {
		a.withdrawDisk(disk)
		return struct{}{}, nil
	})
}

func newDiskAdmitter(members membership.Directory, listRecorded func(context.Context) RecordedDisks) *diskAdmitter {
	return &diskAdmitter{members: members, listRecorded: listRecorded, admitted: map[ids.VMID]admittedDisk{}, batchSlot: make(chan struct{}, 1)}
}

func (a *diskAdmitter) withdrawDisk(disk ids.VMID) {
	a.mu.Lock()
	defer a.mu.Unlock()
	delete(a.admitted, disk)
}

func (a *diskAdmitter) admitDisk(ctx context.Context, request admissionRequest) (DiskRisk, error) {
	if err := request.validateView(listRunningAgents(a.members)); err != nil {
		return DiskRisk{}, err
	}
	result := make(chan DiskRisk, 1)
	a.mu.Lock()
	a.queue = append(a.queue, queuedAdmission{request, ctx, result})
	a.mu.Unlock()
	select {
	case risk := <-result:
		return risk, nil
	case <-ctx.Done():
		return DiskRisk{}, ctx.Err()
	case a.batchSlot <- struct{}{}:
	}
	if len(result) == 0 {
		a.runBatch(context.WithoutCancel(ctx))
	}
	if <-a.batchSlot; len(result) == 0 { // The batch has skipped the request.
		return DiskRisk{}, ctx.Err()
	}
	return <-result, nil
}

// runBatch answers every queued request whose caller still waits.
func (a *diskAdmitter) runBatch(ctx context.Context) {
	a.mu.Lock()
	batch := a.queue
	a.queue = nil
	a.mu.Unlock()
	if time.Now().Before(a.recordedExpiry) && a.admitBatch(batch) == (DiskRisk{}) {
		return
	}
	a.refreshListing(ctx)
	if len(batch) > 1 && a.admitBatch(batch) == (DiskRisk{}) {
		return
	}
	for index, queued := range batch {
		if risk := a.admitBatch(batch[index : index+1]); risk != (DiskRisk{}) {
			queued.result <- risk
		}
	}
}

// refreshListing forgets only the admissions that have expired before the listing, so that every disk is in one of the two.
func (a *diskAdmitter) refreshListing(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, diskListTimeout)
	defer cancel()
	startTime := time.Now()
	a.recorded = a.listRecorded(ctx)
	a.recordedExpiry = time.Now().Add(min(listingLifetimePerDisk*time.Duration(len(a.recorded.Replicas)), maxListingLifetime))
	a.mu.Lock()
	defer a.mu.Unlock()
	maps.DeleteFunc(a.admitted, func(_ ids.VMID, disk admittedDisk) bool { return startTime.After(disk.expiry) })
}

// admitBatch either admits and answers all of batch, or returns a violation and answers none.
func (a *diskAdmitter) admitBatch(batch []queuedAdmission) DiskRisk {
	batch = slices.DeleteFunc(slices.Clone(batch), func(queued queuedAdmission) bool { return queued.ctx.Err() != nil })
	if len(batch) == 0 {
		return DiskRisk{}
	}
	requests, isRequested := make([]admissionRequest, len(batch)), map[ids.VMID]bool{}
	for index, queued := range batch {
		requests[index], isRequested[queued.Disk.ID] = queued.admissionRequest, true
	}
	a.mu.Lock()
	concurrent := make([]diskrisk.Disk, 0, len(a.admitted))
	for id, disk := range a.admitted {
		if !isRequested[id] {
			concurrent = append(concurrent, disk.Disk)
		}
	}
	a.mu.Unlock()
	if risk := assessAdmissions(BuildFleet(a.members), requests, concurrent, a.recorded); risk != (DiskRisk{}) {
		return risk
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, queued := range batch {
		a.admitted[queued.Disk.ID] = admittedDisk{queued.Disk, time.Now().Add(announcementLifetime)}
		queued.result <- DiskRisk{}
	}
	return DiskRisk{}
}

// assessAdmissions returns the first violation that the disks of requests add to the others.
func assessAdmissions(emptyFleet diskrisk.Fleet, requests []admissionRequest, concurrent []diskrisk.Disk, recorded RecordedDisks) DiskRisk {
	var disks []diskrisk.Disk
	for _, request := range requests {
		disks = append(disks, request.Disk)
	}
	replicas := mergeDisks(disks, concurrent, recorded.Replicas)
	fleet := emptyFleet.AddReplicas(replicas)
	for _, request := range requests {
		if assessment := fleet.AssessDisk(request.Disk, request.SharedDisks); assessment.IsAtRisk() {
			return DiskRisk{FirstCopy: assessment}
		}
	}
	for _, assessment := range fleet.FindDisksShortOfSpace(disks) {
		return DiskRisk{Space: assessment}
	}
	return DiskRisk{SecondCopy: fleet.AssessSecondCopies(mergeDisks(disks), mergeDisks(concurrent, recorded.Used), func() diskrisk.Fleet {
		return emptyFleet.AddReplicas(diskrisk.ExcludeDisks(replicas, disks))
	})}
}

// mergeDisks gives each disk its largest size, and its hosts in the last list that has it.
func mergeDisks(lists ...[]diskrisk.Disk) []diskrisk.Disk {
	disks := slices.Concat(lists...)
	merged, indexes := disks[:0], make(map[ids.VMID]int, len(disks))
	for _, disk := range disks {
		index, isListed := indexes[disk.ID]
		if !isListed {
			indexes[disk.ID], merged = len(merged), append(merged, disk)
		} else if merged[index].Bytes = max(merged[index].Bytes, disk.Bytes); len(disk.Hosts) > 0 {
			merged[index].Hosts = disk.Hosts
		}
	}
	return merged
}
