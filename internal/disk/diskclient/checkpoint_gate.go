package diskclient

import (
	"cmp"
	"time"

	"evac/internal/cluster/ownership/diskrecord"
)

const (
	// targetUploadTime is how long a committed write should stay out of the checkpoints. Twice that ends well within
	// diskprotocol.ClosingLifetime, from which writes wait anyway.
	targetUploadTime = 10 * time.Second
	// minBacklogBytes is the limit of the backlog until the rate of the store is known.
	minBacklogBytes = minWindowBlockCount * blockSize
	// maxBacklogBlockCount bounds the memory of the backlog.
	maxBacklogBlockCount = 1 << 18
	// maxCompressionRatio is below the best ratio of a checkpoint's codec, which that of an entry can exceed.
	maxCompressionRatio = 16
)

// checkpointGate paces the commits of a disk whose checkpoint is the only copy that outlasts the notices. It limits the backlog, which is the
// committed blocks that no checkpoint has, to what the store has been measured to take in targetUploadTime. Only the device's goroutine uses it.
type checkpointGate struct {
	// backlog is keyed by the block index, because a checkpoint uploads an overwritten block once.
	backlog                  map[int64]backlogBlock
	backlogBytes, limitBytes int
	checkpointed             diskrecord.Stamp
	// oldestTime is that of the first commit in backlog, unless that is empty.
	oldestTime time.Time
}

// backlogBlock has the first and the last commit of a block that are known to follow the latest checkpoint.
type backlogBlock struct{ first, last *backlogCommit }

type backlogCommit struct {
	stamp diskrecord.Stamp
	time  time.Time
	// bytesPerBlock is the estimated size of each block in a checkpoint.
	bytesPerBlock int
}

func newCheckpointGate() *checkpointGate {
	return &checkpointGate{backlog: make(map[int64]backlogBlock), limitBytes: minBacklogBytes}
}

// mayCommit takes the estimated upload size of an entry. An empty backlog admits any, because the entry may be older than the limit.
func (g *checkpointGate) mayCommit(now time.Time, sizeBytes int) bool {
	hasCapacity := g.backlogBytes+sizeBytes <= g.limitBytes && len(g.backlog) < maxBacklogBlockCount
	return len(g.backlog) == 0 || hasCapacity && now.Sub(g.oldestTime) < targetUploadTime
}

// recordCommit adds the blocks of an entry to the backlog. Discards upload no blocks.
func (g *checkpointGate) recordCommit(now time.Time, stamp diskrecord.Stamp, writes []queuedWrite, bytesPerBlock int) {
	if len(g.backlog) == 0 {
		g.oldestTime = now
	}
	commit := &backlogCommit{stamp: stamp, time: now, bytesPerBlock: bytesPerBlock}
	for _, write := range writes {
		for offset := range int64(len(write.data) / blockSize) {
			block, isOverwritten := g.backlog[write.first+offset]
			if isOverwritten {
				g.backlogBytes -= block.last.bytesPerBlock
			}
			g.backlog[write.first+offset] = backlogBlock{first: cmp.Or(block.first, commit), last: commit}
			g.backlogBytes += bytesPerBlock
		}
	}
}

// recordCheckpoint removes the blocks up to checkpointed from the backlog, and derives the limit from their upload time.
func (g *checkpointGate) recordCheckpoint(now time.Time, checkpointed diskrecord.Stamp) {
	if checkpointed == g.checkpointed {
		return
	}
	uploadedBytes, uploadTime := 0, max(now.Sub(g.oldestTime), tickInterval)
	g.checkpointed, g.oldestTime = checkpointed, now
	for index, block := range g.backlog {
		if !checkpointed.IsBefore(block.first.stamp) {
			uploadedBytes += block.first.bytesPerBlock
			block.first = block.last
			g.backlog[index] = block
		}
		if !checkpointed.IsBefore(block.last.stamp) {
			delete(g.backlog, index)
			g.backlogBytes -= block.last.bytesPerBlock
		} else if block.first.time.Before(g.oldestTime) {
			g.oldestTime = block.first.time
		}
	}
	if uploadedBytes == 0 {
		return
	}
	limit := int(float64(uploadedBytes) * targetUploadTime.Seconds() / uploadTime.Seconds())
	if uploadTime < targetUploadTime { // The guest may have written less than the store can take.
		limit = max(limit, g.limitBytes/2)
	}
	g.limitBytes = max(limit, minBacklogBytes)
}

// estimateBytesPerBlock returns the mean size of the blocks of an entry in a checkpoint, which compresses them.
func (r *round) estimateBytesPerBlock() int {
	payload := cmp.Or(r.compressPayload(), r.payload)
	return min(max(len(payload.Bytes)/r.weight, blockSize/maxCompressionRatio), blockSize)
}

// dependsOnCheckpoint reports whether a write that commits now outlasts the notices only in the object store.
func (o noticeObservation) dependsOnCheckpoint() bool {
	return o.stableMemberCount == 0 && !o.hasStableNonmember && !o.hasMemberWithoutDeadline && o.distantMemberCount == 0
}

// updateCheckpointGate creates, updates or removes p.gate.
func (p *pipeline) updateCheckpointGate() {
	record := p.device.getRecord() // That of the members misses new checkpoints.
	if !p.device.client.hasObjectStore() || record.AreCheckpointsBlocked() || !p.members.observeNotices().dependsOnCheckpoint() {
		p.gate = nil
		return
	}
	if p.gate == nil {
		p.gate = newCheckpointGate()
	}
	p.gate.recordCheckpoint(time.Now(), record.Checkpoints.Latest.Stamp)
}

// mayCommitUnderNotices combines noticeObservation.mayCommit with the pace of the checkpoints.
func (p *pipeline) mayCommitUnderNotices(r *round) bool {
	return p.members.observeNotices().mayCommit() && (p.gate == nil || p.gate.mayCommit(time.Now(), r.weight*r.estimateBytesPerBlock()))
}
