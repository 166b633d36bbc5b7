package supervisor

import (
	"context"
	"errors"
	"fmt"
	"time"

	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/control/lifecycle"
	"evac/internal/format/wire"
	"evac/internal/memory/migration"
	"evac/internal/route/firewall"
	"evac/internal/route/firewall/nat"
)

// An agent that finds guests of an earlier one continues as the same vmrecord.Owner, so an adoption needs no new epoch.
// Its instance aborts the migration that the VM's record shows, or commits it if the target may have run the guest. Either may
// fail, and the resulting record decides; see classifyOrphan. Until then the guest can neither send nor access its disk.

const (
	descriptionVersion = 1
	// After maxAdoptionCount agents in a row have each ended within stableAdoptionTime of connecting a guest, or before
	// that, its VM restarts elsewhere. Their heartbeats would otherwise prevent the failover for good.
	maxAdoptionCount   = 5
	stableAdoptionTime = 5 * time.Second
)

// guestDescription is stored with the Keeper before a guest first runs, encoded with package wire.
type guestDescription struct {
	Version int            `cbor:"1,keyasint"`
	Owner   vmrecord.Owner `cbor:"2,keyasint"`
	Key     migration.Key  `cbor:"3,keyasint"`
	// Record has only the fields that an instance needs before it has read the VM's group.
	Record            vmrecord.Record `cbor:"4,keyasint"`
	IsMigrationTarget bool            `cbor:"5,keyasint,omitempty"`
	Voters            []ids.HostID    `cbor:"6,keyasint,omitempty"`
}

// The indexes in KeptGuest.GetWords.
const (
	// wordOutgoingEpoch is the epoch of the guest's latest outgoing migration. It is stored before that begins.
	wordOutgoingEpoch = iota
	// wordAdoptionCount counts the agents that have begun an adoption since the last stable one.
	wordAdoptionCount
	// The missing set starts at wordMissingSet. It is stored before the commit of a post-copy.
	wordMissingSet
)

// The indexes of the words that follow the flow table.
const (
	// wordExpectedShutdownEnd is in Unix nanoseconds.
	wordExpectedShutdownEnd = iota
	wordStartedProbeHash
	// The flows of the translator start at wordOutboundFlows.
	wordOutboundFlows
	// The next three words hold a pendingCommit.
	wordCommitEpoch      = wordOutboundFlows + nat.WordCount
	wordCommitIsPostcopy = wordCommitEpoch + 1
	wordCommitDelay      = wordCommitEpoch + 2
	trailingWordCount    = wordCommitEpoch + 3
)

func getTrailingOffset(record vmrecord.Record) int {
	return getFlowsOffset(record) + firewall.FlowTableWordCount
}

// getTrailingWordLocked returns nil for a guest that is not kept yet, or that was started before cluster version 3.
func (i *instance) getTrailingWordLocked(index int) *uint64 {
	// createGuest sets kept without the mutex, before it sets pid with it.
	if offset := getTrailingOffset(i.record) + index; (i.pid != 0 || i.adoption.orphan != nil) && i.kept != nil && len(i.kept.GetWords()) > offset {
		return &i.kept.GetWords()[offset]
	}
	return nil
}

// restoreTrailingWords reads what an earlier agent has stored about an adopted guest.
func (i *instance) restoreTrailingWords() {
	i.mu.Lock()
	defer i.mu.Unlock()
	if word := i.getTrailingWordLocked(wordExpectedShutdownEnd); word != nil && *word != 0 {
		i.expectedShutdownEnd = time.Unix(0, int64(*word))
	}
	if word := i.getTrailingWordLocked(wordStartedProbeHash); word != nil {
		i.startedProbeHash.Store(*word)
	}
	i.adoption.commit = i.loadPendingCommitLocked()
	i.hasMigrated = i.adoption.commit.epoch > i.key.Epoch
}

func decodeDescription(orphan Orphan) (guestDescription, error) {
	description, err := wire.Decode[guestDescription](orphan.GetDescription())
	if err == nil && description.Version != descriptionVersion {
		err = fmt.Errorf("the guest's description has version %d, expected %d", description.Version, descriptionVersion)
	}
	if count := orphan.GetWords()[wordAdoptionCount]; err == nil && count >= maxAdoptionCount {
		err = fmt.Errorf("VM %s: %d agents in a row have ended while they adopted it", description.Record.Spec.Name, count)
	}
	return description, err
}

