package recovery

import (
	"fmt"
	"slices"

	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/disk/diskcopy"
)

const (
	// LatestCheckpointName is the name by which a Request selects the latest checkpoint.
	LatestCheckpointName = "checkpoint"
	// ObjectStoreName is the name by which a Request ignores the object store.
	ObjectStoreName = "object-store"
)

// Request holds the operator's decisions.
type Request struct {
	// IsDryRun omits the last stage.
	IsDryRun bool
	// IsForOneVM is true if the operator has named the VM, rather than asked for all.
	IsForOneVM bool
	// Sources names the copy from which the disk continues: a host, a checkpoint, or a host and the checkpoint that has its older blocks.
	Sources []string
	// AllowsStaleCopy lets the plan choose a replica that had left the replica set, as if Sources named it.
	AllowsStaleCopy bool
	// Ignored has the names or IDs of hosts, and ObjectStoreName, whose silence blocks no recovery.
	Ignored []string
}

func (r Request) isIgnored(host ids.HostID, name string) bool {
	return slices.Contains(r.Ignored, name) || slices.Contains(r.Ignored, host.String())
}

// Evidence is everything from which the plan for one VM follows.
type Evidence struct {
	// Record is the committed record if the VM's group has a majority, and otherwise the latest that a voter or the catalog has.
	Record vmrecord.Record
	// UnavailableGroups have no majority, or only one that has missed a recovery.
	UnavailableGroups []ids.GroupKind
	// HasSupersededMajority is true if a majority of a group runs, and a gateway knows of a later recovery of it.
	HasSupersededMajority bool
	// LostRecoveryCount counts the recoveries of the VM's groups if no running agent knows of the latest, and is otherwise zero.
	LostRecoveryCount int
	// NeedsDisk is true if the VM's disk is reported lost, or its start has waited for it for blockedStartTimeout.
	NeedsDisk bool
	// IsRemoved is true if the catalog or an agent has a tombstone of the VM, and IsUnlisted if the catalog has no entry.
	IsRemoved, IsUnlisted bool
	// IsDiskDestroyed is true if an agent has a tombstone of the disk's group, which only a deletion of the VM leaves.
	IsDiskDestroyed bool

	// DiskSetVersion is the latest that a summary in the catalog or on a voter has.
	DiskSetVersion uint64
	// Disk has the reports of the live agents.
	Disk diskcopy.Survey
	// IsSalvaged is true if this recovery has attempted the salvage of the disk's quarantined files.
	IsSalvaged bool
	// LiveAgents is the set of agents that Disk and Record rest on, including Disk.SilentHosts.
	LiveAgents []ids.HostID
	// HostNames has the name of each host in the other fields.
	HostNames map[ids.HostID]string

	// Bucket is zero without an object store.
	Bucket BucketEvidence
}

// BucketEvidence is what the object store has of one VM.
type BucketEvidence struct {
	// Failure, unless it is empty, says why the store did not answer. The other fields are then zero.
	Failure string
	// Damage, unless it is empty, names the head, or a latest manifest that the disk's record lacks, which the store lists but does not return intact.
	Damage string
	// IsHeadDamaged is true if the store has a head, and does not return it intact.
	IsHeadDamaged bool
	// Acknowledged is the stamp that the head or the disk's record has of a checkpoint that is later than all of Checkpoints, or zero.
	Acknowledged diskrecord.Stamp
	// IsDeleted is true if the store has the VM's committed deletion, and IsDiscarded if it gives up the VM's objects for any reason.
	IsDeleted, IsDiscarded bool
	// Settings has a zero Revision if the store has no spec, or none of a known revision.
	Settings vmrecord.Settings
	// Checkpoints has the latest ones that a guest or an import has written, latest first.
	Checkpoints []diskcopy.Report
	// Origins has those with only the content from which the disk was cloned, unless Checkpoints is full.
	Origins []diskcopy.Report
	// LastVersion is the highest version of any checkpoint object.
	LastVersion uint64
	// MissingPins has the IDs of those pins of the disk's record whose manifests the store lacks.
	MissingPins []string
	// SnapshotPins has the snapshots that the head lists, and whose manifests the store has. LostSnapshotPins has the IDs of the others.
	SnapshotPins     []diskrecord.Pin
	LostSnapshotPins []string
}

func (e *Evidence) lacksMajority(kind ids.GroupKind) bool {
	return slices.Contains(e.UnavailableGroups, kind)
}

func (e *Evidence) getHostName(host ids.HostID) string {
	if name := e.HostNames[host]; name != "" {
		return name
	}
	return host.String()
}

// getCopyName returns the value for Request.Sources that selects report.
func (e *Evidence) getCopyName(report diskcopy.Report) string {
	switch {
	case !report.IsCheckpoint():
		return e.getHostName(report.Host)
	case report.Checkpoint.Manifest == e.Bucket.Checkpoints[0].Checkpoint.Manifest:
		return LatestCheckpointName
	}
	return formatCheckpointName(report)
}

func formatCheckpointName(report diskcopy.Report) string {
	return fmt.Sprintf("%s-%x", LatestCheckpointName, report.Checkpoint.Version)
}

func (e *Evidence) listCopies() []diskcopy.Report {
	return slices.Concat(e.Disk.Replicas, e.Bucket.Checkpoints)
}

// listSilentHosts returns the live agents that did not answer, and the hosts that an earlier recovery has waited for in vain.
func (e *Evidence) listSilentHosts(request Request) []ids.HostID {
	hosts := slices.Clone(e.Disk.SilentHosts)
	if block := e.Record.RecoveryBlock; block != nil {
		hosts = append(hosts, slices.DeleteFunc(slices.Clone(block.SilentHosts), func(host ids.HostID) bool { return slices.Contains(e.LiveAgents, host) })...)
	}
	slices.Sort(hosts)
	return slices.DeleteFunc(slices.Compact(hosts), func(host ids.HostID) bool { return request.isIgnored(host, e.getHostName(host)) })
}

// isDiskRecordOutdated reports whether the VM's summary or record proves a change of the disk's record that no survivor has.
func (e *Evidence) isDiskRecordOutdated() bool {
	hasLaterState := e.Disk.SetVersion < e.DiskSetVersion || e.Disk.Epoch < e.getAttachedEpoch()
	return e.Disk.HasRecord && !e.Disk.IsRecordCurrent && hasLaterState
}

// getAttachedEpoch returns the latest epoch under which the VM is known to have run, or zero.
func (e *Evidence) getAttachedEpoch() ids.Epoch {
	if e.Record.Booted {
		return e.Record.Epoch
	}
	return e.Record.RecoveredBootEpoch
}
