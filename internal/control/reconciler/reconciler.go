// Package reconciler repairs drift between a VM's record and the world.
//
// The leader of each VM group reconciles that VM, in three independent queues so that slow work
// never delays a failover: ownership (failure detection, placement, telling the owner), members
// (the voters of the VM's three groups) and publication (the catalog's summary). The leader of
// each catalog shard does the same for the shard, and the replicas of an address group suspend and
// resume its route. Every step is a compare-and-swap or is
// idempotent, so two hosts that both believe that they lead do no harm.
//
// Work is triggered by changes to records, liveness and gossip, and every supervisor.SyncInterval. The steps that no failover
// waits for run within the host's retry.WorkLimit.
//
// # Voters
//
//   - A VM's groups have voters on the hosts of its disk replicas, and on further hosts that are spread over zones. No zone
//     gets the majority if another can take the vote, unless it has all three replicas.
//   - A cordoned host gets a vote, and an unfit host gets or keeps one, only if the group would otherwise have fewer than
//     three. So does a leaving host in a new group. A create fails after 8 s if fewer than three of three or more hosts answer.
//   - A new member that has not caught up after 3 s, plus 1 s per MiB of the group's state, is replaced by another host.
//   - Without spare hosts, a group that has lost two of five voters shrinks to three.
//   - While fewer than three voters stay, a group keeps enough leaving ones to have three, latest deadline first, until
//     voteReleaseMargin before their deadlines. It also keeps one revoked voter beside exactly four that stay. Other leaving
//     voters are removed without a successor, and so is a drained host of three once nothing else needs it.
//   - While fewer than three voters stay, a draining host, or one whose deadline is at least 10 s later, takes the vote of a
//     revoked host. It first promises to delay its release, so a released host gets no vote.
//   - A voter that the leader has lost but another voter hears keeps its vote. The leader then only fills vacancies.
//   - A leader that finds no successor for a leaving or failed voter for handoverDelay gives way to a voter that does.
package reconciler

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/cluster/catalog"
	"evac/internal/cluster/liveness"
	"evac/internal/cluster/multiraft"
	"evac/internal/cluster/ownership/addressrecord"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/cluster/placement"
	"evac/internal/control/provision"
	"evac/internal/control/supervisor"
	"evac/internal/network/transport"
)

const (
	// stepTimeout bounds one call of a queue's handler.
	stepTimeout = 5 * time.Second
	// fleetChangeDelay batches the gossip changes of a wave or of a fleet that is starting.
	fleetChangeDelay = 250 * time.Millisecond
)

// Config holds the reconciler's dependencies.
type Config struct {
	Transport   *transport.Transport
	Groups      *multiraft.Node
	Liveness    *liveness.Monitor
	Placer      *placement.Placer
	Catalog     *catalog.Client
	Provisioner *provision.Provisioner
	// ListUnconfirmedVMs returns the VMs with a local guest whose groups do not answer.
	ListUnconfirmedVMs func() []ids.VMID
	Logger             *slog.Logger
}

// vmState is what a host remembers about a VM of whose VM or address group it has a replica.
type vmState struct {
	// watches holds the function that ends the liveness watch of each host.
	watches map[ids.HostID]func()
	// syncedRecord and syncedVoters were last sent to the owner.
	syncedRecord vmrecord.Record
	syncedVoters []ids.HostID
	// published is the encoding of the summary that was last sent to the catalog.
	published   string
	publishTime time.Time
	// publishedRevision is that of the record in published. A follower assumes that its leader is current.
	publishedRevision uint64
	// publishDeadline is when a postponed summary is due, or zero.
	publishDeadline time.Time
	// needsAudit requests a comparison of published with the catalog.
	needsAudit bool
	// timers holds the latest result of scheduleStep for each queue.
	timers     map[*workqueue.Queue[ids.VMID]]*time.Timer
	suspension suspension
	// leaseExpiry is when the last route lease of the deleted VM ends, or zero if that is not known yet.
	leaseExpiry time.Time
}

