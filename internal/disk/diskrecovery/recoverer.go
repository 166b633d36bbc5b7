package diskrecovery

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/cluster/membership"
	"evac/internal/cluster/multiraft"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/checkpointer"
	"evac/internal/disk/diskcopy"
	"evac/internal/disk/diskpeers"
	"evac/internal/disk/diskprotocol"
	"evac/internal/disk/objectstore"
	"evac/internal/disk/replicastore"
	"evac/internal/format/wire"
)

const (
	// requiredHostTimeout bounds the wait for a host whose copy the plan of a recovery rests on.
	requiredHostTimeout = 15 * time.Second
	pollInterval        = 250 * time.Millisecond
)

// Recoverer implements recovery.Disks, whose methods have the contracts.
type Recoverer struct {
	node        diskpeers.Node
	checkpoints *checkpointer.Client
	// intactObjects has the names of those that an unfinished verifyCheckpoint has read.
	intactObjects sync.Map
}

// New returns the Recoverer of one host.
func New(node diskpeers.Node, checkpoints *checkpointer.Client) *Recoverer {
	return &Recoverer{node: node, checkpoints: checkpoints}
}

// collectAnswers asks each of hosts once. It waits for a suspect one, because it may have the only current copy.
func (r *Recoverer) collectAnswers(ctx context.Context, hosts []ids.HostID, request diskprotocol.SurveyRequest) map[ids.HostID]diskprotocol.HostSurvey {
	timeout := diskpeers.CallTimeout
	if request.SalvageBytes > 0 {
		timeout = 2 * replicastore.SalvageTimeout
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	answers, _ := diskpeers.CollectResults(ctx, hosts, func(ctx context.Context, host ids.HostID) (diskprotocol.HostSurvey, error) {
		answer, err := diskprotocol.SurveyMethod.Call(ctx, r.node.Transport, host, request)
		if err == nil && answer.Copy != nil {
			err = answer.Copy.Coverage.Validate()
		}
		return answer, err
	}, func(map[ids.HostID]diskprotocol.HostSurvey) bool { return false })
	return answers
}

// newEvidence takes the outcome of a linearizable read that preceded answers.
func newEvidence(record diskrecord.Record, readErr error, answers map[ids.HostID]diskprotocol.HostSurvey) evidence {
	e := evidence{record: record, isCommitted: readErr == nil, answers: answers}
	for _, host := range slices.Sorted(maps.Keys(answers)) {
		if known := answers[host].Record; !e.isCommitted && known.IsLaterThan(e.record) {
			e.record = known
		}
	}
	// An earlier record can have ends that the latest has trimmed, and that prove the pending entries of a copy committed.
	ends := slices.Clone(e.record.Ends)
	for _, answer := range answers {
		if answer.Record.GetLogBranchID() == e.record.GetLogBranchID() && !answer.Record.IsLaterThan(e.record) {
			ends = append(ends, answer.Record.Ends...)
		}
	}
	slices.SortFunc(ends, diskrecord.Stamp.Compare)
	e.record.Ends = slices.Compact(ends)
	return e
}

// SurveyCopies implements recovery.Disks.
func (r *Recoverer) SurveyCopies(ctx context.Context, disk ids.VMID, agents []ids.HostID) diskcopy.Survey {
	record, err := r.node.ReadAnyRecord(ctx, disk)
	e := newEvidence(record, err, r.collectAnswers(ctx, agents, diskprotocol.SurveyRequest{Disk: disk}))
	survey := e.buildSurvey(agents)
	survey.IsUsable = e.isCommitted && e.hasRecordedHistory() && r.canOpenLog(ctx, disk, record)
	return survey
}

// canOpenLog reports whether a takeover would find the end of the log, and enough members for the next one.
func (r *Recoverer) canOpenLog(ctx context.Context, disk ids.VMID, record diskrecord.Record) bool {
	isSufficient := func(statuses diskpeers.Statuses) bool {
		writableCount := 0
		for _, status := range statuses {
			if !status.IsReadOnly {
				writableCount++
			}
		}
		return statuses.CanDenyEntry(record.Log) && writableCount >= max(record.GetMinMemberCount(), 1)
	}
	if !record.Log.IsEnabled || record.Lost {
		return false
	}
	statuses, _ := r.node.PollReplicas(ctx, record, diskprotocol.StatusRequest{Disk: disk}, isSufficient)
	return isSufficient(statuses)
}

// collectRequiredAnswers returns a *diskcopy.SilenceError unless each of requiredHosts answers within requiredHostTimeout.
func (r *Recoverer) collectRequiredAnswers(ctx context.Context, hosts, requiredHosts []ids.HostID, request diskprotocol.SurveyRequest) (map[ids.HostID]diskprotocol.HostSurvey, error) {
	answers := map[ids.HostID]diskprotocol.HostSurvey{}
	hosts = slices.Compact(slices.Sorted(slices.Values(slices.Concat(hosts, requiredHosts))))
	for startTime := time.Now(); ; {
		maps.Copy(answers, r.collectAnswers(ctx, hosts, request))
		hosts = slices.DeleteFunc(slices.Clone(requiredHosts), func(host ids.HostID) bool {
			_, hasAnswered := answers[host]
			return hasAnswered
		})
		if len(hosts) == 0 {
			return answers, nil
		} else if time.Since(startTime) >= requiredHostTimeout {
			return nil, &diskcopy.SilenceError{Hosts: hosts}
		} else if err := workqueue.Sleep(ctx, pollInterval); err != nil {
			return nil, err
		}
	}
}

// SalvageCopies implements recovery.Disks.
func (r *Recoverer) SalvageCopies(ctx context.Context, disk ids.VMID, hosts []ids.HostID, sizeBytes int64) {
	r.collectAnswers(ctx, hosts, diskprotocol.SurveyRequest{Disk: disk, SalvageBytes: sizeBytes})
}

// commitChange seals the copies, and passes their recovery to commit. It takes the outcome of a linearizable read.
func (r *Recoverer) commitChange(ctx context.Context, disk ids.VMID, selection diskcopy.Selection, record diskrecord.Record, readErr error,
	commit func(diskrecord.RecoveryChange) error,
) error {
	if err := r.verifyCheckpoint(ctx, selection.Merge); err != nil {
		return err
	}
	sealID := ids.New[uint64]()
	// A seal that is not released expires.
	defer r.collectAnswers(context.WithoutCancel(ctx), selection.RequiredHosts, diskprotocol.SurveyRequest{Disk: disk, ReleasedSealID: sealID})
	answers, err := r.collectRequiredAnswers(ctx, membership.ListAgents(r.node.Hosts.Members), selection.RequiredHosts, diskprotocol.SurveyRequest{Disk: disk, SealID: sealID})
	if err != nil {
		return err
	}
	e := newEvidence(record, readErr, answers)
	merge, err := e.selectMerge(selection)
	if err != nil {
		return err
	}
	return commit(e.buildChange(selection, merge, ids.New[uint64](), time.Now()))
}

// RebuildGroup implements recovery.Disks.
func (r *Recoverer) RebuildGroup(ctx context.Context, disk ids.VMID, agents, voters []ids.HostID, selection diskcopy.Selection) error {
	return r.commitChange(ctx, disk, selection, diskrecord.Record{}, multiraft.ErrGroupUnknown, func(change diskrecord.RecoveryChange) error {
		command := diskrecord.ApplyRecovery(change)
		if err := r.node.Groups.ForceRecover(ctx, disk.GetGroup(ids.KindDisk), agents, wire.Encode(command)); !errors.Is(err, multiraft.ErrGroupUnknown) || len(voters) == 0 {
			return err
		}
		if change.Log.History.IsUndecided {
			return fmt.Errorf("no copy of disk %s has every acknowledged write: %w", disk, diskprotocol.ErrDiskLost)
		}
		var record diskrecord.Record
		if err := diskrecord.Apply(&record, command); err != nil {
			return err
		}
		return diskrecord.Type.Recreate(ctx, r.node.Groups, disk, agents, voters, record)
	})
}

// CommitSelection implements recovery.Disks. Without a source, a group with a majority keeps its log, which is not outdated.
func (r *Recoverer) CommitSelection(ctx context.Context, disk ids.VMID, selection diskcopy.Selection) error {
	return repeatOnMismatch(func() error {
		record, err := diskrecord.Type.Read(ctx, r.node.Groups, disk)
		if err != nil || record.Recovery.Epoch >= selection.Epoch {
			return err
		}
		return r.commitChange(ctx, disk, selection, record, nil, func(change diskrecord.RecoveryChange) (err error) {
			if change.Log.Expected = record.GetVersion(); !change.Log.History.IsUndecided {
				_, err = diskrecord.Type.Propose(ctx, r.node.Groups, disk, diskrecord.ApplyRecovery(change))
			}
			return err
		})
	})
}

// RestoreReplica implements recovery.Disks.
func (r *Recoverer) RestoreReplica(ctx context.Context, disk ids.VMID, selection diskcopy.Selection) error {
	for {
		record, err := diskrecord.Type.Read(ctx, r.node.Groups, disk)
		if err != nil {
			return fmt.Errorf("read the record of disk %s: %w", disk, err)
		}
		answers, err := r.collectRequiredAnswers(ctx, record.ListHosts(), selection.RequiredHosts, diskprotocol.SurveyRequest{Disk: disk})
		switch {
		case record.Deleted:
			return diskrecord.ErrDeleted
		case err != nil:
			return err
		case newEvidence(record, nil, answers).hasRecordedHistory() && r.canOpenLog(ctx, disk, record):
			return nil
		case record.Lost, record.Recovery.Epoch < selection.Epoch:
			return fmt.Errorf("none of the hosts %v has a current replica of disk %s: %w", record.ListHosts(), disk, diskprotocol.ErrDiskLost)
		}
		if err := workqueue.Sleep(ctx, pollInterval); err != nil {
			if len(record.ForkedHosts) > 0 {
				err = fmt.Errorf("the hosts %v accept none until evac vm disk delete-fork: %w", record.ForkedHosts, err)
			}
			return fmt.Errorf("disk %s is not usable until its replicas on the hosts %v can write, or other hosts have accepted one; "+
				"that continues in the background: %w", disk, record.ListHosts(), err)
		}
	}
}

// ResumeDisk implements recovery.Disks.
func (r *Recoverer) ResumeDisk(ctx context.Context, disk ids.VMID, acceptsRecord bool) error {
	if acceptsRecord {
		return r.checkpoints.AcceptOutdatedRecord(ctx, disk)
	}
	// A store that does not answer changes nothing: the uploader repeats this check.
	if err := r.checkpoints.ValidateHistory(objectstore.WithoutStallRetries(ctx), disk); errors.Is(err, checkpointer.ErrOutdatedRecord) {
		return err
	}
	return nil
}

// DeleteFork implements recovery.Disks. It returns diskprotocol.ErrNoFork unless the copy is forked, and the disk has a whole replica
// or continues from a checkpoint.
func (r *Recoverer) DeleteFork(ctx context.Context, disk ids.VMID, host ids.HostID) error {
	return repeatOnMismatch(func() error {
		_, err := diskprotocol.DeleteForkMethod.Call(ctx, r.node.Transport, host, disk)
		return err
	})
}

// ValidateRecoveryFinished returns an error if the group of disk does not answer, or its last recovery has found no usable copy.
func (r *Recoverer) ValidateRecoveryFinished(ctx context.Context, disk ids.VMID) error {
	record, err := r.node.ReadAnyRecord(ctx, disk)
	if err == nil && record.Log.History.IsUndecided {
		return fmt.Errorf("disk %s has not been recovered: %w", disk, diskprotocol.ErrDiskLost)
	}
	return err
}

func repeatOnMismatch(step func() error) error {
	for {
		if err := step(); !errors.Is(err, diskrecord.ErrVersionMismatch) {
			return err
		}
	}
}
