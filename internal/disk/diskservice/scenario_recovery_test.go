package diskservice_test

import (
	"errors"
	"maps"
	"regexp"
	"slices"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/control/recovery"
	"evac/internal/disk/checkpoint"
	"evac/internal/disk/diskcopy"
	"evac/internal/disk/objectstore"
	"evac/internal/disk/replicastore"
	"evac/internal/network/linksched"
)

var (
	testPriority    = objectstore.FixedPriority(linksched.ClassControl)
	bestCopyPattern = regexp.MustCompile(`its best copy, ([^,]+),`)
)

func (r *scenarioRun) runRecoveryCommand(name string, arguments []string) bool {
	switch name {
	case "recover": // [SOURCE...]; as evac vm recover, with --source for each
		r.requireSuccess(r.recoverDisk(arguments))
	case "advised-recover": // requires a refusal without a source, and names the copy that it advises
		err := r.recoverDisk(nil)
		r.requireError(err, recovery.ErrNoSource)
		advice := bestCopyPattern.FindStringSubmatch(err.Error())
		if advice == nil {
			r.failf("the refusal advises no copy: %v", err)
		}
		r.requireSuccess(r.recoverDisk(advice[1:]))
	case "failed-recover":
		r.requireFailure(r.recoverDisk(arguments))
	case "damaged-recover": // SOURCE
		r.requireError(r.recoverDisk(arguments), objectstore.ErrDamaged)
	case "try-recover":
		r.logger.Info("the recovery has ended", "error", r.recoverDisk(arguments))
	case "delete-fork": // HOST
		r.requireSuccess(r.getObserver().service.DeleteFork(r.newContext(requestTimeout), r.disk.id, r.hosts[arguments[0]].id))
	case "save-values": // NAME
		r.disk.savedBlocks[arguments[0]] = cloneBlocks(r.disk.blocks)
	case "expect-values": // NAME; a recovery has returned the disk to that state
		r.disk.blocks = cloneBlocks(r.disk.savedBlocks[arguments[0]])
	case "allow-values": // NAME; each block may have returned to that state
		for index, changes := range r.disk.savedBlocks[arguments[0]] {
			r.disk.blocks[index] = slices.Concat(changes, r.disk.blocks[index])
		}
	default:
		return false
	}
	return true
}

func cloneBlocks(blocks [][]change) (cloned [][]change) {
	for _, changes := range blocks {
		cloned = append(cloned, slices.Clone(changes))
	}
	return cloned
}

// getObserver returns host "o", or while that is down the running host with the lowest name.
func (r *scenarioRun) getObserver() *scenarioHost {
	for _, name := range append([]string{"o"}, slices.Sorted(maps.Keys(r.hosts))...) {
		if host := r.hosts[name]; host != nil && host.stop != nil {
			return host
		}
	}
	return r.getHosts("o")[0]
}

// recoverDisk executes the disk's part of the plan of package recovery.
func (r *scenarioRun) recoverDisk(sources []string) error {
	evidence, service, disk, ctx := r.collectEvidence(), r.getObserver().service, r.disk.id, r.newContext(2*time.Minute)
	request := recovery.Request{IsForOneVM: true, Sources: sources}
	plan := recovery.ComputePlan(evidence, request)
	if len(plan.SalvageHosts) > 0 {
		service.SalvageCopies(ctx, disk, plan.SalvageHosts, int64(len(r.disk.blocks))*replicastore.BlockSize)
		evidence = r.collectEvidence()
		evidence.IsSalvaged = true
		plan = recovery.ComputePlan(evidence, request)
	}
	if plan.Action != recovery.ActionRecover {
		return errors.Join(errors.New("the action is "+string(plan.Action)), plan.Err)
	}
	if len(plan.Groups) > 0 {
		if err := service.RebuildGroup(ctx, disk, evidence.LiveAgents, plan.Voters, *plan.Disk); err != nil {
			return err
		}
	}
	if err := service.CommitSelection(ctx, disk, *plan.Disk); err != nil {
		return err
	}
	r.disk.lastEpoch = plan.Epoch
	return service.RestoreReplica(ctx, disk, *plan.Disk)
}

func (r *scenarioRun) collectEvidence() *recovery.Evidence {
	observer, disk := r.getObserver(), r.disk.id
	evidence := &recovery.Evidence{Record: vmrecord.Record{ID: disk}, NeedsDisk: true, HostNames: map[ids.HostID]string{}}
	if r.disk.lastEpoch > 0 {
		evidence.Record.BootID = 1
	}
	for name, host := range r.hosts {
		if evidence.HostNames[host.id] = name; host.stop != nil {
			evidence.LiveAgents = append(evidence.LiveAgents, host.id)
		}
	}
	if _, err := diskrecord.Type.Read(r.newContext(10*time.Second), observer.config.Groups, disk); err != nil {
		evidence.UnavailableGroups = []ids.GroupKind{ids.KindDisk}
	}
	evidence.Disk = observer.service.SurveyCopies(r.newContext(requestTimeout), disk, evidence.LiveAgents)
	if r.bucket == nil {
		return evidence
	}
	store, ctx := r.bucket.CloneObjects().OpenStore(nil), objectstore.WithoutRetries(r.Context())
	names, err := checkpoint.ListNames(ctx, store, checkpoint.GetDiskPrefix(disk))
	r.requireSuccess(err)
	for _, name := range checkpoint.ListManifests(names) {
		reader, err := checkpoint.Open(ctx, store, name, testPriority)
		r.requireSuccess(err)
		report := diskcopy.DescribeCheckpoint(reader.Manifest.Describe(name), reader.Manifest.Lineage)
		report.SizeBytes, report.IsUnreadable = reader.Manifest.SizeBytes, reader.Verify(ctx) != nil
		evidence.Bucket.Checkpoints = append(evidence.Bucket.Checkpoints, report)
		evidence.Bucket.LastVersion = max(evidence.Bucket.LastVersion, checkpoint.GetVersion(name))
	}
	return evidence
}