// Reconciler runs until it is closed.
type Reconciler struct {
	Config
	cancel        context.CancelFunc
	group         sync.WaitGroup
	unsubscribers []func()
	fleetChanged  chan struct{}

	watchQueue, ownershipQueue, suspensionQueue, memberQueue, leaderQueue, publishQueue *workqueue.Queue[ids.VMID]
	shardQueue, cleanupQueue                                                            *workqueue.Queue[catalog.Shard]
	fenceQueue                                                                          *workqueue.Queue[struct{}]
	addressQueue, separationQueue                                                       *workqueue.Queue[ids.VMID]
	rebuildQueue, hostAdditionQueue, hostRemovalQueue                                   *workqueue.Queue[catalog.Shard]
	orphanQueue                                                                         *workqueue.Queue[ids.VMID]
	handoverQueue                                                                       *workqueue.Queue[ids.GroupID]
	orphanSlots                                                                         *semaphore.Weighted
	// mergedFenceDigests is accessed only by the handler of fenceQueue.
	mergedFenceDigests map[uint64]bool

	mu             sync.Mutex
	vms            map[ids.VMID]*vmState
	voterShortages map[ids.GroupID]voterShortage
	// hostStatuses has the liveness of each host at its latest change.
	hostStatuses map[ids.HostID]liveness.Status
	// shardWatches has the watches on the members of each shard that this host leads.
	shardWatches [catalog.ShardCount]map[ids.HostID]func()
	// pendingSince holds when this host first saw each catalog entry that is being created.
	pendingSince [catalog.ShardCount]map[ids.VMID]time.Time
}

// Start reconciles every local group now, and then as things change.
func Start(config Config) *Reconciler {
	ctx, cancel := context.WithCancel(context.Background())
	r := &Reconciler{
		Config: config, cancel: cancel, fleetChanged: make(chan struct{}, 1),
		vms: map[ids.VMID]*vmState{}, voterShortages: map[ids.GroupID]voterShortage{}, hostStatuses: map[ids.HostID]liveness.Status{},
	}
	r.watchQueue = newQueue(r, "watch", r.updateWatches)
	r.ownershipQueue = newQueue(r, "ownership", r.reconcileOwnership)
	r.suspensionQueue = newQueue(r, "suspension", r.reconcileSuspension)
	r.memberQueue = newLimitedQueue(r, "members", r.classifyMemberStep, r.reconcileMembers)
	r.handoverQueue = newLimitedQueue(r, "handover", r.classifyGroup, r.handOverIfShort)
	r.leaderQueue = newQueue(r, "leader", r.moveLeaderOutOfLog)
	r.publishQueue = workqueue.New(r.Logger.With("queue", "publish"), r.publishAndPause)
	r.shardQueue = newQueue(r, "shard", r.reconcileShard)
	r.addressQueue = newQueue(r, "address", r.reconcileAddress)
	r.separationQueue = newQueue(r, "separation", r.reportSeparation)
	r.rebuildQueue = workqueue.New(r.Logger.With("queue", "rebuild"), r.rebuildShard)
	r.hostAdditionQueue = workqueue.New(r.Logger.With("queue", "host addition"), r.addJoinedHosts)
	r.hostRemovalQueue = workqueue.New(r.Logger.With("queue", "host removal"), r.removeFailedHosts)
	r.orphanQueue, r.orphanSlots = workqueue.New(r.Logger.With("queue", "orphans"), r.resolveOrphan), semaphore.NewWeighted(maxOrphanResolutionCount)
	r.cleanupQueue = newQueue(r, "cleanup", r.removeAbandonedEntries)
	r.fenceQueue = newQueue(r, "fences", r.exchangeFences)
	for _, kind := range []ids.GroupKind{ids.KindVM, ids.KindDisk, ids.KindAddress, ids.KindCatalog} {
		r.unsubscribers = append(r.unsubscribers, r.Groups.OnChange(kind, r.enqueueGroup))
	}
	r.unsubscribers = append(r.unsubscribers, r.Liveness.Subscribe(r.enqueueHost))
	r.Catalog.OnSettingsChange(r.NoteFleetChange)
	republishMethod.Handle(r.Transport, r.handleRepublish)
	spareMethod.Handle(r.Transport, r.handleSpareQuery)
	separationMethod.Handle(r.Transport, r.handleSeparation)
	r.group.Go(func() { r.runTimers(ctx) })
	return r
}

