package evacuation

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"evac/internal/base/ids"
	"evac/internal/base/removal"
	"evac/internal/base/workqueue"
	"evac/internal/cluster/catalog"
	"evac/internal/cluster/hoststate"
	"evac/internal/cluster/membership"
	"evac/internal/cluster/multiraft"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/cluster/placement/copyrank"
	"evac/internal/memory/standby"
	"evac/internal/network/linksched"
)

// The holders of a saved state keep savedCopyCount copies of it on hosts that stay (replication.go), and give theirs up when they
// leave, lack space or cannot read it, and another is proven readable.
// The leader of the VM's group removes the copies that are lost or silent.

const (
	savedCopyCount = 2
	// pinCheckInterval is how often a holder reads the record of each VM whose saved state it may have.
	pinCheckInterval = 2 * time.Second
	recordTimeout    = 5 * time.Second
	// minHandoverTime covers the reactions of the other hosts to a holder's notice, and is left of that notice for its release.
	minHandoverTime = 2 * pinCheckInterval
)

// heldState is a sealed copy on this host that the record of its VM names. Evacuator.mu guards it.
type heldState struct {
	pinned standby.PinnedCopy
	record vmrecord.Record
	// copies and action are from the latest reconcileSavedState.
	copies []observedCopy
	action copyAction
	// handoverTime is since when this host has been leaving while another holder stays, or zero.
	handoverTime time.Time
	// replication is nil unless one runs. The next one begins no earlier than retryTime.
	replication *managedReplication
	retryTime   time.Time
	lacksHolder bool
	// rescuedCopy is the latest copy that this host has sent for rescueCopy.
	rescuedCopy vmrecord.SavedCopy
	// slowReceiverCount counts the receivers that were given up since the last complete copy.
	slowReceiverCount int
}

// observedCopy is one of the copies that a record names.
type observedCopy struct {
	vmrecord.SavedCopy
	isLocal, isConfirmed bool
	// isUnusable is set if its holder reports it as lost or unreadable.
	isUnusable bool
	// lifetime is the holder's hoststate.State.GetRemainingLifetime.
	lifetime time.Duration
}

func (c observedCopy) isStaying() bool { return c.lifetime == hoststate.UnlimitedLifetime }

// isSuccessor reports whether the state is safe without the local copy.
func (c observedCopy) isSuccessor() bool { return !c.isLocal && c.isConfirmed && c.isStaying() }

type copyAction uint8

const (
	keepCopy copyAction = iota
	removeCopy
	// replicateCopy adds redundancy, and rescueCopy makes the only copy that outlasts the current notices.
	replicateCopy
	rescueCopy
)

// copyConditions is the input of decideCopyAction besides the copies.
type copyConditions struct {
	isShortOfSpace, isResuming bool
	// mayAwaitHandover lets a leaving holder keep its copy while the one that stays makes a second.
	mayAwaitHandover bool
	// isUnverified is set if standby.VerifySavedCopy has not succeeded for the only successor.
	isUnverified bool
}

// decideCopyAction returns what to do with the local one of copies. A holder leaves the sending to one that stays, or to an older
// copy that lasts as long. It never leaves it to a newer one on a leaving host, because each may know of the other's notice but
// not of its deadline. A VM that is resuming needs no more redundancy. A leaving holder whose successor has neither
// made a second copy nor passed a verification in time sends its own. It is a pure function.
func decideCopyAction(copies []observedCopy, conditions copyConditions) copyAction {
	localIndex := slices.IndexFunc(copies, func(listed observedCopy) bool { return listed.isLocal })
	local, stayingCount, successorCount, hasOtherSender := copies[localIndex], 0, 0, false
	for index, listed := range copies {
		if listed.isStaying() && !listed.isUnusable {
			stayingCount++
		}
		if listed.isSuccessor() {
			successorCount++
		}
		hasOtherSender = hasOtherSender || listed.isSuccessor() || index < localIndex && listed.isConfirmed && !copyrank.Outlasts(local.lifetime, listed.lifetime)
	}
	isHandedOver := !local.isStaying() && (successorCount >= savedCopyCount || !conditions.mayAwaitHandover)
	switch {
	case successorCount > 0 && !conditions.isUnverified && (conditions.isShortOfSpace || isHandedOver || local.isUnusable):
		return removeCopy
	case local.isUnusable:
		return keepCopy
	case conditions.isUnverified && isHandedOver:
		return rescueCopy
	case hasOtherSender:
		return keepCopy
	case !local.isStaying():
		return rescueCopy
	case stayingCount < savedCopyCount && !conditions.isResuming:
		return replicateCopy
	}
	return keepCopy
}

