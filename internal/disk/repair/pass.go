package repair

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/cluster/hoststate"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/cluster/placement/copyrank"
	"evac/internal/disk/coverage"
	"evac/internal/disk/diskpeers"
	"evac/internal/disk/objectstore"
	"evac/internal/disk/replicastore"
	"evac/internal/network/linksched"
)

const (
	// refreshInterval is the period at which a job updates its priority and checks its plan.
	refreshInterval = 100 * time.Millisecond
	// An offer has what the link carries in offerLinkTime, and at most maxOfferBytes.
	offerLinkTime = 100 * time.Millisecond
	maxOfferBytes = replicastore.MaxOfferBytes / 2
	// A new plan discards the answers in flight, and the last ones leave other links idle. A fill therefore asks a peer for less than an
	// extent, but at least minClaimBlockCount blocks, if that takes longer than maxAnswerLinkTime.
	maxAnswerLinkTime  = 400 * time.Millisecond
	minClaimBlockCount = 16
	// minHedgeDelay is added to the time that the requests in flight need before an idle source repeats one.
	minHedgeDelay = 500 * time.Millisecond
	// pollInterval is the period at which a job asks the replicas that have not answered again.
	pollInterval = 5 * time.Second
	// One goroutine encrypts and sends a stream, at about streamBytesPerSecond. Each further stream needs minStreamBytes of the job.
	streamBytesPerSecond = 750 << 20
	minStreamBytes       = 128 << 20
	maxStreamCount       = 5
)

var errPlanChanged = errors.New("the rank or the sources of the fill have changed")

// pass is one round of a Filler, under one list of replicas and one poll of their coverages.
type pass struct {
	*Filler
	target *replicastore.Copy
	dialer *streamDialer
	// hosts are those of the record's replicas, in its order. Those of fullHosts are reported to have every write.
	hosts, fullHosts []ids.HostID
	// checkpointBytes is the stored size of the latest checkpoint.
	checkpointBytes int64
	// polledBytes is the highest description.ByteCount of the poll, which counts from the earliest hole.
	polledBytes int64
	situation   situation
}

func (p *pass) describePeers(ctx context.Context, request describeRequest, isSufficient func(description) bool) map[ids.HostID]description {
	node := p.receiver.node
	hosts := slices.DeleteFunc(slices.Clone(p.hosts), func(host ids.HostID) bool { return host == node.Transport.GetHost() })
	descriptions, _ := diskpeers.CollectResults(ctx, hosts, func(ctx context.Context, host ids.HostID) (description, error) {
		described, err := diskpeers.CallHost(ctx, node, describeMethod, host, request)
		return described, errors.Join(err, described.Coverage.Validate())
	}, func(results map[ids.HostID]description) bool {
		for _, described := range results {
			if isSufficient(described) {
				return true
			}
		}
		return false
	})
	return descriptions
}

// pollPeers waits long for a silent replica only if no other has anything to offer.
func (p *pass) pollPeers(ctx context.Context, commitPoint diskrecord.Stamp) {
	needed := p.situation.holes.Union(p.situation.lost)
	descriptions := p.describePeers(ctx, describeRequest{Disk: p.disk, CommitPoint: commitPoint, After: p.situation.holes.GetBounds().After}, func(described description) bool {
		return len(needed.Intersect(described.Coverage.GetCovered())) > 0
	})
	localIndex := slices.Index(p.hosts, p.receiver.node.Transport.GetHost())
	for index, host := range p.hosts {
		if described, hasAnswered := descriptions[host]; index != localIndex {
			p.situation.peers = append(p.situation.peers, peer{host: host, covered: described.Coverage.GetCovered(), hasAnswered: hasAnswered, isEarlier: index < localIndex})
			p.polledBytes = max(p.polledBytes, described.ByteCount)
		}
	}
}

