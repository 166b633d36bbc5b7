package blockstore

import (
	"context"
	"errors"
	"slices"
	"time"

	"evac/internal/base/bufferpool"
	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/replicastore"
)

// The timeouts of a round are counted in ticks, so that a freeze of the local process does not
// expire them. They start when a complete replica has acknowledged the batch, or when a replica is
// added later than that.
const (
	roundTickInterval = 50 * time.Millisecond
	// failingTickLimit applies to a replica whose last request returned an error.
	failingTickLimit = int(time.Second / roundTickInterval)
	// silentTickLimit applies to a replica whose host answers heartbeats, as on a slow link.
	silentTickLimit = int(10 * time.Second / roundTickInterval)
	// confirmationTimeout bounds the last request to a suspect host that has a disk's second copy.
	confirmationTimeout = 500 * time.Millisecond
	// refreshTickCount is the period of record reads while a round is blocked.
	refreshTickCount = int(500 * time.Millisecond / roundTickInterval)
	// maxUnchangedReadCount of those reads show that the leader finds no host for another replica.
	maxUnchangedReadCount = 4
)

// replicaKey distinguishes a replica from a later one on the same host.
type replicaKey struct {
	host        ids.HostID
	joinVersion uint64
}

// delivery is the state of a batch with respect to one replica.
type delivery struct {
	isInFlight, isAcknowledged bool
	// version is that of the last request, and err is its result.
	version diskrecord.Version
	err     error
	// retryTick is the tick from which the request is repeated under the same version.
	retryTick int
	// firstLagTick is the round's lagTickCount when the replica joined the round.
	firstLagTick int
	// latency is the time from the start of the round until the replica's acknowledgement.
	latency time.Duration
}

func (d *delivery) isReplicaUnusable() bool {
	return errors.Is(d.err, replicastore.ErrNotFound) || errors.Is(d.err, replicastore.ErrDiverged)
}

type deliveryResult struct {
	round   *round
	replica replicaKey
	err     error
}

// round delivers one batch to every recorded replica. It never abandons the batch, so the
// batches of a device form one chain.
type round struct {
	*pipeline
	// ctx ends with the round.
	ctx    context.Context
	cancel context.CancelFunc
	// request is the header of payload, which ends with the encodedBlocks of the batch.
	request       writeRequest
	payload       *bufferpool.Buffer
	encodedBlocks []byte
	// blockCount counts the blocks and the discards of the batch.
	blockCount int
	// changeCount counts the blocks that the batch writes or discards.
	changeCount int64
	// waiters are closed when the round is acknowledged.
	waiters    []chan struct{}
	startTime  time.Time
	deliveries map[replicaKey]*delivery
	// tick counts all ticks, and lagTickCount those at which a complete replica had the batch.
	tick, lagTickCount int
	hasAcknowledgement bool
	// fastestWait is how long the fastest replicas of this round and of recent ones have taken.
	fastestWait time.Duration
	// removalTick is zero until mustDelayRemoval sets it.
	removalTick int
}

func (r *round) getDelivery(replica diskrecord.Replica) *delivery {
	key := replicaKey{replica.Host, replica.JoinVersion}
	if r.deliveries[key] == nil {
		r.deliveries[key] = &delivery{firstLagTick: r.lagTickCount}
	}
	return r.deliveries[key]
}

// invalidateLaterDeliveries precedes a repeated request. The replica may have been rolled back since it
// confirmed later batches, and counts as verified once it accepts this one.
func (r *round) invalidateLaterDeliveries(replica diskrecord.Replica) {
	for _, later := range r.rounds[slices.Index(r.rounds, r)+1:] {
		if state := later.getDelivery(replica); state.isAcknowledged {
			state.isAcknowledged, state.retryTick = false, 0
		}
	}
}

// sendRequests starts the requests that are due, and reports whether all replicas have the batch.
func (r *round) sendRequests(record diskrecord.Record) bool {
	d, isDelivered := r.device, true
	for _, replica := range record.Replicas {
		state := r.getDelivery(replica)
		// Confirmations count only under one version, because a replica may have been rolled back and verified between two.
		if state.isAcknowledged && state.version != record.GetVersion() && !r.request.Batch.IsProbe() {
			state.isAcknowledged, state.firstLagTick = false, r.lagTickCount
		}
		isDelivered = isDelivered && state.isAcknowledged
		if state.isAcknowledged || state.isInFlight || state.version == record.GetVersion() && r.tick < state.retryTick {
			continue
		}
		if state.version != (diskrecord.Version{}) && !r.request.Batch.IsProbe() {
			r.invalidateLaterDeliveries(replica)
		}
		state.isInFlight, state.version = true, record.GetVersion()
		key := replicaKey{replica.Host, replica.JoinVersion}
		writeMethod.StartCall(r.ctx, d.store.config.Transport, key.host, r.encodeRequest(record), func(_ []byte, err error) {
			r.reportResult(deliveryResult{r, key, err})
		})
	}
	return isDelivered
}