// watchSavedStates reconciles the pinned copies of this host with the records of their VMs.
func (e *Evacuator) watchSavedStates() {
	manager, queue := e.Supervisor.Standby, workqueue.New(e.Logger, e.reconcileSavedState)
	defer queue.Close()
	for delay := pinCheckInterval; manager.GetPinSignal().Wait(e.ctx, delay); {
		pinnedCopies := manager.ListPinnedCopies()
		e.mu.Lock()
		maps.DeleteFunc(e.heldStates, func(_ vmrecord.SavedCopy, held *heldState) bool {
			isReleased := !slices.Contains(pinnedCopies, held.pinned)
			if isReleased && held.replication != nil {
				held.replication.cancel()
			}
			return isReleased
		})
		e.mu.Unlock()
		if delay = 0; len(pinnedCopies) > 0 {
			delay = pinCheckInterval
		}
		if len(pinnedCopies) > 0 && e.isLeaving() { // Another holder may be about to end, or to complete its copy.
			delay /= 4
		}
		for _, pinned := range pinnedCopies {
			queue.Add(pinned)
		}
	}
}

func (e *Evacuator) reconcileSavedState(ctx context.Context, pinned standby.PinnedCopy) error {
	readCtx, cancel := context.WithTimeout(ctx, recordTimeout)
	defer cancel()
	record, err := vmrecord.Type.Read(readCtx, e.Groups, pinned.VM)
	if err != nil {
		if e.isVMDeleted(ctx, pinned.VM, err) {
			return e.Supervisor.Standby.ReleaseSavedCopy(pinned, removal.Deletion{Group: pinned.VM.GetGroup(ids.KindVM)})
		}
		return err
	}
	switch isNamed := record.IsSuspended() && record.SavedState.HasCopy(pinned.Copy); {
	case !record.MayNeedCopy(pinned.Copy):
		return e.releaseSavedCopy(record, pinned)
	case isNamed && pinned.IsSealed:
		return e.maintainSavedCopy(readCtx, record, pinned)
	case !isNamed && record.IsSuspended() && record.SavedState.Copy.Epoch == pinned.Copy.Epoch:
		return e.settleIncomingCopy(readCtx, *record.SavedState, pinned)
	}
	return nil
}

// isVMDeleted follows a read of the record of vm that has failed with readErr. A holder without a vote knows no host of the
// group after its agent's restart, and the catalog lists none of a deleted VM.
func (e *Evacuator) isVMDeleted(ctx context.Context, vm ids.VMID, readErr error) bool {
	if errors.Is(readErr, multiraft.ErrGroupNotFound) {
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, recordTimeout)
	defer cancel()
	location := catalog.LocateVM(ctx, e.Transport, e.Placer.Members, vm)
	if !location.IsRemoved && len(location.Voters) == 0 && e.Catalog.IsUnlisted(ctx, vm) {
		// A recovery of the catalog has lost the entry or the tombstone. The next read finds the group's own.
		e.Groups.AddHints(vm.GetGroup(ids.KindVM), membership.ListAgents(e.Placer.Members))
	}
	return location.IsRemoved
}

func (e *Evacuator) releaseSavedCopy(record vmrecord.Record, pinned standby.PinnedCopy) error {
	evidence := removal.SavedCopyRelease{VM: record.ID, CopyID: pinned.Copy.CopyID, MayBeRecordedLater: record.MayNeedCopy(pinned.Copy)}
	if record.IsSuspended() {
		for _, listed := range record.SavedState.ListCopies() {
			if listed.Copy.Epoch == pinned.Copy.Epoch {
				evidence.RecordedCopyIDs = append(evidence.RecordedCopyIDs, listed.Copy.CopyID)
			}
		}
	}
	return e.Supervisor.Standby.ReleaseSavedCopy(pinned, evidence)
}

