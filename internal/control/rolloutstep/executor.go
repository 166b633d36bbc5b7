package rolloutstep

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/control/backup"
	"evac/internal/control/provision"
	"evac/internal/control/supervisor"
	"evac/internal/memory/migration"
)

const (
	pollInterval = 250 * time.Millisecond
	// callTimeout bounds a step that copies no data.
	callTimeout = 5 * time.Second
	// failedSuffix ends the name of the snapshot of what a guest has written before its rollback.
	failedSuffix = "-failed"
)

// Executor runs until it is closed.
type Executor struct {
	provisioner *provision.Provisioner
	backups     *backup.Service
	logger      *slog.Logger
	queue       *workqueue.Queue[ids.VMID]
	unsubscribe func()
	// failures has a stepFailure for each VM whose latest step has failed.
	failures sync.Map
}

// stepFailure is the first of the failures in a row of the phase that began at phaseTime.
type stepFailure struct{ phaseTime, time time.Time }

// Start advances the rollouts of the VMs whose groups this host leads.
func Start(backups *backup.Service, logger *slog.Logger) *Executor {
	e := &Executor{provisioner: backups.Provisioner, backups: backups, logger: logger}
	e.queue = workqueue.New(logger.With("queue", "rollouts"), e.advanceRollout)
	enqueue := func(group ids.GroupID) { e.queue.Add(ids.VMID(group.Key)) }
	e.unsubscribe = e.provisioner.Groups.OnChange(ids.KindVM, enqueue)
	for _, info := range e.provisioner.Groups.ListLocalGroups() {
		if info.Group.Kind == ids.KindVM {
			enqueue(info.Group)
		}
	}
	return e
}

// Close waits for the running steps.
func (e *Executor) Close() {
	e.unsubscribe()
	e.queue.Close()
}

func (e *Executor) advanceRollout(ctx context.Context, vm ids.VMID) error {
	for {
		record, info, _ := vmrecord.Type.GetLocal(e.provisioner.Groups, vm)
		if !info.IsLeader || !record.Rollout.IsActive() || record.Intent == vmrecord.IntentDeleted {
			e.failures.Delete(vm)
			return nil
		}
		chosen := chooseStep(&record, e.fetchReadiness(ctx, record), time.Now())
		if chosen.action != actionPoll {
			return e.handleOutcome(ctx, record, e.runStepWithinPhase(ctx, record, chosen))
		} else if err := workqueue.Sleep(ctx, pollInterval); err != nil {
			return err
		}
	}
}

// fetchReadiness returns the zero value unless the owner of a new guest answers.
func (e *Executor) fetchReadiness(ctx context.Context, record vmrecord.Record) supervisor.Readiness {
	if record.Rollout.Phase != vmrecord.RolloutVerifying || !record.Booted {
		return supervisor.Readiness{}
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	readiness, _ := supervisor.ReadinessMethod.Call(ctx, e.backups.Transport, record.Owner.Host, migration.Key{VM: record.ID, Epoch: record.Epoch})
	return readiness
}

// handleOutcome returns stepErr, which makes the queue repeat the step, unless it has failed for too long.
func (e *Executor) handleOutcome(ctx context.Context, record vmrecord.Record, stepErr error) error {
	if stepErr == nil {
		e.failures.Delete(record.ID)
		return nil
	}
	stored, _ := e.failures.Load(record.ID)
	first, _ := stored.(stepFailure)
	if !first.phaseTime.Equal(record.Rollout.PhaseTime) {
		first = stepFailure{record.Rollout.PhaseTime, time.Now()}
		e.failures.Store(record.ID, first)
		e.logger.Warn("a step of a rollout failed and will be repeated", "vm", record.Spec.Name, "error", stepErr)
	}
	if chosen := chooseStepAfterFailure(record.Rollout.Phase, time.Since(first.time), stepErr); chosen.action != actionWait {
		return e.runStep(ctx, record, chosen)
	}
	return stepErr
}

// runStepWithinPhase cancels the step when the rollout leaves the phase of record, as after an undo. That change enqueues the next step.
func (e *Executor) runStepWithinPhase(ctx context.Context, record vmrecord.Record, chosen step) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	hasPhaseEnded := func() bool {
		current, _, exists := vmrecord.Type.GetLocal(e.provisioner.Groups, record.ID)
		return exists && !current.Rollout.IsAtStepOf(record.Rollout)
	}
	go func() {
		defer cancel()
		for workqueue.SleepWhileActive(ctx, pollInterval) && !hasPhaseEnded() {
		}
	}()
	if chosen.action > actionAdvance && record.Rollout.WasRunning {
		defer e.provisioner.HoldFormerMemory(ctx, record)()
	}
	if err := e.runStep(ctx, record, chosen); !hasPhaseEnded() {
		return err
	}
	return nil
}

func (e *Executor) runStep(ctx context.Context, record vmrecord.Record, chosen step) error {
	switch chosen.action {
	case actionWait:
		return nil
	case actionWriteSource:
		return e.overwriteDisk(ctx, record, record.Rollout.Source)
	case actionRestoreSnapshot:
		return e.restoreSnapshot(ctx, record)
	case actionSaveDisk:
		if _, err := e.backups.CreateSnapshot(ctx, record, record.Rollout.Snapshot); err != nil {
			return err
		}
	}
	_, err := e.proposeStep(ctx, record, func(current vmrecord.Record) vmrecord.Command {
		return vmrecord.AdvanceRollout(current.Revision, chosen.next, chosen.failure)
	})
	return err
}

// proposeStep fails if the rollout has made progress since observed, or another guest has booted.
func (e *Executor) proposeStep(ctx context.Context, observed vmrecord.Record, buildCommand func(vmrecord.Record) vmrecord.Command) (vmrecord.Record, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	return e.provisioner.ChangeRecord(ctx, observed.ID, func(current vmrecord.Record) (vmrecord.Command, error) {
		if !current.Rollout.IsAtStepOf(observed.Rollout) || current.BootID != observed.BootID {
			return vmrecord.Command{}, fmt.Errorf("the rollout of VM %s has changed: %w", current.Spec.Name, vmrecord.ErrConflict)
		}
		return buildCommand(current), nil
	})
}

func (e *Executor) overwriteDisk(ctx context.Context, record vmrecord.Record, source string) error {
	record, err := e.proposeStep(ctx, record, func(current vmrecord.Record) vmrecord.Command {
		return vmrecord.BeginRolloutImport(current, source)
	})
	if err != nil {
		return err
	}
	return e.backups.CompleteImport(ctx, record)
}

func (e *Executor) restoreSnapshot(ctx context.Context, record vmrecord.Record) error {
	rollout := record.Rollout
	snapshot, err := e.backups.FindSnapshot(ctx, record, rollout.Snapshot, 0)
	if err == nil && rollout.HasStarted && !record.HasUnfinishedImport() {
		_, err = e.backups.CreateSnapshot(ctx, record, rollout.Snapshot+failedSuffix)
	}
	if err != nil {
		return err
	}
	return e.overwriteDisk(ctx, record, snapshot.Manifest)
}