// refreshSituation returns the situation with the current states of the hosts and of the object store.
func (p *pass) refreshSituation() situation {
	node, now, current := p.receiver.node, time.Now(), p.situation
	current.peers = slices.Clone(current.peers)
	for index, other := range current.peers {
		current.peers[index].lifetime = node.Hosts.GetState(other.host).GetRemainingLifetime(now)
	}
	current.lifetime = node.Hosts.GetState(node.Transport.GetHost()).GetRemainingLifetime(now)
	checkpoints := p.getRecord().Checkpoints
	current.lostInStore, current.hasCorruptCheckpoint = p.objects.getLostBlocks(checkpoints), checkpoints.Latest.HasCorruptBlocks
	if failure := p.checkpoints.GetReadFailure(); failure != nil && !objectstore.IsObjectLost(failure.Err) {
		// The host's last request may have been long ago, so each fill tries the store.
		current.storeFailureTime = max(min(now.Sub(failure.StartTime), now.Sub(p.startTime)), time.Nanosecond)
	}
	if stallTime := p.stallTime.Load(); stallTime != nil {
		current.storeFailureTime = max(current.storeFailureTime, now.Sub(*stallTime))
	}
	return current
}

// estimateBytes returns the data of a job, if that is spread evenly over the disk.
func (p *pass) estimateBytes(ctx context.Context, needed coverage.Set) (byteCount int64) {
	blockCount := p.target.GetSizeBytes() / replicastore.BlockSize
	neededCount := needed.CountBlocks(blockCount)
	if neededCount*replicastore.BlockSize <= maxSlotlessBytes {
		return neededCount * replicastore.BlockSize
	}
	request := describeRequest{Disk: p.disk, After: needed.GetBounds().After}
	if request.After.IsZero() {
		byteCount = p.checkpointBytes
	}
	if p.polledBytes > 0 && request.After == p.situation.holes.GetBounds().After {
		byteCount = max(byteCount, p.polledBytes)
	} else {
		for _, described := range p.describePeers(ctx, request, func(described description) bool { return described.ByteCount > 0 }) {
			byteCount = max(byteCount, described.ByteCount)
		}
	}
	return int64(float64(byteCount) * float64(neededCount) / float64(blockCount))
}

// runningJob is a job with the state from which its priority follows.
type runningJob struct {
	*pass
	job
	remainingBytes atomic.Int64
	// fill is the last result of describeFill.
	fill atomic.Pointer[copyrank.Copy]
	// transfer is set before the first source connects.
	transfer *transfer
}

// runJob reports whether the copy has gained anything.
func (p *pass) runJob(ctx context.Context, planned job) (hasGained bool, err error) {
	r, node := &runningJob{pass: p, job: planned}, p.receiver.node
	r.remainingBytes.Store(p.estimateBytes(ctx, planned.needed))
	ctx, release, isAcquired := p.receiver.acquireSlot(ctx, r.describeFill(p.refreshSituation()))
	if !isAcquired {
		return false, errNoSlot
	}
	defer release()
	streamCount := selectStreamCount(r.remainingBytes.Load(), node.Transport.GetScheduler().GetRate())
	sources := []source{p.newCheckpointSource(p.situation.selectStored(planned), func() (linksched.Class, int) {
		priority := copyrank.SelectPriority(*r.fill.Load())
		return priority.Class, priority.Order
	})}
	for _, other := range p.situation.peers {
		if !planned.usesOnlyStore {
			index := len(sources)
			sources = append(sources, source{
				covered: other.covered, preferred: p.situation.selectEndangered(planned.needed, other.lifetime),
				streamCount: streamCount, connect: func(ctx context.Context) (fetchFunc, error) {
					return r.connectPeer(ctx, other.host, index, streamCount)
				},
			})
		}
	}
	var monitor sync.WaitGroup
	defer monitor.Wait()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	monitor.Go(func() { cancel(r.monitorPlan(ctx)) })
	monitor.Go(func() { cancel(r.monitorSilentPeers(ctx)) })

	offerBytes := int64(maxOfferBytes)
	if rate := node.Transport.GetScheduler().GetRate(); rate > 0 {
		offerBytes = min(max(int64(float64(rate)*offerLinkTime.Seconds()), replicastore.BlockSize), offerBytes)
	}
	requestLinkTime := node.EstimateLinkTime(max(offerBytes, replicastore.ExtentBytes))
	t := &transfer{target: p.target, maxOfferBytes: offerBytes, requestLinkTime: requestLinkTime, onMerge: func(offer replicastore.Offer) {
		if p.receiver.countOffer(offer); planned.usesOnlyStore && len(offer.Covered) > 0 {
			p.stallTime.Store(nil)
		}
		r.remainingBytes.Add(-sumDataBytes(offer))
	}}
	for blockCount := int64(replicastore.ExtentBlockCount); !planned.usesOnlyStore && t.requestLinkTime > maxAnswerLinkTime && blockCount > minClaimBlockCount; {
		blockCount /= 2
		t.maxClaimBlockCount, t.requestLinkTime = blockCount, t.requestLinkTime/2
	}
	r.transfer = t
	t.isSparse, t.isUrgent = !planned.needed.GetBounds().After.IsZero(), planned.rank == copyrank.First
	// The commit of a pending entry closes the holes of its blocks without a source, so they go last.
	overwritten := planned.needed.Intersect(p.target.ListPendingBlocks())
	if err = t.run(ctx, planned.needed.Subtract(overwritten), sources); err == nil && len(overwritten) > 0 {
		if err = p.target.CloseOverwrittenHoles(ctx); err == nil {
			err = t.run(ctx, overwritten.Intersect(p.target.GetCoverage(diskrecord.Stamp{}).Holes.Union(p.situation.lost)), sources)
		}
	}
	if err != nil && ctx.Err() != nil {
		err = context.Cause(ctx)
	} else if err != nil && planned.usesOnlyStore {
		p.stallTime.CompareAndSwap(nil, new(time.Now()))
	}
	hasRepaired := (planned.isRepair || planned.isFallback) && p.countRepairs(p.target, planned.needed.Intersect(p.situation.lost)) > 0
	return hasRepaired || len(planned.needed.Intersect(p.situation.holes).Subtract(p.target.GetCoverage(diskrecord.Stamp{}).Holes)) > 0, err
}