// settleIncomingCopy decides about a copy that another holder has begun on this host. That holder may have ended since,
// and the copy would then keep this host from its release for as long as the VM is suspended.
func (e *Evacuator) settleIncomingCopy(ctx context.Context, saved vmrecord.SavedState, pinned standby.PinnedCopy) error {
	if pinned.IsSealed {
		added := vmrecord.SavedState{Copy: pinned.Copy, HolderName: e.Supervisor.Local.Name, Digest: saved.Digest}
		_, err := vmrecord.Type.Propose(ctx, e.Groups, pinned.VM, vmrecord.AddSavedCopy(added))
		if err == nil {
			e.Supervisor.Standby.GetPinSignal().Notify()
		}
		return err
	}
	isSenderNamed := slices.ContainsFunc(saved.ListCopies(), func(listed vmrecord.SavedReplica) bool { return listed.Copy.Holder == pinned.Sender })
	if e.isLeaving() || !isSenderNamed || e.getHostState(pinned.Sender).IsFailed() {
		return e.Supervisor.Standby.ReleaseSavedCopy(pinned, nil)
	}
	return nil
}

// maintainSavedCopy executes decideCopyAction for a copy that record names.
func (e *Evacuator) maintainSavedCopy(ctx context.Context, record vmrecord.Record, pinned standby.PinnedCopy) error {
	manager, named := e.Supervisor.Standby, record.SavedState.ListCopies()
	var copies []observedCopy
	for index, err := range standby.CheckSavedCopies(ctx, e.Transport, named) {
		saved := named[index].Copy
		isLocal := saved == pinned.Copy
		isUnusable := errors.Is(err, standby.ErrSavedStateLost) || errors.Is(err, standby.ErrSavedCopyUnreadable)
		copies = append(copies, observedCopy{saved, isLocal, err == nil, isUnusable, e.getHostState(saved.Holder).GetRemainingLifetime(time.Now())})
	}
	conditions, successorIndex := copyConditions{isShortOfSpace: manager.IsShortOfSpace(), isResuming: record.HasOwner()}, slices.IndexFunc(copies, observedCopy.isSuccessor)
	copyTime := EstimateDuration(pinned.WireBytes, computeBestRate(e.Link.GetBudget(linksched.Egress)))
	manager.SetSavedCopyValue(pinned, standby.SavedCopyValue{Priority: record.Spec.Priority, HasOtherCopy: successorIndex >= 0})
	e.mu.Lock()
	held := e.heldStates[pinned.Copy]
	if held == nil {
		held = &heldState{pinned: pinned, record: record, copies: copies}
		e.heldStates[pinned.Copy] = held
	}
	if held.handoverTime = cmp.Or(held.handoverTime, time.Now()); successorIndex < 0 || !e.leaving {
		held.handoverTime = time.Time{}
	}
	hasTime := e.deadline.IsZero() || time.Until(e.deadline) > minHandoverTime
	conditions.mayAwaitHandover = hasTime && (held.handoverTime.IsZero() || time.Since(held.handoverTime) < minHandoverTime+safetyFactor*copyTime)
	rescuedCopy := held.rescuedCopy
	e.mu.Unlock()
	action := decideCopyAction(copies, conditions)
	// A second successor and rescuedCopy are the results of recent replications, which have verified every page.
	if action == removeCopy && copies[successorIndex].SavedCopy != rescuedCopy && !slices.ContainsFunc(copies[successorIndex+1:], observedCopy.isSuccessor) {
		conditions.isUnverified = standby.VerifySavedCopy(ctx, e.Transport, *record.SavedState, copies[successorIndex].SavedCopy) != nil
		action = decideCopyAction(copies, conditions)
	}
	e.mu.Lock()
	if action != held.action {
		held.retryTime, held.lacksHolder = time.Time{}, false
	}
	held.pinned, held.record, held.copies, held.action = pinned, record, copies, action
	e.mu.Unlock()
	if e.heldStatesChanged.Notify(); action != removeCopy {
		return nil
	}
	record, err := vmrecord.Type.Propose(ctx, e.Groups, record.ID, vmrecord.RemoveSavedCopy(pinned.Copy, copies[successorIndex].SavedCopy))
	if err != nil {
		return err
	}
	return e.releaseSavedCopy(record, pinned)
}