func newQueue[Key comparable](r *Reconciler, name string, handle func(context.Context, Key) error) *workqueue.Queue[Key] {
	return workqueue.New(r.Logger.With("queue", name), func(ctx context.Context, key Key) error { return runStep(ctx, key, handle) })
}

func runStep[Key any](ctx context.Context, key Key, handle func(context.Context, Key) error) error {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	return handle(ctx, key)
}

// Close waits for the running steps.
func (r *Reconciler) Close() {
	for _, unsubscribe := range r.unsubscribers {
		unsubscribe()
	}
	r.cancel()
	r.group.Wait()
	for _, queue := range []interface{ Close() }{r.watchQueue, r.ownershipQueue, r.suspensionQueue, r.memberQueue, r.leaderQueue, r.publishQueue, r.shardQueue, r.cleanupQueue, r.addressQueue, r.rebuildQueue, r.hostAdditionQueue, r.hostRemovalQueue, r.fenceQueue, r.separationQueue, r.orphanQueue, r.handoverQueue} {
		queue.Close()
	}
}

// NoteFleetChange tells the reconciler that gossip has news. It does not block.
func (r *Reconciler) NoteFleetChange() { workqueue.Notify(r.fleetChanged) }

func (r *Reconciler) runTimers(ctx context.Context) {
	resync := time.NewTicker(supervisor.SyncInterval)
	defer resync.Stop()
	for hasOnlyGossip := false; ; {
		r.fenceQueue.Add(struct{}{})
		for _, info := range r.Groups.ListLocalGroups() {
			if isSwept(info, hasOnlyGossip) {
				r.enqueueGroup(info.Group)
			}
		}
		hasOnlyGossip = false
		select {
		case <-resync.C:
			r.requestAudits()
			r.resolveOrphans(ctx)
			r.removeDestroyedVMs(ctx)
		case <-r.Groups.GetFenceSignal():
			_ = workqueue.Sleep(ctx, fleetChangeDelay)
			r.requestAudits() // A recovered catalog may not know the VMs of a host that was cut off.
		case <-r.fleetChanged:
			hasOnlyGossip = true
			_ = workqueue.Sleep(ctx, fleetChangeDelay*time.Duration(r.Groups.GetWorkLimit().GetOverloadFactor()))
		case <-ctx.Done():
			return
		}
	}
}

// isSwept reports whether a pass over the local groups enqueues the group of info. Of a VM's steps, only those of its leader depend on gossip.
func isSwept(info multiraft.GroupInfo, hasOnlyGossip bool) bool {
	if hasOnlyGossip {
		return info.Group.Kind == ids.KindCatalog || info.Group.Kind == ids.KindVM && info.IsLeader
	}
	return info.Group.Kind != ids.KindDisk
}

// requestAudits makes the next step of each VM compare its record with the owner and the catalog.
func (r *Reconciler) requestAudits() {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, state := range r.vms {
		state.syncedVoters, state.needsAudit = nil, true
	}
}

func (r *Reconciler) enqueueGroup(group ids.GroupID) {
	if group.Kind == ids.KindCatalog {
		r.shardQueue.Add(catalog.Shard(group.Key))
		r.cleanupQueue.Add(catalog.Shard(group.Key))
		r.rebuildQueue.Add(catalog.Shard(group.Key))
		r.hostAdditionQueue.Add(catalog.Shard(group.Key))
		r.hostRemovalQueue.Add(catalog.Shard(group.Key))
		return
	}
	r.watchQueue.Add(ids.VMID(group.Key))
}

