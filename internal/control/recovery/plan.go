package recovery

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/disk/diskcopy"
	"evac/internal/disk/replicastore"
)

const (
	// epochGap exceeds the epochs that a group can have allocated in the entries that its survivor lacks.
	epochGap = replicastore.RecoveryEpochGap
	// lostGenerationEpochGap exceeds the epochs that a generation without any survivor can have allocated.
	lostGenerationEpochGap = 1 << 16
)

var (
	// ErrBlocked is the class of the errors of a recovery that needs a further decision of the operator.
	ErrBlocked = errors.New("the recovery is blocked")
	// ErrInvalidSource reports that Request.Sources selects no usable copy.
	ErrInvalidSource = errors.New("invalid source")
	// ErrDeleted reports that the VM has been deleted.
	ErrDeleted = errors.New("the VM has been deleted")
	// ErrNoSource reports that no copy of the disk can be used without the operator's consent.
	ErrNoSource = errors.New("the disk is lost")

	errNeedsSalvage   = fmt.Errorf("%w: some hosts have quarantined files, which only a recovery without --dry-run salvages and compares", ErrNoSource)
	errMissedRecovery = fmt.Errorf("its running hosts have missed an earlier recovery; start a host that took part in it, "+
		"or discard every change since then with evac catalog recover and evac vm recover: %w", ErrBlocked)
)

// Action is what a Plan does with a VM. The values are part of the API.
type Action string

// The actions.
const (
	// ActionNone leaves a VM alone that needs no recovery.
	ActionNone Action = "none"
	// ActionRefuse changes nothing, and fails.
	ActionRefuse Action = "refuse"
	// ActionDelete repeats a deletion that the catalog and the VM's surviving voters have missed.
	ActionDelete Action = "delete"
	// ActionBlock stops the VM until a later recovery, and fails.
	ActionBlock Action = "block"
	// ActionRecover rebuilds the groups, recovers the disk, and restarts the VM if it should run.
	ActionRecover Action = "recover"
	// ActionAwaitDisk rebuilds the groups that have a survivor, and fails. The VM stays down until a current copy of its disk returns.
	ActionAwaitDisk Action = "await_disk"
)

// Plan is the decision about one VM.
type Plan struct {
	Action Action
	// Err says why the VM is not recovered. It is nil for ActionNone and ActionRecover.
	Err error
	// Groups are rebuilt.
	Groups []ids.GroupKind
	// Epoch is the one at which the VM's record continues, and Outcome what it gets in the same commit.
	Epoch   ids.Epoch
	Outcome vmrecord.RecoveryOutcome
	// AddressEpoch, unless it is zero, fences the owner of a generation that the recovery supersedes.
	AddressEpoch ids.Epoch
	// Disk is nil if the disk stays as it is.
	Disk *diskcopy.Selection
	// Voters form a group that has no replica left. If it is empty, such a group is not created again,
	// because that would only fence the hosts that may still return.
	Voters []ids.HostID
	// SalvageHosts is empty unless the plan is to be computed again after the salvage of the files on those hosts.
	SalvageHosts []ids.HostID
	// Losses describes what the plan discards beyond the changes that only the lost hosts stored.
	Losses []string
}

// needsRecovery depends on the disk's copies only for a VM that the operator has named.
func needsRecovery(e *Evidence, request Request) bool {
	isDown := len(e.UnavailableGroups) > 0 || e.NeedsDisk || e.Record.RecoveryBlock != nil
	if isDown || !request.IsForOneVM {
		return isDown
	}
	isStarting := e.Record.Intent == vmrecord.IntentRunning && !e.Record.Booted && !e.Record.IsSuspended()
	return isStarting || !e.Disk.IsUsable || len(request.Sources) > 1
}