// SelectOwner returns the owner of the orphans if they are of the same host as fresh, and otherwise fresh.
func SelectOwner(keeper Keeper, fresh vmrecord.Owner) vmrecord.Owner {
	if keeper != nil {
		for _, orphan := range keeper.ListOrphans() {
			if description, err := decodeDescription(orphan); err == nil && description.Owner.Host == fresh.Host && description.Owner.Name == fresh.Name {
				return description.Owner
			}
		}
	}
	return fresh
}

// keepGuest precedes the guest's first run.
func (i *instance) keepGuest() (err error) {
	if i.Keeper == nil {
		return nil
	}
	record := i.getRecord()
	// These can be large. The adopting agent reads the labels from the group, and the guest has its cloud-init drive.
	record.Spec.Labels, record.Spec.Boot.SSHKeys, record.Spec.Boot.UserData, record.Spec.Ingress = nil, nil, "", nil
	description := guestDescription{
		Version: descriptionVersion, Owner: i.Local, Key: i.key, IsMigrationTarget: i.continuesGuest(), Voters: i.Groups.GetHints(i.key.VM.GetGroup(ids.KindVM)),
		Record: vmrecord.Record{ID: record.ID, Spec: record.Spec, Address: record.Address},
	}
	i.kept, err = i.Keeper.KeepGuest(wire.Encode(description), getTrailingOffset(record)+trailingWordCount, i.guest, i.region)
	return err
}

func (i *instance) storeOutgoingEpoch(epoch ids.Epoch) {
	if i.kept != nil {
		i.kept.GetWords()[wordOutgoingEpoch] = uint64(epoch)
	}
}

func (i *instance) shareMissingSet() {
	if i.kept != nil && !i.isStreamed() {
		i.unshareMissingSet = i.region.ShareMissing(i.getMissingWords())
	}
}

// discardKeptGuest precedes the release of the guest's memory.
func (i *instance) discardKeptGuest() {
	if i.unshareMissingSet != nil {
		i.unshareMissingSet()
	}
	if i.kept != nil {
		i.kept.Discard()
	}
}

// adoption is the state of an instance whose guest an earlier agent has started.
type adoption struct {
	orphan        Orphan
	outgoingEpoch ids.Epoch
	commit        pendingCommit
	// isPending is true until the instance has acted on the VM's record. The instance's mutex guards it.
	isPending bool
}

// registerOrphans precedes all requests, so that the ledger counts the orphans and no epoch of theirs is released.
func (s *Supervisor) registerOrphans() {
	for _, orphan := range s.Keeper.ListOrphans() {
		description, err := decodeDescription(orphan)
		if err == nil {
			err = s.registerOrphan(orphan, description)
		}
		if err != nil {
			s.Logger.Error("cannot adopt a guest of the previous agent", "error", err)
			s.adoptionErrors[description.Key] = err
			s.group.Go(orphan.Discard)
		}
	}
}

func (s *Supervisor) registerOrphan(orphan Orphan, description guestDescription) error {
	record := description.Record
	if description.Owner != s.Local {
		return fmt.Errorf("VM %s was started by host %s", record.Spec.Name, description.Owner.Name)
	}
	releaseMemory, err := s.Ledger.AcquireExisting(GetDemand(record, true))
	if err != nil {
		return fmt.Errorf("VM %s: %w", record.Spec.Name, err)
	}
	var arrival *prepareRequest
	if description.IsMigrationTarget {
		arrival = &prepareRequest{}
	}
	i := newInstance(s, description.Key, record, arrival)
	i.adoption = adoption{orphan: orphan, outgoingEpoch: ids.Epoch(orphan.GetWords()[wordOutgoingEpoch]), isPending: true}
	i.kept = orphan
	i.restoreTrailingWords()
	s.Groups.AddHints(record.ID.GetGroup(ids.KindVM), description.Voters)
	s.instances[i.key] = i
	s.group.Go(func() {
		select {
		case <-s.started:
			i.run(releaseMemory)
		case <-s.ctx.Done():
		}
	})
	return nil
}

// AdoptOrphans follows the last step of the agent's start that can fail. Without it, Close leaves the orphans alone.
func (s *Supervisor) AdoptOrphans() {
	if s.Keeper != nil {
		s.Keeper.ClaimOrphans()
	}
	close(s.started)
}