// enqueueHost reconciles what depends on a host whose liveness has changed.
func (r *Reconciler) enqueueHost(host ids.HostID) {
	r.mu.Lock()
	defer r.mu.Unlock()
	status, previous := r.Liveness.GetStatus(host), r.hostStatuses[host]
	if r.hostStatuses[host] = status; hasOnlySlownessChanged(previous, status) {
		return
	}
	for vm, state := range r.vms {
		if state.watches[host] != nil {
			r.watchQueue.Add(vm)
		}
	}
	for shard, watches := range r.shardWatches {
		if watches[host] != nil {
			r.shardQueue.Add(catalog.Shard(shard))
		}
	}
}

// hasOnlySlownessChanged reports whether a host that answers has changed in nothing on which a step depends.
func hasOnlySlownessChanged(previous, current liveness.Status) bool {
	previous.Silence, previous.EffectiveSilence = current.Silence, current.EffectiveSilence
	return previous != current && previous.OmitSlowness() == current.OmitSlowness() && !current.Suspect
}

// updateWatches keeps every voter watching the hosts that it may be asked about, and passes the VM
// on to the other queues if this host leads its group.
func (r *Reconciler) updateWatches(_ context.Context, vm ids.VMID) error {
	record, info, exists := vmrecord.Type.GetLocal(r.Groups, vm)
	address, _, hasAddress := addressrecord.Type.GetLocal(r.Groups, vm)
	hosts := []ids.HostID{record.Owner.Host, record.PageSource.Host, address.Owner}
	if record.IsSuspended() {
		for _, listed := range record.SavedState.ListCopies() {
			hosts = append(hosts, listed.Copy.Holder)
		}
	}
	if info.IsLeader {
		hosts = slices.Concat(hosts, info.Voters, info.OutgoingVoters, info.Learners)
	}
	r.mu.Lock()
	state := r.vms[vm]
	if state == nil {
		state = &vmState{}
		r.vms[vm] = state
	}
	if !exists && !hasAddress {
		delete(r.vms, vm)
	}
	state.suspension.observeAddress(address, time.Now())
	if !info.IsLeader {
		state.syncedVoters, state.published = nil, ""
		state.publishedRevision, state.publishDeadline = record.Revision, time.Time{}
	}
	state.watches = r.replaceWatches(state.watches, hosts)
	r.mu.Unlock()
	if r.isSeparated(vm) {
		r.separationQueue.Add(vm)
	}
	if address.Suspended || r.Liveness.GetStatus(address.Owner).Suspect {
		r.suspensionQueue.Add(vm)
	}
	if info.IsLeader {
		r.ownershipQueue.Add(vm)
		r.memberQueue.Add(vm)
		r.leaderQueue.Add(vm)
		r.publishQueue.Add(vm)
		if hasAddress && isAddressOutdated(address, record) {
			r.addressQueue.Add(vm)
		}
	}
	return nil
}

// replaceWatches keeps the watches of hosts that stay, so that their silence keeps counting.
func (r *Reconciler) replaceWatches(watches map[ids.HostID]func(), hosts []ids.HostID) map[ids.HostID]func() {
	if watches == nil {
		watches = map[ids.HostID]func(){}
	}
	for _, host := range hosts {
		if host != 0 && watches[host] == nil {
			watches[host] = r.Liveness.Watch(host)
		}
	}
	for host, release := range watches {
		if !slices.Contains(hosts, host) {
			release()
			delete(watches, host)
		}
	}
	return watches
}

// scheduleStep adds vm to queue after delay, instead of any time that was scheduled before.
func (r *Reconciler) scheduleStep(queue *workqueue.Queue[ids.VMID], vm ids.VMID, delay time.Duration) {
	r.withState(vm, func(state *vmState) {
		if state.timers == nil {
			state.timers = map[*workqueue.Queue[ids.VMID]]*time.Timer{}
		} else if timer := state.timers[queue]; timer != nil {
			timer.Stop()
		}
		state.timers[queue] = time.AfterFunc(delay, func() { queue.Add(vm) })
	})
}

// withState calls access under the mutex, unless the VM's replica has been removed.
func (r *Reconciler) withState(vm ids.VMID, access func(*vmState)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if state, ok := r.vms[vm]; ok {
		access(state)
	}
}
