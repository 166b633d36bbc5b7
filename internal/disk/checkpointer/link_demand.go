package checkpointer

import (
	"time"

	"evac/internal/network/linksched"
)

const (
	// maxBacklogFraction is the part of a notice that the writes after the checkpoints may need on the uplink of their uploader.
	maxBacklogFraction = 0.125
	// reservedFraction of the link goes to the uploads beyond that. It exceeds the rest, at which new writes can arrive, so the backlog shrinks.
	reservedFraction = 0.6
)

// pendingDelta is the writes to one disk that the local host has yet to upload.
type pendingDelta struct {
	byteCount int64
	// notice is the shortest that a replica host expects, or zero.
	notice time.Duration
}

// computeUploadDemand returns what the guests must leave of both directions of a link of linkRate bytes per second. Admission exempts
// every disk from the copy limit if there is a store, because only the writes after the checkpoint must cross a link during a notice.
func computeUploadDemand(deltas []pendingDelta, linkRate int64) linksched.Demand {
	var noticeFraction float64
	for _, delta := range deltas {
		if delta.notice > 0 && linkRate > 0 {
			noticeFraction += float64(delta.byteCount) / (float64(linkRate) * delta.notice.Seconds())
		}
	}
	if noticeFraction <= maxBacklogFraction {
		return linksched.Demand{}
	}
	return linksched.Demand{Rate: int64(reservedFraction * float64(linkRate))}
}

// reserveLink takes the replicas that may upload. Uploads that fail get nothing, because slower guests would not help them.
func (s *Scheduler) reserveLink(replicas []ReplicaState) {
	var deltas []pendingDelta
	for _, state := range replicas {
		mayUpload := !state.MayBeRolledBack && !state.Record.Lost && !state.Record.AreCheckpointsBlocked()
		isUploader := mayUpload && len(s.client.listPrecedingUploaders(state.Disk.id, state.Record)) == 0
		if isUploader && s.GetTaskFailure(&state.Disk.uploader.task) == nil {
			deltas = append(deltas, pendingDelta{state.Disk.replica.EstimateBytesAfter(state.Record.Checkpoints.Latest.Stamp), s.getExpectedNotice(state)})
		}
	}
	demand := computeUploadDemand(deltas, s.client.node.Transport.GetScheduler().GetConfiguredRate())
	s.isBehind.Store(demand.Rate > 0)
	for _, reservation := range s.reservations {
		reservation.SetDemand(demand)
	}
}

func (s *Scheduler) getExpectedNotice(state ReplicaState) (notice time.Duration) {
	for _, host := range state.Record.ListHosts() {
		if member, _ := s.client.node.Hosts.Members.GetMember(host); member.ExpectedNotice > 0 && (notice == 0 || member.ExpectedNotice < notice) {
			notice = member.ExpectedNotice
		}
	}
	return notice
}
