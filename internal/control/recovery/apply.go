package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"evac/internal/base/ids"
	"evac/internal/cluster/multiraft"
	"evac/internal/cluster/ownership/addressrecord"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/disk/diskcopy"
	"evac/internal/format/wire"
)

// applyPlan returns the groups that it has rebuilt. It changes plan.Action if a group or a host behaves otherwise than in e.
func (r *run) applyPlan(ctx context.Context, e *Evidence, plan *Plan) (rebuilt []ids.GroupID, err error) {
	switch plan.Action {
	case ActionRefuse:
		return nil, plan.Err
	case ActionDelete:
		<-r.catalogDone
		// The hosts that have the VM's replicas find the tombstone, and remove them.
		return nil, cmp.Or(r.Catalog.Remove(ctx, e.Record.Spec.Name, e.Record.ID, nil), plan.Err)
	case ActionNone:
		return nil, r.resumeDisk(ctx, e)
	}
	rebuilt, err = r.rebuildGroups(ctx, listGroups(e.Record.ID, plan.Groups), func(group ids.GroupID, agents []ids.HostID) error {
		return r.rebuildVMGroup(ctx, e, *plan, group, agents)
	})
	if err == nil && len(rebuilt) == 0 && len(plan.Groups) > 0 && plan.Action == ActionRecover && !e.NeedsDisk && e.Record.RecoveryBlock == nil {
		plan.Action = ActionNone // The majorities have returned.
		return nil, nil
	}
	if err == nil {
		err = r.commitPlan(ctx, e, *plan)
	}
	if err == nil && plan.Action == ActionRecover {
		err = r.restoreDisk(ctx, e, *plan)
	}
	if silence, isSilent := errors.AsType[*diskcopy.SilenceError](err); isSilent {
		plan.Action, err = ActionBlock, r.blockAfterSilence(ctx, e, *plan, silence.Hosts)
	}
	return rebuilt, describeFailure(*plan, err)
}

// describeFailure returns the error of the recovery, given that of the last stage.
func describeFailure(plan Plan, err error) error {
	switch {
	case errors.Is(err, multiraft.ErrGroupNotFound):
		return fmt.Errorf("%w: %w", ErrDeleted, err)
	case err == nil, errors.Is(err, multiraft.ErrGroupUnknown) && plan.Err != nil:
		return plan.Err
	case plan.Err != nil:
		return fmt.Errorf("%w; %w", plan.Err, err)
	case len(plan.Losses) > 0:
		return fmt.Errorf("%w; the recovery may have taken effect, and %s", err, strings.Join(plan.Losses, "; "))
	}
	return err
}

// rebuildGroups calls rebuildGroup for each of groups in parallel, and returns those that had not regained a majority.
func (r *run) rebuildGroups(ctx context.Context, groups []ids.GroupID, rebuildGroup func(ids.GroupID, []ids.HostID) error) (rebuilt []ids.GroupID, err error) {
	errs := make([]error, len(groups))
	var rebuilds sync.WaitGroup
	for index, group := range groups {
		rebuilds.Go(func() {
			// A member that other agents still reach may have a majority, or the only copy of a commit.
			r.repeatWhileSilent(ctx, func() bool {
				errs[index] = rebuildGroup(group, r.listAgents())
				return errors.Is(errs[index], multiraft.ErrMemberSilent)
			})
		})
	}
	rebuilds.Wait()
	for index, groupErr := range errs {
		switch {
		case groupErr == nil:
			rebuilt = append(rebuilt, groups[index])
		case errors.Is(groupErr, multiraft.ErrMemberSilent):
			err = cmp.Or(err, fmt.Errorf("%w; send the request to another agent, or stop that host", groupErr))
		case !errors.Is(groupErr, multiraft.ErrHasQuorum) && !errors.Is(groupErr, multiraft.ErrGroupExists):
			err = cmp.Or(err, groupErr)
		}
	}
	return rebuilt, err
}