// ComputePlan decides what happens to the VM that e describes.
func ComputePlan(e *Evidence, request Request) Plan {
	switch isRebuilt := len(e.UnavailableGroups) > 0; {
	case !e.IsRemoved && e.lacksMajority(ids.KindVM) && (e.Bucket.IsDeleted || e.IsDiskDestroyed):
		return Plan{Action: ActionDelete, Err: ErrDeleted}
	case e.IsRemoved, e.IsDiskDestroyed:
		return Plan{Action: ActionRefuse, Err: ErrDeleted}
	case e.Bucket.IsDeleted && e.Record.RecoveryBlock != nil && e.Record.Intent != vmrecord.IntentDeleted && len(request.Sources) == 0:
		// The recovery that blocked the VM has rebuilt its group without reading the deletion.
		return Plan{Action: ActionRefuse, Err: fmt.Errorf("%w: the object store has its deletion; repeat that with evac vm delete %s --accept-data-loss, "+
			"or keep the VM with evac vm recover %[2]s --source COPY", ErrBlocked, e.Record.Spec.Name)}
	case e.HasSupersededMajority && !request.IsForOneVM:
		return Plan{Action: ActionRefuse, Err: errMissedRecovery}
	case e.Bucket.IsDiscarded && e.lacksMajority(ids.KindVM) && e.Record.Intent != vmrecord.IntentDeleted && !request.IsForOneVM:
		return Plan{Action: ActionRefuse, Err: fmt.Errorf("the object store has given up its objects, so it may have been deleted; "+
			"evac vm recover %s lists it again, to be used or deleted: %w", e.Record.ID, ErrBlocked)}
	case isRebuilt && e.IsUnlisted && !request.IsForOneVM:
		return Plan{Action: ActionRefuse, Err: fmt.Errorf("a host has its replicas, but the catalog does not list it, so it may have been deleted; "+
			"evac vm recover %s lists it again, to be used or deleted: %w", e.Record.ID, ErrBlocked)}
	}
	choice, err := chooseSource(e, request)
	if needsSalvage(e, request, choice) {
		return Plan{Action: ActionRefuse, Err: errNeedsSalvage, SalvageHosts: e.Disk.SalvageHosts}
	} else if errors.Is(err, ErrInvalidSource) {
		return Plan{Action: ActionRefuse, Err: err}
	}
	if !needsRecovery(e, request) {
		return Plan{Action: ActionNone}
	}
	plan := Plan{Action: ActionRecover, Groups: e.UnavailableGroups, Outcome: vmrecord.RecoveryOutcome{Settings: selectSettings(e), DiskBytes: getLargestSize(e)}}
	plan.Epoch, plan.AddressEpoch = computeEpochs(e)
	vmGroup := slices.DeleteFunc(slices.Clone(plan.Groups), func(kind ids.GroupKind) bool { return kind != ids.KindVM })
	if e.Record.Intent == vmrecord.IntentDeleted { // The leader of the VM's group finishes the deletion.
		plan.Groups, plan.Voters = vmGroup, sourceChoice{}.listVoters(e)
		return plan
	}
	if err != nil && e.isDiskRecordOutdated() {
		// A rebuilt group would publish the outdated record over the summary that exposes it.
		return Plan{Action: ActionRefuse, Err: err}
	}
	if block := findBlock(e, request, choice); block != nil {
		plan.Action, plan.Outcome.Block, plan.Groups = ActionBlock, block, vmGroup
		if len(e.listCopies()) > 0 {
			plan.Voters = sourceChoice{}.listVoters(e)
		}
		plan.Err = fmt.Errorf("%w: %s", ErrBlocked, block.Reason)
		return plan
	}
	if err != nil {
		plan.Action, plan.Err = ActionAwaitDisk, err
	} else {
		plan.Voters = choice.listVoters(e)
	}
	plan.Outcome.IsImporting = choice.isImporting(e)
	if !choice.keepsDisk {
		plan.Disk = buildSelection(e, plan, choice)
		plan.Losses = describeLosses(e, *plan.Disk)
	}
	return plan
}

// needsSalvage reports whether quarantined files may change choice.
func needsSalvage(e *Evidence, request Request, choice sourceChoice) bool {
	if e.IsSalvaged || choice.keepsDisk || e.Record.Intent == vmrecord.IntentDeleted || !needsRecovery(e, request) {
		return false
	}
	return slices.ContainsFunc(e.Disk.SalvageHosts, func(host ids.HostID) bool { return choice.source == nil || choice.source.Host == host })
}

// findBlock returns nil if the evidence is complete and consistent, or the operator has decided without it.
func findBlock(e *Evidence, request Request, choice sourceChoice) *vmrecord.RecoveryBlock {
	if len(request.Sources) > 0 {
		return nil
	}
	var reasons, silentNames []string
	silentHosts := e.listSilentHosts(request)
	for _, host := range silentHosts {
		silentNames = append(silentNames, e.getHostName(host))
	}
	if len(silentHosts) > 0 {
		reasons = append(reasons, fmt.Sprintf("the hosts %v did not answer, and may have later data", silentNames))
	}
	if (e.Bucket.Failure != "" || e.Bucket.Damage != "") && !slices.Contains(request.Ignored, ObjectStoreName) {
		reason := "the object store did not answer, and may have later data"
		if e.Bucket.Damage != "" {
			reason = fmt.Sprintf("the object store did not return %s, which may have later data", e.Bucket.Damage)
		}
		reasons, silentNames = append(reasons, reason), append(silentNames, ObjectStoreName)
	}
	if len(choice.conflict) > 0 {
		reasons = append(reasons, fmt.Sprintf("the copies %s and %s of the disk have different histories", e.getCopyName(choice.conflict[0]), e.getCopyName(choice.conflict[1])))
	}
	if len(reasons) == 0 {
		return nil
	}
	var remedies []string
	if len(silentNames) > 0 {
		remedies = append(remedies, "repeat the recovery once they answer", "give them up with --ignore "+strings.Join(silentNames, ","))
	}
	if advice := adviseSources(e); advice != "" {
		remedies = append(remedies, advice)
	}
	return &vmrecord.RecoveryBlock{Reason: strings.Join(reasons, "; ") + "; " + strings.Join(remedies, ", or "), SilentHosts: silentHosts}
}