// reportResult runs on any goroutine and never blocks. Only results for removed rounds or replicas can fill the channel.
func (r *round) reportResult(result deliveryResult) {
	select {
	case r.results <- result:
	default:
		go func() {
			select {
			case r.results <- result:
			case <-r.ctx.Done():
			}
		}()
	}
}

// describeRequest returns the header of a request that is sent now.
func (r *round) describeRequest(record diskrecord.Record) writeRequest {
	request := r.request
	if request.Version != record.GetVersion() {
		request.Version, request.RebuildingHosts = record.GetVersion(), subtractHosts(record.ListHosts(), record.ListCompleteHosts()...)
	}
	if batch := &request.Batch; batch.IsProbe() {
		batch.Previous, batch.Acknowledged, batch.IsPipelined = r.acknowledged, r.acknowledged, r.acknowledged != r.sent
	} else if !batch.IsMerged {
		batch.Acknowledged, batch.IsPipelined = r.acknowledged, r.acknowledged != batch.Previous
	}
	return request
}

// encodeRequest returns one payload for all replicas, until its header is outdated.
func (r *round) encodeRequest(record diskrecord.Record) *bufferpool.Buffer {
	request := r.describeRequest(record)
	if request.Version != r.request.Version || request.Batch.Acknowledged != r.request.Batch.Acknowledged ||
		request.Batch.IsPipelined != r.request.Batch.IsPipelined {
		header := replicastore.AppendHeader(nil, request)
		defer r.payload.Release()
		r.request, r.payload = request, bufferpool.Acquire(len(header)+len(r.encodedBlocks))
		r.encodedBlocks = append(append(r.payload.Bytes[:0], header...), r.encodedBlocks...)[len(header):]
	}
	return r.payload
}

func (r *round) countTick(record diskrecord.Record) {
	r.tick++
	if r.hasCompleteCopy(record) {
		r.lagTickCount++
	}
}

func (r *round) recordResult(replica replicaKey, err error) error {
	state := r.deliveries[replica]
	state.isInFlight, state.isAcknowledged, state.err = false, err == nil, err
	state.retryTick = r.tick + 2
	switch {
	case err == nil:
		r.recordConfirmation(state)
		if !r.request.Batch.IsProbe() {
			r.restartTimeouts(replica)
		}
	case errors.Is(err, ErrStaleEpoch):
		return err
	case errors.Is(err, replicastore.ErrStaleSetVersion):
		record, _ := r.device.getState()
		r.needsRefresh = r.needsRefresh || record.GetVersion() == state.version
		state.err = nil // The replica is healthy.
	case errors.Is(err, replicastore.ErrOutOfOrder):
		state.err = nil // An earlier round has the cause.
	}
	return nil
}

// hasCompleteCopy reports whether a complete replica has the batch and its host still answers. A
// host that acknowledged long ago may be gone, and the replicas that lag are then the last copies.
func (r *round) hasCompleteCopy(record diskrecord.Record) bool {
	for _, replica := range record.Replicas {
		if replica.Complete && r.getDelivery(replica).isAcknowledged && !r.device.store.isSuspect(replica.Host) {
			return true
		}
	}
	return false
}

// isBlocked reports whether the round waits for anything other than healthy replicas.
func (r *round) isBlocked(record diskrecord.Record) bool {
	isAnyPending := false
	for _, replica := range record.Replicas {
		if state := r.getDelivery(replica); !state.isAcknowledged {
			if state.err != nil || r.device.store.isSuspect(replica.Host) {
				return true
			}
			isAnyPending = true
		}
	}
	return !isAnyPending
}