// rebuildVMGroup gives the new generation its part of plan before it answers any request.
func (r *run) rebuildVMGroup(ctx context.Context, e *Evidence, plan Plan, group ids.GroupID, agents []ids.HostID) error {
	record, report := e.Record, vmrecord.ApplyRecovery(plan.Epoch, plan.Outcome)
	var commands [][]byte
	switch {
	case group.Kind == ids.KindDisk:
		return r.Disks.RebuildGroup(ctx, record.ID, agents, plan.Voters, *plan.Disk)
	case group.Kind == ids.KindVM:
		commands = [][]byte{wire.Encode(vmrecord.TrimEvents(0)), wire.Encode(report)}
	case plan.AddressEpoch > 0:
		// The owner of a superseded generation may be running, and must not get the route under its old epoch.
		commands = [][]byte{wire.Encode(addressrecord.SetOwner(0, plan.AddressEpoch))}
	}
	if err := r.Groups.ForceRecover(ctx, group, agents, commands...); !errors.Is(err, multiraft.ErrGroupUnknown) || len(plan.Voters) == 0 {
		return err
	}
	if group.Kind == ids.KindAddress {
		address := addressrecord.Record{Address: record.Address, AddressGeneration: record.AddressGeneration}
		return addressrecord.Type.Recreate(ctx, r.Groups, record.ID, agents, plan.Voters, address)
	}
	// An event needs the number of its generation, so the first one comes from commitPlan. The VM waits for that.
	plan.Outcome.Block = cmp.Or(plan.Outcome.Block, &vmrecord.RecoveryBlock{Reason: "its recovery is running or was interrupted; repeat it"})
	if err := vmrecord.Apply(&record, vmrecord.ApplyRecovery(plan.Epoch-1, plan.Outcome)); err != nil {
		return err
	}
	record.Events, record.OldestEventSequence = nil, 1
	return vmrecord.Type.Recreate(ctx, r.Groups, record.ID, agents, plan.Voters, record)
}

// commitPlan gives plan to the groups that were not rebuilt. The disk goes first, because the VM may start right after its commit.
func (r *run) commitPlan(ctx context.Context, e *Evidence, plan Plan) error {
	vm, epoch := e.Record.ID, plan.Epoch
	if plan.Disk != nil {
		if err := r.Disks.CommitSelection(ctx, vm, *plan.Disk); err != nil {
			return err
		}
	}
	var address addressrecord.Record
	var addressErr error
	if plan.Action != ActionBlock && e.Record.Intent != vmrecord.IntentDeleted {
		address, addressErr = addressrecord.Type.Read(ctx, r.Groups, vm)
	}
	// The record is read last, so that only a lost epoch can exceed its LastEpoch.
	record, err := vmrecord.Type.Read(ctx, r.Groups, vm)
	if err := cmp.Or(addressErr, err); err != nil {
		return err
	}
	if address.Epoch > record.LastEpoch {
		epoch = max(epoch, address.Epoch+epochGap)
	}
	block := plan.Outcome.Block
	if isRepeatedBlock := block != nil && len(plan.Groups) == 0 && block.IsEqual(record.RecoveryBlock); record.LastEpoch < epoch && !isRepeatedBlock {
		record, err = vmrecord.Type.Propose(ctx, r.Groups, vm, vmrecord.ApplyRecovery(epoch, plan.Outcome))
	}
	if err == nil && block == nil {
		return record.ValidateNotBlocked() // A concurrent recovery may have committed first.
	}
	return err
}

func (r *run) restoreDisk(ctx context.Context, e *Evidence, plan Plan) error {
	if plan.Disk != nil {
		if err := r.Disks.RestoreReplica(ctx, e.Record.ID, *plan.Disk); err != nil {
			if advice := adviseSources(e); advice != "" && !plan.Disk.IsNamed {
				return fmt.Errorf("%w; if a repetition fails too, %s", err, advice)
			}
			return err
		}
	}
	return r.resumeDisk(ctx, e)
}

// resumeDisk does nothing unless the operator has named the VM.
func (r *run) resumeDisk(ctx context.Context, e *Evidence) error {
	if !r.request.IsForOneVM || e.Record.Intent == vmrecord.IntentDeleted {
		return nil
	}
	return r.Disks.ResumeDisk(ctx, e.Record.ID, len(r.request.Sources) > 0)
}

// blockAfterSilence blocks a VM whose copies on hosts were in the evidence, but have not taken part in the last stage.
func (r *run) blockAfterSilence(ctx context.Context, e *Evidence, plan Plan, hosts []ids.HostID) error {
	silent := *e
	silent.Disk.SilentHosts = slices.Concat(e.Disk.SilentHosts, hosts)
	plan.Outcome.Block = findBlock(&silent, Request{}, sourceChoice{})
	_, err := vmrecord.Type.Propose(ctx, r.Groups, e.Record.ID, vmrecord.ApplyRecovery(plan.Epoch+epochGap, plan.Outcome))
	return errors.Join(fmt.Errorf("%w: %s", ErrBlocked, plan.Outcome.Block.Reason), err)
}