func (r *runningJob) describeFill(current situation) copyrank.Copy {
	fill := r.receiver.updateFill(r.disk, copyrank.Copy{
		Rank: r.rank, TimeToDeadline: current.computeTimeToDeadline(r.needed), RemainingBytes: max(r.remainingBytes.Load(), replicastore.BlockSize),
		StartTime: r.startTime, IsIncrement: !r.needed.GetBounds().After.IsZero(),
	})
	r.fill.Store(&fill)
	return fill
}

// monitorPlan returns errPlanChanged once a new pass would plan differently, or nil when ctx ends.
func (r *runningJob) monitorPlan(ctx context.Context) error {
	previous := r.situation
	jobs := previous.planJobs()
	for workqueue.SleepWhileActive(ctx, refreshInterval) {
		current := r.refreshSituation()
		r.describeFill(current)
		isReplanned := current.mayPlanDifferently(previous) && !slices.EqualFunc(jobs, current.planJobs(), job.hasSamePriority)
		// The latest writes go first, and a fetch from the store can take long.
		hasNewHole := r.usesOnlyStore && len(r.target.GetCoverage(diskrecord.Stamp{}).Holes.Subtract(r.situation.holes)) > 0
		if isReplanned || hasNewHole || r.haveReplicasChanged(current) {
			return errPlanChanged
		}
		previous = current
	}
	return nil
}

// haveReplicasChanged reports whether the record has another source, or may give the job another rank. A replica that is added
// after the local one does neither, unless it would outlast a local copy that still lacks much.
func (r *runningJob) haveReplicasChanged(current situation) bool {
	record := r.getRecord()
	hosts := record.ListHosts()
	lackingCount := r.target.GetCoverage(diskrecord.Stamp{}).Holes.CountBlocks(current.blockCount)
	if current.lifetime == hoststate.UnlimitedLifetime || 2*lackingCount < current.blockCount {
		hosts = hosts[:min(len(hosts), len(r.hosts))]
	}
	hasNewSource := slices.ContainsFunc(record.ListFullHosts(), func(host ids.HostID) bool { return !slices.Contains(r.fullHosts, host) })
	return !slices.Equal(hosts, r.hosts) || hasNewSource && !r.usesOnlyStore
}

// monitorSilentPeers returns errPlanChanged once a replica that has missed the poll answers, or nil when ctx ends.
func (r *runningJob) monitorSilentPeers(ctx context.Context) error {
	for workqueue.SleepWhileActive(ctx, pollInterval) {
		for _, other := range r.situation.peers {
			if other.hasAnswered {
				continue
			}
			if _, err := diskpeers.CallHost(ctx, r.receiver.node, describeMethod, other.host, describeRequest{Disk: r.disk, After: coverage.MaxStamp}); err == nil {
				return errPlanChanged
			}
		}
	}
	return nil
}