// orphanRole is what a record without a migration in progress says about a guest.
type orphanRole uint8

const (
	roleNone orphanRole = iota
	roleOwner
	rolePostcopyTarget
	rolePostcopySource
)

func classifyOrphan(record vmrecord.Record, local vmrecord.Owner, epoch, outgoingEpoch ids.Epoch) orphanRole {
	switch isOwner := record.Booted && record.Epoch == epoch && record.Owner == local; {
	case isOwner && record.PageSource.Host != 0:
		return rolePostcopyTarget
	case isOwner:
		return roleOwner
	case record.Epoch == outgoingEpoch && record.PageSource == local:
		return rolePostcopySource
	}
	return roleNone
}

// adoptGuest is the counterpart of bootGuest.
func (i *instance) adoptGuest() error {
	adoptionCount := &i.kept.GetWords()[wordAdoptionCount]
	*adoptionCount++
	if err := i.openOrphan(); err != nil {
		return err
	}
	record, err := i.settleMigration()
	if err != nil {
		return fmt.Errorf("%w: %w", lifecycle.ErrNotOwner, err)
	}
	role := classifyOrphan(record, i.Local, i.key.Epoch, i.adoption.outgoingEpoch)
	switch {
	case i.adoption.commit.epoch > i.key.Epoch && role != rolePostcopySource:
		return lifecycle.ErrNotOwner
	case role == roleNone && record.Epoch == i.key.Epoch && record.Owner == i.Local:
		return errors.New("the guest had not booted")
	case role == roleNone:
		return lifecycle.ErrNotOwner
	case role != roleOwner && i.isStreamed():
		return errors.New("the monitor's post-copy cannot continue")
	}
	i.updateRecord(record)
	if role == rolePostcopySource {
		err = i.continueDeparture(record)
	} else {
		err = i.continueGuest(record, role)
	}
	if err != nil {
		return err
	}
	i.logger.Info("guest adopted", "page_source", record.PageSource.Name)
	i.watchers.Go(func() {
		if workqueue.Sleep(i.ctx, stableAdoptionTime) == nil {
			*adoptionCount = 0
		}
	})
	return nil
}

func (i *instance) openOrphan() error {
	record := i.getRecord()
	i.port = i.OpenPort(i.key.VM, record.Address, i.key.Epoch)
	guest, region, err := i.adoption.orphan.AdoptGuest(i.Drivers[record.Spec.Driver], i.buildDriverConfig(record))
	if err != nil {
		return err
	}
	i.mu.Lock()
	defer i.mu.Unlock()
	i.guest, i.region, i.guestMemory = guest, region, i.Standby.RegisterMemory(region)
	return nil
}

// settleMigration returns a current record in which no migration from or to the guest can commit any more.
func (i *instance) settleMigration() (vmrecord.Record, error) {
	for {
		record, err := retryUntilDecided(i.ctx, func(ctx context.Context) (vmrecord.Record, error) {
			return vmrecord.Type.Read(ctx, i.Groups, i.key.VM)
		})
		if err != nil || record.Migration == nil || record.Epoch != i.key.Epoch && !record.IsMigratingTo(i.key.Epoch) {
			return record, err
		}
		command := vmrecord.AbortMigration(record.Epoch, record.Migration.Epoch, fmt.Sprintf("the agent of host %s has restarted", i.Local.Name))
		if commit := i.adoption.commit; commit.epoch == record.Migration.Epoch {
			if err := workqueue.Sleep(i.ctx, commit.delay); err != nil {
				return record, err
			}
			command = vmrecord.CommitMigration(commit.epoch, record.Migration.Target, commit.isPostcopy)
		}
		if record, err = i.proposeUntilDecided(i.ctx, i.key.VM, command); err == nil && record.Migration == nil || i.ctx.Err() != nil {
			return record, context.Cause(i.ctx)
		}
	}
}

// reattachMemory prefers the guest's own cause if that has ended while no agent ran.
func (i *instance) reattachMemory(missingWords []uint64) error {
	if err := i.region.Reattach(i.guest.GetMapping(), missingWords); err != nil {
		return i.preferExitReason(err)
	}
	return nil
}