// selectSettings returns those with the highest revision.
func selectSettings(e *Evidence) vmrecord.Settings {
	recorded, stored := e.Record.GetSettings(), e.Bucket.Settings
	if stored.Revision > recorded.Revision {
		return stored
	}
	return recorded
}

func getLargestSize(e *Evidence) (sizeBytes int64) {
	for _, report := range e.listCopies() {
		sizeBytes = max(sizeBytes, report.SizeBytes)
	}
	return sizeBytes
}

func computeEpochs(e *Evidence) (epoch, addressEpoch ids.Epoch) {
	if epoch = e.Record.LastEpoch; e.LostRecoveryCount > 0 {
		epoch += ids.Epoch(e.LostRecoveryCount) * lostGenerationEpochGap
		addressEpoch = epoch
	}
	for _, report := range e.listCopies() {
		epoch = max(epoch, report.FenceEpoch, report.Last.Epoch)
	}
	return max(epoch, e.Disk.Epoch) + epochGap, addressEpoch
}

func listCopyHosts(e *Evidence) []ids.HostID {
	hosts := slices.Clone(e.Disk.SalvageHosts)
	for _, replica := range e.Disk.Replicas {
		hosts = append(hosts, replica.Host)
	}
	slices.Sort(hosts)
	return slices.Compact(hosts)
}

func buildSelection(e *Evidence, plan Plan, choice sourceChoice) *diskcopy.Selection {
	selection := &diskcopy.Selection{
		Epoch: plan.Epoch, AttachedEpoch: e.getAttachedEpoch(), SizeBytes: max(plan.Outcome.DiskBytes, plan.Outcome.Settings.Spec.DiskBytes),
		IsUnused: isDiskUnused(e), RequiredHosts: listCopyHosts(e), Acknowledged: choice.acknowledged,
		LastCheckpointVersion: e.Bucket.LastVersion, Source: choice.source, Merge: choice.merge, IsNamed: choice.isNamed,
	}
	if choice.isNamed {
		selection.Acknowledged = selection.GetEnd()
	}
	// A group with a majority has missed no deletion, so its pin without a manifest is damage that must be reported.
	if e.lacksMajority(ids.KindDisk) {
		selection.DroppedPins = e.Bucket.MissingPins
	}
	if mayLackSnapshots(e) {
		selection.RestoredPins = e.Bucket.SnapshotPins
	}
	return selection
}

// mayLackSnapshots reports whether the disk's record may have missed the creation of a snapshot.
func mayLackSnapshots(e *Evidence) bool {
	return e.lacksMajority(ids.KindDisk) || !e.Disk.IsRecordCurrent
}

func describeLosses(e *Evidence, selection diskcopy.Selection) (losses []string) {
	if source := selection.Source; selection.IsNamed {
		name := e.getCopyName(*source)
		if acknowledged := findAcknowledged(e); selection.GetEnd().IsBefore(acknowledged) {
			losses = append(losses, fmt.Sprintf("%s lacks the acknowledged writes after %s, up to %s", name, selection.GetEnd(), acknowledged))
		}
		for _, other := range listCurrentHistory(e) {
			if other.HasWritesMissingFrom(*source) {
				losses = append(losses, fmt.Sprintf("%s has writes that %s lacks", e.getCopyName(other), name))
			}
		}
		if doubt := findDoubt(e, *source); doubt != "" {
			losses = append(losses, name+" "+doubt)
		}
		if !diskrecord.OriginStamp.IsBefore(selection.GetEnd()) {
			losses = append(losses, name+" "+noWritesDescription)
		}
	}
	droppedPins := selection.DroppedPins
	if mayLackSnapshots(e) {
		droppedPins = slices.Compact(slices.Sorted(slices.Values(slices.Concat(droppedPins, e.Bucket.LostSnapshotPins))))
		if e.Bucket.Failure != "" || e.Bucket.IsHeadDamaged {
			losses = append(losses, "the snapshots that only the lost hosts knew are dropped, because the object store did not return their list")
		}
	}
	for _, pin := range droppedPins {
		if !slices.ContainsFunc(selection.RestoredPins, func(restored diskrecord.Pin) bool { return restored.ID == pin }) {
			losses = append(losses, fmt.Sprintf("%s is dropped, because the object store does not have it", pin))
		}
	}
	return losses
}