// getPriority returns that of the stream from host. A second copy that a lasting replica can supply follows memory on the uplink of a
// leaving host, whose guests have no other path. The source raises the class if its copies would be late; see linksched.Reservation.
func (r *runningJob) getPriority(state hoststate.State) copyrank.Priority {
	fill := *r.fill.Load()
	if lifetime := state.GetRemainingLifetime(time.Now()); r.rank == copyrank.First && copyrank.Outlasts(lifetime, fill.TimeToDeadline) {
		fill.TimeToDeadline = lifetime // What this source has can wait for the blocks that end earlier.
	}
	priority := copyrank.SelectPriority(fill)
	if r.rank != copyrank.First && state.IsLeaving() && r.situation.hasLastingSource(r.needed) {
		priority.Class = linksched.ClassRepair
	}
	return priority
}

// getStreamDemand returns what one of the streamCount streams from a source needs of its uplink.
func (r *runningJob) getStreamDemand(streamCount int) linksched.Demand {
	if !r.rank.IsUrgent() {
		return linksched.Demand{}
	}
	sourceCount := 0
	for _, other := range r.situation.peers {
		if len(r.needed.Subtract(other.covered)) == 0 {
			sourceCount++
		}
	}
	demand := r.receiver.getDemand()
	demand.MinRate = copyrank.ComputeLinkDemand([]copyrank.Copy{*r.fill.Load()}, r.receiver.node.Transport.GetScheduler().GetConfiguredRate()).MinRate
	demand = copyrank.DivideLinkDemand(demand, sourceCount)
	demand.Rate, demand.MinRate = demand.Rate/int64(streamCount), demand.MinRate/int64(streamCount)
	return demand
}

// selectStreamCount returns the number of streams per source for a job of jobBytes. A linkRate of zero is unlimited.
func selectStreamCount(jobBytes, linkRate int64) int {
	count := min(1+jobBytes/minStreamBytes, maxStreamCount)
	if linkRate > 0 {
		count = min(count, 1+linkRate/streamBytesPerSecond)
	}
	return int(count)
}

// connectPeer spreads the requests over streamCount streams. The first one holds the source's slot, and its failure ends ctx.
func (r *runningJob) connectPeer(ctx context.Context, host ids.HostID, sourceIndex, streamCount int) (_ fetchFunc, err error) {
	streams := make([]fetchFunc, streamCount)
	for index := range streams {
		if streams[index], err = r.openStream(ctx, host, index == 0, sourceIndex, streamCount); err != nil {
			return nil, err
		}
	}
	var sentCount atomic.Int64
	return func(ctx context.Context, request replicastore.FillRequest) (replicastore.Offer, error) {
		return streams[sentCount.Add(1)%int64(streamCount)](ctx, request)
	}, nil
}

// openStream opens a stream that ends with ctx, or when host becomes suspect.
func (r *runningJob) openStream(ctx context.Context, host ids.HostID, isFirst bool, sourceIndex, streamCount int) (_ fetchFunc, err error) {
	node, fill := r.receiver.node, *r.fill.Load()
	describeFailure := func(err error) error {
		if err == nil {
			return nil
		}
		return fmt.Errorf("fill from host %s: %w", host, err)
	}
	priority := r.getPriority(node.Hosts.GetState(host))
	stream, err := r.dialer.openStream(ctx, host, priority.Class)
	if err != nil {
		return nil, describeFailure(err)
	}
	stream.SetRank(priority.Order)
	stream.PrioritizeRequests(linksched.Egress)
	go func() {
		defer stream.Close()
		for workqueue.SleepWhileActive(ctx, refreshInterval) && !node.Hosts.GetState(host).IsSuspect() {
			priority := r.getPriority(node.Hosts.GetState(host))
			stream.SetClass(priority.Class)
			if r.rank.IsUrgent() {
				priority.Order += r.transfer.getQueuePosition(sourceIndex)
			}
			stream.SetRank(priority.Order)
		}
	}()
	offers := newOfferStream(stream)
	_, err = offers.exchangeRequest(streamHeader{
		Disk: r.disk, NeedsSlot: isFirst && needsSlot(fill), Rank: fill.Rank, TimeToDeadline: fill.TimeToDeadline, Demand: r.getStreamDemand(streamCount),
	})
	return func(_ context.Context, request replicastore.FillRequest) (replicastore.Offer, error) {
		offer, err := offers.exchangeRequest(streamRequest{Fill: request, Demand: r.getStreamDemand(streamCount)})
		return offer, describeFailure(err)
	}, describeFailure(err)
}
