package repair

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/coverage"
	"evac/internal/disk/diskpeers"
	"evac/internal/disk/objectstore"
	"evac/internal/disk/replicastore"
	"evac/internal/network/linksched"
)

// Outcome is the result of a pass.
type Outcome uint8

const (
	// Complete means that the copy has no hole and no known damage.
	Complete Outcome = iota
	// Progressed means that the next pass should follow at once.
	Progressed
	// Delayed means that a source or a slot was busy, or that an operation failed.
	Delayed
	// Blocked means that no source which has answered could reduce what the copy lacks.
	Blocked
	// Exhausted is Blocked after every replica has answered.
	Exhausted
)

var errNoSlot = errors.New("host is receiving its maximum number of copies")

// Filler fills the local copy of one disk. One goroutine calls RunPass and Close, and any may call the other methods.
type Filler struct {
	receiver *Receiver
	disk     ids.VMID
	// getRecord returns the latest committed record that the host has seen.
	getRecord func() diskrecord.Record
	// startTime is when the copy began to lack something, or zero.
	startTime   time.Time
	watches     diskpeers.Watches
	checkpoints Checkpoints
	objects     objectFindings
	// stallTime, unless it is nil, is when the store first failed a job since it last supplied anything. Checkpoints.GetReadFailure
	// misses that if other reads succeed in between.
	stallTime atomic.Pointer[time.Time]
}

// NewFiller returns the filler of disk. getRecord must not block, and may return an outdated record.
func (r *Receiver) NewFiller(disk ids.VMID, getRecord func() diskrecord.Record, checkpoints Checkpoints) *Filler {
	return &Filler{receiver: r, disk: disk, getRecord: getRecord, checkpoints: checkpoints}
}

// Close releases what the filler holds between two passes. It may be used again.
func (f *Filler) Close() {
	if !f.startTime.IsZero() {
		f.checkpoints.ReleaseReader()
		f.objects.forgetObjects()
	}
	f.startTime = time.Time{}
	f.stallTime.Store(nil)
	f.receiver.removeFill(f.disk)
	f.watches.SetHosts(f.receiver.node.Hosts.Liveness, nil)
}

// RunPass runs the most urgent job that gains anything. The error explains the outcome Delayed.
func (f *Filler) RunPass(ctx context.Context, target *replicastore.Copy) (Outcome, error) {
	lost, err := target.ListLostBlocks(0, coverage.EndOfDisk)
	if err != nil {
		return Delayed, err
	}
	// It spares the fill the extents that later writes have replaced, and ends holes that no source can fill.
	if len(target.GetCoverage(diskrecord.Stamp{}).Holes) > 0 {
		if err := errors.Join(target.CloseSummarizedHoles(ctx, f.getRecord()), target.CloseOverwrittenHoles(ctx)); err != nil {
			return Delayed, err
		}
	}
	held := target.GetCoverage(diskrecord.Stamp{})
	if len(held.Holes)+len(lost) == 0 {
		f.Close()
		return Complete, nil
	}
	record, dialer := f.getRecord(), &streamDialer{node: f.receiver.node}
	if f.startTime.IsZero() {
		f.startTime = time.Now()
		dialer.startDials(ctx, listUrgentSources(record, func(host ids.HostID) bool { return f.receiver.node.Hosts.GetState(host).IsStable() }))
		defer dialer.closeUnused()
	}
	p := &pass{
		Filler: f, target: target, dialer: dialer, hosts: record.ListHosts(), fullHosts: record.ListFullHosts(), checkpointBytes: record.Checkpoints.Latest.StoredBytes,
		situation: situation{holes: held.Holes, lost: lost, blockCount: target.GetSizeBytes() / replicastore.BlockSize},
	}
	if f.checkpoints.HasObjectStore() {
		p.situation.checkpointed = getCheckpointed(record)
	}
	f.watches.SetHosts(f.receiver.node.Hosts.Liveness, p.hosts)
	p.pollPeers(ctx, held.Applied)
	var failure error
	p.situation = p.refreshSituation()
	for _, next := range append(p.situation.planJobs(), p.situation.planFallback()) {
		// A store that fails would delay the next attempt with a replica that has only been busy.
		if next.isFallback && (len(next.needed) == 0 || failure != nil && p.refreshSituation().storeFailureTime > 0) {
			break
		}
		switch hasGained, err := p.runJob(ctx, next); {
		case hasGained, errors.Is(err, errPlanChanged):
			return Progressed, nil
		case errors.Is(err, errNoSlot), ctx.Err() != nil:
			return Delayed, err
		default:
			failure = errors.Join(failure, err) // Another part may have other sources.
		}
	}
	if failure != nil {
		return Delayed, failure
	}
	f.receiver.removeFill(f.disk)
	if slices.ContainsFunc(p.situation.peers, func(other peer) bool { return !other.hasAnswered }) {
		return Blocked, nil
	}
	return Exhausted, nil
}