// mustAwaitStableReplicas reports whether a write waits for the leader to add replicas on stable hosts. If that finds none, any
// two live replicas suffice, unless all have deadlines. So does the only one of a disk that has never had a second.
func (r *round) mustAwaitStableReplicas(record diskrecord.Record) bool {
	s := r.device.store
	if r.blockCount == 0 || s.hasRedundancy(record, record.ListHosts()) {
		return false
	}
	liveHosts, requiredCount := filterHosts(record.ListHosts(), s.isAlive), diskrecord.MinCopyCount
	if len(record.Replicas)+len(record.FormerHosts) == 1 && !record.HasRemovalSince(diskrecord.Version{}) {
		requiredCount = 1
	}
	return r.readVersion != record.GetVersion() || r.unchangedReadCount < maxUnchangedReadCount ||
		len(liveHosts) < requiredCount || !slices.ContainsFunc(liveHosts, s.hasNoDeadline)
}

// countUnchangedRead follows a successful read of record.
func (r *round) countUnchangedRead(record diskrecord.Record) {
	if r.readVersion != record.GetVersion() {
		r.readVersion, r.unchangedReadCount = record.GetVersion(), 0
	}
	if r.tick%refreshTickCount == 0 && r.mustAwaitStableReplicas(record) {
		r.unchangedReadCount++
	}
}

// listFailedHosts returns the replicas that the round should no longer wait for.
func (r *round) listFailedHosts(record diskrecord.Record) []ids.HostID {
	var hosts []ids.HostID
	for _, replica := range record.Replicas {
		state := r.getDelivery(replica)
		if state.isAcknowledged {
			continue
		}
		// Suspicion lasts until the next heartbeat after a partition, so the request itself must have failed or be overdue.
		isUnreachable := (state.err != nil || r.tick > 0) && r.device.store.config.Liveness.IsSilent(replica.Host)
		if state.isReplicaUnusable() || r.isFailing(state) && r.isLate(state, failingTickLimit) ||
			r.isLate(state, silentTickLimit-r.surveyTickCounts[replica.Host]) || isUnreachable {
			hosts = append(hosts, replica.Host)
		}
	}
	return hosts
}

// mustDelayRemoval gives heartbeats time to arrive before a removal that leaves no complete replica
// on a stable host. The owner may itself have been cut off until the record could be read.
func (r *round) mustDelayRemoval(record diskrecord.Record, failedHosts []ids.HostID) bool {
	if len(filterHosts(subtractHosts(record.ListCompleteHosts(), failedHosts...), r.device.store.isStable)) > 0 {
		return false
	}
	if r.removalTick == 0 {
		r.removalTick = r.tick + failingTickLimit
	}
	return r.tick < r.removalTick
}

// spareLastingReplicas keeps the failed hosts without a deadline until another such host has joined. They may only be
// paused, and a write that bypasses them would exist only on hosts that are about to end.
func (r *round) spareLastingReplicas(record diskrecord.Record, failedHosts []ids.HostID) []ids.HostID {
	s := r.device.store
	if slices.ContainsFunc(subtractHosts(record.ListHosts(), failedHosts...), s.hasNoDeadline) {
		return failedHosts
	}
	return filterHosts(failedHosts, func(host ids.HostID) bool {
		replica, _ := record.GetReplica(host)
		return !s.hasNoDeadline(host) || r.getDelivery(replica).isReplicaUnusable()
	})
}

// spareSecondCopy returns the failed hosts that may be removed now. A disk with one complete replica
// does not survive a crash, so a removal that leaves it there needs more than lateness: a replica
// that is gone or has diverged, or a suspect host that also ignores a fresh request. One that is only
// slow is kept until two others have the batch, because the write could not end sooner without it.
func (r *round) spareSecondCopy(record diskrecord.Record, failedHosts []ids.HostID) []ids.HostID {
	s := r.device.store
	if len(subtractHosts(record.ListCompleteHosts(), failedHosts...)) >= minStableReplicaCount {
		return failedHosts
	}
	isReplaced := r.countStableAcknowledgements(record) >= minStableReplicaCount
	var confirmed, suspectHosts, slowHosts []ids.HostID
	for _, host := range failedHosts {
		replica, _ := record.GetReplica(host)
		state := r.getDelivery(replica)
		isSilent, isSuspect := r.isLate(state, silentTickLimit), s.isSuspect(host)
		switch {
		case !replica.Complete, state.isReplicaUnusable(), isSilent && (isSuspect || isReplaced):
			confirmed = append(confirmed, host)
		case isSuspect:
			confirmed, suspectHosts = append(confirmed, host), append(suspectHosts, host)
		case isSilent:
			slowHosts = append(slowHosts, host)
		}
	}
	confirmed = subtractHosts(confirmed, s.listResponsiveHosts(r.ctx, suspectHosts)...)
	// Of two slow replicas one goes, which makes room for a replacement.
	if len(slowHosts) > 0 && len(subtractHosts(record.ListCompleteHosts(), confirmed...)) > minStableReplicaCount {
		confirmed = append(confirmed, slowHosts[0])
	}
	// The last complete replica may have crashed since it confirmed the batch.
	completeHosts := record.ListCompleteHosts()
	if remaining := subtractHosts(completeHosts, confirmed...); len(remaining) == 1 && len(completeHosts) > 1 && len(s.listResponsiveHosts(r.ctx, remaining)) == 0 {
		return nil
	}
	return confirmed
}

