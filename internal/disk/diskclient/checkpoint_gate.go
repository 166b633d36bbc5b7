package diskclient

import (
	"time"

	"evac/internal/cluster/ownership/diskrecord"
)

const (
	// targetUploadTime is how long the checkpoint of one window's writes should take. Two of them end well within
	// diskprotocol.ClosingLifetime, from which writes wait anyway.
	targetUploadTime = 5 * time.Second
	// The first windows pass before the rate of the store is known. Each is at most twice as long as the one before.
	initialWriteWindow = time.Second
	minWriteWindow     = 50 * time.Millisecond
)

// checkpointGate paces the commits of a disk whose checkpoint is the only copy that outlasts the notices. Once the writes of a window are
// committed, the next window ends the commits until a checkpoint has them. Only the device's goroutine uses it.
type checkpointGate struct {
	// awaited is the commit point at startTime, which is zero while the gate is not in use.
	awaited   diskrecord.Stamp
	startTime time.Time
	window    time.Duration
}

// mayCommit takes the stamps of the latest checkpoint and of the commit point.
func (g *checkpointGate) mayCommit(now time.Time, checkpointed, committed diskrecord.Stamp) bool {
	uploadTime := now.Sub(g.startTime)
	switch {
	case g.startTime.IsZero():
		g.window = initialWriteWindow
	case checkpointed.IsBefore(g.awaited):
		return uploadTime < g.window
	case checkpointed.IsBefore(committed) || uploadTime <= targetUploadTime: // Otherwise the guest may only have been idle.
		factor := min(float64(targetUploadTime)/float64(max(uploadTime, 1)), 2)
		g.window = min(max(time.Duration(factor*float64(g.window)), minWriteWindow), targetUploadTime)
	}
	g.awaited, g.startTime = committed, now
	return true
}

// dependsOnCheckpoint reports whether a write that commits now outlasts the notices only in the object store.
func (o noticeObservation) dependsOnCheckpoint() bool {
	return o.stableMemberCount == 0 && !o.hasStableNonmember && !o.hasMemberWithoutDeadline && o.distantMemberCount == 0
}

// mayCommitUnderNotices combines noticeObservation.mayCommit with the pace of the checkpoints.
func (p *pipeline) mayCommitUnderNotices() bool {
	notices := p.members.observeNotices()
	if !notices.dependsOnCheckpoint() || !p.device.client.hasObjectStore() {
		p.gate = checkpointGate{}
		return notices.mayCommit()
	}
	record := p.device.getRecord() // That of the members misses new checkpoints.
	return notices.mayCommit() && (record.AreCheckpointsBlocked() || p.gate.mayCommit(time.Now(), record.Checkpoints.Latest.Stamp, p.committed))
}