// FillBlocks merges the extents of count blocks from first on with the other replicas and the checkpoint, for a reader at commitPoint. It takes no slot.
func (f *Filler) FillBlocks(ctx context.Context, target *replicastore.Copy, commitPoint diskrecord.Stamp, first, count int64, skippedHosts ...ids.HostID) error {
	const extentBlockCount = replicastore.ExtentBlockCount
	node, firstExtent, endExtent := f.receiver.node, first/extentBlockCount, (first+count+extentBlockCount-1)/extentBlockCount
	if err := target.Commit(ctx, commitPoint); err != nil {
		return err
	}
	lost, err := target.ListLostBlocks(firstExtent, endExtent)
	if err != nil {
		return err
	}
	needed := target.GetCoverage(commitPoint).Holes.SelectBlocks(firstExtent*extentBlockCount, endExtent*extentBlockCount).Union(lost)
	record := f.getRecord()
	sources := []source{f.newCheckpointSource(getCheckpointed(record), objectstore.FixedPriority(linksched.ClassGuestIO))}
	for _, host := range record.ListHosts() {
		if host != node.Transport.GetHost() && !slices.Contains(skippedHosts, host) {
			sources = append(sources, source{covered: needed, connect: func(context.Context) (fetchFunc, error) {
				return func(ctx context.Context, request replicastore.FillRequest) (replicastore.Offer, error) {
					return f.callForOffer(ctx, host, request)
				}, nil
			}})
		}
	}
	t := &transfer{target: target, maxOfferBytes: replicastore.ExtentBytes, onMerge: func(offer replicastore.Offer) {
		f.receiver.countOffer(offer)
		node.Transport.GetScheduler().ChargeDiskShare(linksched.Ingress, f.disk, int(sumDataBytes(offer)))
	}}
	err = t.run(ctx, needed, sources)
	f.countRepairs(target, lost)
	return err
}

func (f *Filler) callForOffer(ctx context.Context, host ids.HostID, request replicastore.FillRequest) (replicastore.Offer, error) {
	node := f.receiver.node
	ctx, cancel := node.LimitCall(ctx, host, streamIdleTimeout)
	defer cancel()
	response, err := offerMethod.Call(ctx, node.Transport, host, replicastore.EncodeMessage(offerRequest{Disk: f.disk, Fill: request}, nil))
	if err != nil {
		return replicastore.Offer{}, fmt.Errorf("%s on host %s: %w", offerMethod.Name, host, err)
	}
	return decodeOffer(response)
}

// countRepairs returns how many of the blocks of lost are intact again, and adds that to the receiver's counter.
func (f *Filler) countRepairs(target *replicastore.Copy, lost coverage.Set) (repairedCount int64) {
	if len(lost) == 0 {
		return 0
	}
	remaining, err := target.ListLostBlocks(lost[0].First/replicastore.ExtentBlockCount, (lost[len(lost)-1].End-1)/replicastore.ExtentBlockCount+1)
	if err == nil {
		repairedCount = max(lost.CountBlocks(coverage.EndOfDisk)-remaining.CountBlocks(coverage.EndOfDisk), 0)
		f.receiver.repairedBlockCount.Add(repairedCount)
	}
	return repairedCount
}

// countOffer adds the data of offer to the receiver's counter.
func (r *Receiver) countOffer(offer replicastore.Offer) { r.receivedBytes.Add(sumDataBytes(offer)) }

func sumDataBytes(offer replicastore.Offer) (byteCount int64) {
	for _, block := range offer.Blocks {
		byteCount += int64(len(block.Data))
	}
	return byteCount
}