func (r *round) countStableAcknowledgements(record diskrecord.Record) int {
	return len(filterHosts(record.ListHosts(), func(host ids.HostID) bool {
		replica, _ := record.GetReplica(host)
		return r.device.store.isStable(host) && r.getDelivery(replica).isAcknowledged
	}))
}

// updateRecord reads the record if it may be outdated, and commits the removal of failed
// replicas. The read must succeed first: an owner that can send but not receive removes nothing.
func (r *round) updateRecord() error {
	d := r.device
	record, _ := d.getState()
	if !r.needsRefresh && (!r.hasCompleteCopy(record) || len(r.listFailedHosts(record)) == 0) {
		return nil
	}
	r.needsRefresh = false
	if isCurrent, err := d.refreshRecord(); !isCurrent {
		if r.blockCount > 0 && d.mustAttemptStaleWrite(err) {
			for _, state := range r.deliveries {
				if state.isAcknowledged { // The replica may have been fenced since.
					state.isAcknowledged, state.retryTick = false, r.tick+1
				}
			}
			return nil
		}
		return err
	}
	for len(r.results) > 0 {
		if err := r.handleResult(<-r.results); err != nil {
			return err
		}
	}
	record, acknowledged := d.getState()
	r.countUnchangedRead(record)
	if r.hasLaterHead(record) || r.isHeadRejected(record) {
		return errHeadRejected
	}
	failedHosts := r.listFailedHosts(record)
	if !r.hasCompleteCopy(record) {
		if len(subtractHosts(record.ListCompleteHosts(), failedHosts...)) == 0 {
			if record.Lost {
				return d.describeLoss(record)
			}
			r.verifyTailHolders(record)
		}
		return nil
	}
	if failedHosts = r.spareLastingReplicas(record, r.spareSecondCopy(record, failedHosts)); len(failedHosts) == 0 || r.mustDelayRemoval(record, failedHosts) {
		return nil
	}
	d.adoptRecord(d.store.removeFailedReplicas(d.ctx, d.disk, record, acknowledged, failedHosts, r.listDiscardableHosts(record, failedHosts)))
	return nil
}

// listDiscardableHosts returns the failed hosts whose removal need not leave two copies. A replica that rejects a batch only because
// it has batches which a takeover discarded lacks no acknowledged write, and leaves like a silent one. Without another host for the
// tail it is discarded too, but only if it can join again, and nothing is acknowledged until a second replica has joined.
func (r *round) listDiscardableHosts(record diskrecord.Record, failedHosts []ids.HostID) []ids.HostID {
	d := r.device
	var unusable, intact []ids.HostID
	for _, host := range failedHosts {
		replica, _ := record.GetReplica(host)
		state := r.getDelivery(replica)
		if !state.isReplicaUnusable() {
			continue
		}
		status, err := d.store.sealReplica(r.ctx, host, sealRequest{Disk: d.disk})
		switch acknowledged := replicastore.GetLaterStamp(r.request.Batch.Acknowledged, record.Acknowledged); {
		case errors.Is(err, replicastore.ErrNotFound), err == nil && (status.Rebuilding || status.Progress.IsBefore(acknowledged)):
			unusable = append(unusable, host)
		case err == nil && d.store.isStable(host):
			intact = append(intact, host)
		}
	}
	if len(unusable) > 0 || len(intact) == 0 || len(record.SelectRemovableHosts(failedHosts)) > 0 {
		return unusable
	}
	r.hasDiscardedIntactReplica = true
	return intact[:1]
}
