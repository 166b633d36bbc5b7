package checkpointer

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/placement"
	"evac/internal/cluster/placement/diskrisk"
)

// Usage describes the part that a host has in checkpoints.
type Usage struct {
	// CommittedCount counts the checkpoints that the host has uploaded.
	CommittedCount int64 `cbor:"1,keyasint,omitempty"`
	// TailBytes estimates what its complete replicas have beyond their checkpoints.
	TailBytes int64 `cbor:"2,keyasint,omitempty"`
	// AbsentBytes is the size of the extents that its backed replicas have yet to fetch.
	BackedReplicaCount int   `cbor:"3,keyasint,omitempty"`
	AbsentBytes        int64 `cbor:"4,keyasint,omitempty"`
	// FailingDisks have uploads or fetches that fail. Failure has lasted longest, for FailureDuration.
	FailingDisks    []ids.VMID    `cbor:"5,keyasint,omitempty"`
	FailureDuration time.Duration `cbor:"6,keyasint,omitempty"`
	Failure         string        `cbor:"7,keyasint,omitempty"`
	// LaggingDisks have tails that could not leave within a notice to all holders, as during a large import.
	LaggingDisks []ids.VMID `cbor:"8,keyasint,omitempty"`
}

// GetUsage takes the argument of StartDueTasks. It returns the zero value in a cluster that has never had an object store.
func (s *Scheduler) GetUsage(replicas []ReplicaState) (usage Usage) {
	usage.CommittedCount = s.committedCount.Load()
	var deltas []diskrisk.Disk
	for _, state := range replicas {
		if !state.IsCurrent {
			continue
		}
		if s.client.HasObjectStore() {
			deltaBytes := state.Disk.replica.EstimateBytesAfter(state.Record.Checkpoints.GetUsableStamp())
			deltas = append(deltas, diskrisk.Disk{ID: state.Disk.id, Hosts: state.Record.ListCompleteHosts(), Bytes: deltaBytes})
			usage.TailBytes += deltaBytes
		}
		if state.IsBacked {
			usage.BackedReplicaCount, usage.AbsentBytes = usage.BackedReplicaCount+1, usage.AbsentBytes+state.AbsentBytes
		}
		// A leaving host repeats no task, so its last failure says nothing about the store.
		if failure := s.selectFailure(state); failure != nil && !s.client.isLeaving() {
			if usage.FailingDisks = append(usage.FailingDisks, state.Disk.id); time.Since(failure.StartTime) >= usage.FailureDuration {
				usage.FailureDuration, usage.Failure = time.Since(failure.StartTime), failure.Err.Error()
			}
		}
	}
	if len(deltas) > 0 {
		usage.LaggingDisks = slices.Sorted(maps.Keys(placement.BuildFleet(s.client.node.Hosts.Members).FindDisksAtRisk(deltas)))
	}
	return usage
}

// selectFailure returns the failure that explains the others, or nil.
func (s *Scheduler) selectFailure(state ReplicaState) *Failure {
	uploadFailure, checkpoints := s.GetTaskFailure(&state.Disk.uploader.task), state.Record.Checkpoints
	switch hasStore := s.client.HasObjectStore(); {
	case !hasStore && checkpoints.Latest.Version > 0:
		return &Failure{fmt.Errorf("%w; set it again with its data key", ErrNoObjectStore), state.StartTime}
	case hasStore && checkpoints.IsSuspended() && state.AbsentBytes > 0:
		// A reconstructed record lists a backed replica as full, whose upload then fails only because its fill does.
		return cmp.Or(state.FetchFailure, uploadFailure)
	case state.IsBacked:
		return cmp.Or(uploadFailure, state.FetchFailure)
	}
	return uploadFailure
}
