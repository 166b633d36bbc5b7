package diskrecovery

import (
	"context"
	"slices"
	"sync"
	"time"

	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/cluster/membership"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/diskcopy"
	"evac/internal/disk/diskpeers"
	"evac/internal/disk/diskprotocol"
	"evac/internal/disk/replicastore"
)

// resolutionInterval is the period at which a leader looks for the copies of an undecided disk.
const resolutionInterval = 2 * time.Second

// Resolver finishes the recoveries that have found no usable copy, once enough recorded replicas have returned.
type Resolver struct {
	recoverer   *Recoverer
	ctx         context.Context
	cancel      context.CancelFunc
	unsubscribe func()
	goroutines  sync.WaitGroup

	// mu guards isResolving, and orders the start of goroutines before the wait in Close.
	mu          sync.Mutex
	isResolving map[ids.VMID]bool
}

// StartResolver serves the groups that the local host leads until Close.
func StartResolver(node diskpeers.Node) *Resolver {
	r := &Resolver{recoverer: New(node, nil), isResolving: map[ids.VMID]bool{}}
	r.ctx, r.cancel = context.WithCancel(context.Background())
	r.unsubscribe = node.Groups.OnChange(ids.KindDisk, r.handleGroupChange)
	for _, info := range node.Groups.ListLocalGroups() {
		if info.Group.Kind == ids.KindDisk {
			r.handleGroupChange(info.Group)
		}
	}
	return r
}

// Close stops all goroutines.
func (r *Resolver) Close() {
	r.unsubscribe()
	r.mu.Lock()
	r.cancel()
	r.mu.Unlock()
	r.goroutines.Wait()
}

func (r *Resolver) getUndecidedRecord(disk ids.VMID) (_ diskrecord.Record, isLed bool) {
	record, info, _ := diskrecord.Type.GetLocal(r.recoverer.node.Groups, disk)
	return record, info.IsLeader && record.Log.History.IsUndecided && !record.Deleted
}

func (r *Resolver) handleGroupChange(group ids.GroupID) {
	disk := ids.VMID(group.Key)
	r.mu.Lock()
	defer r.mu.Unlock()
	if _, isLed := r.getUndecidedRecord(disk); isLed && !r.isResolving[disk] && r.ctx.Err() == nil {
		r.isResolving[disk] = true
		r.goroutines.Go(func() { r.runResolution(disk) })
	}
}

func (r *Resolver) runResolution(disk ids.VMID) {
	for workqueue.SleepWhileActive(r.ctx, resolutionInterval) {
		r.mu.Lock()
		record, isLed := r.getUndecidedRecord(disk)
		if !isLed {
			delete(r.isResolving, disk)
			r.mu.Unlock()
			return
		}
		r.mu.Unlock()
		r.resolveHistory(disk, record)
	}
}

// resolveHistory makes one attempt. No copy serves an undecided record, so none needs a seal.
func (r *Resolver) resolveHistory(disk ids.VMID, record diskrecord.Record) {
	node, request := r.recoverer.node, diskprotocol.SurveyRequest{Disk: disk}
	e := newEvidence(record, nil, r.recoverer.collectAnswers(r.ctx, record.ListHosts(), request))
	if !e.hasReturnedReplicas() {
		return
	}
	// An agent that the outdated record does not list may have later writes.
	agents := slices.Compact(slices.Sorted(slices.Values(append(membership.ListAgents(node.Hosts.Members), listHosts(e.listReports())...))))
	if e.answers = r.recoverer.collectAnswers(r.ctx, agents, request); len(e.answers) < len(agents) {
		return
	}
	if change, isResolved := e.planResolution(ids.New[uint64](), time.Now()); isResolved {
		_, err := node.ProposeCommand(r.ctx, disk, diskrecord.ApplyRecovery(change))
		node.Logger.Info("the replicas of a recovered disk have returned", "disk", disk, "end", change.Acknowledged, "error", err)
	}
}

// hasReturnedReplicas is the rule of a takeover for restarted members: one of them may have been rolled back.
func (e evidence) hasReturnedReplicas() bool {
	hosts, intactCount := e.listWrittenHosts(), 0
	for _, host := range hosts {
		if surveyed := e.answers[host].Copy; surveyed != nil && !surveyed.MayLackEntries {
			intactCount++
		}
	}
	return intactCount >= max(min(len(hosts), diskrecord.MinCopyCount), 1)
}

// planResolution returns the change that a repeated recovery would make without the operator's consent.
func (e evidence) planResolution(branchID uint64, now time.Time) (_ diskrecord.RecoveryChange, isResolved bool) {
	record := e.record
	selection := diskcopy.Selection{Epoch: record.Recovery.Epoch, Acknowledged: replicastore.GetLaterStamp(record.Acknowledged, record.Log.Start)}
	merge, _ := e.selectMerge(selection)
	if merge == nil || !e.hasReturnedReplicas() || merge.End.Epoch >= selection.Epoch {
		return diskrecord.RecoveryChange{}, false
	}
	change := e.buildChange(selection, merge, branchID, now)
	change.Log.Expected = record.GetVersion()
	return change, !slices.ContainsFunc(e.listReports(), func(report diskcopy.Report) bool {
		return !report.IsForked && report.HasWritesMissingFrom(merge.Copies[0])
	})
}