// continueGuest connects the guest of the VM's owner.
func (i *instance) continueGuest(record vmrecord.Record, role orphanRole) (err error) {
	i.attachDisk(diskrecord.Handoff{})
	i.startFirewall()
	i.watchers.Go(func() { _ = i.claimAddress(i.ctx) }) // It fails only if a later epoch has the address.
	state, event := lifecycle.State{Guest: lifecycle.GuestStarting}, lifecycle.Booted
	if role == rolePostcopyTarget {
		state, event, err = lifecycle.NewAdoptedTarget(), lifecycle.TargetResumed, i.continueArrival(record)
	} else {
		err = i.reattachMemory(nil)
	}
	if err != nil {
		return err
	}
	i.region.Activate()
	if i.incoming != nil {
		if close(i.incoming.committed); i.isStreamed() {
			i.trackZeroPages()
		}
		err = i.guest.Resume(i.ctx, nil)
	} else {
		err = i.guest.Boot(i.ctx, record.BootID)
	}
	if err != nil {
		return i.getExitReason(err)
	}
	i.port.Deliver(i.deliverPackets)
	i.startStandby(nil)
	i.superviseGuest()
	i.finishAdoption(state, lifecycle.Event{Kind: event})
	return nil
}

func (i *instance) continueArrival(record vmrecord.Record) error {
	if err := i.reattachMemory(i.getMissingWords()); err != nil {
		return err
	}
	i.shareMissingSet()
	receiver := i.Migrations.ResumeReceiver(i.key, i.region)
	i.mu.Lock()
	defer i.mu.Unlock()
	i.incoming.source = record.PageSource
	i.incoming.incomingTransfer = incomingTransfer{receiver: receiver, closeReceiver: receiver.Close, handoff: migration.Handoff{Postcopy: true}}
	i.watchers.Go(i.monitorSource)
	return nil
}

// continueDeparture serves the pages of a parked guest, which stays disconnected.
func (i *instance) continueDeparture(record vmrecord.Record) error {
	if err := i.reattachMemory(nil); err != nil {
		return err
	}
	i.mu.Lock()
	o := i.newOutgoingMigrationLocked(MigrationRequest{Key: i.key, Target: record.Owner})
	i.outgoing, i.pid, o.targetKey.Epoch, o.pauseTime = o, i.guest.GetMapping().PID, record.Epoch, o.startTime
	i.mu.Unlock()
	o.resumeSender()
	i.operations.Go(o.monitorTarget)
	i.finishAdoption(lifecycle.NewAdoptedSource(record.Epoch), lifecycle.Event{Kind: lifecycle.CommitReported, Epoch: record.Epoch})
	return nil
}

// finishAdoption also acts on the records that have arrived meanwhile.
func (i *instance) finishAdoption(state lifecycle.State, event lifecycle.Event) {
	i.mu.Lock()
	if i.adoption.isPending = false; i.state.Guest != lifecycle.GuestEnded {
		state.IsSuperseded = i.state.IsSuperseded
		i.state = state
		i.dispatchEventLocked(event)
	}
	record := i.record
	i.mu.Unlock()
	i.updateRecord(record)
	i.OnChange()
}

// resumeSender replaces the sender of a committed post-copy, after a restart of either end's agent.
func (o *outgoingMigration) resumeSender() {
	o.closeSender()
	sender := o.Migrations.ResumeSender(o.targetKey, o.request.Target.Host, o.region)
	o.mu.Lock()
	defer o.mu.Unlock()
	o.sender, o.closeSender = sender, sender.Close
	sender.HoldPostcopy(o.isHeld)
	o.applyOptionsLocked()
}

// retryRejectedSender reports whether it has replaced a sender that failed with err.
func (o *outgoingMigration) retryRejectedSender(err error) bool {
	if !errors.Is(err, migration.ErrRejected) || o.isStreamed() || workqueue.Sleep(o.migrationCtx, retryDelay) != nil {
		return false
	}
	o.resumeSender()
	return true
}

// mayServePages reports whether the instance is the source of the migration with epoch, or may turn out to be.
func (i *instance) mayServePages(epoch ids.Epoch) bool {
	i.mu.Lock()
	defer i.mu.Unlock()
	return i.state.Outgoing.Epoch == epoch || i.adoption.isPending && i.adoption.outgoingEpoch == epoch
}
