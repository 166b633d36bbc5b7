// Package rolloutstep takes one VM through its vmrecord.Rollout. The leader of the VM's group does that, so a rollout that
// has begun ends without its caller, and continues after the loss of any host.
//
// Each step is chosen from the record alone, is idempotent, and ends with a command that requires the phase for which it
// was chosen. Two hosts that both believe that they lead therefore only repeat work.
//
// No content of the disk is overwritten before a snapshot has it: neither the former one, nor what a new guest has written.
//
// # Failures
//
// A guest without a probe is ready only after it has run for 3 s. A rollout fails:
//   - after 5 s if the image has no boot sector, and after 2 minutes if the guest never uses the network;
//   - after the probe's start timeout, and at once if the guest exits, panics, reboots or powers off;
//   - after a minute if no host has capacity, or the snapshot or the copy keeps failing.
//
// A disk that has grown stays larger in a rollback. The phase failed follows on_failure: keep, a rollback that has failed
// for 30 minutes, or a forced recovery.
package rolloutstep

import (
	"fmt"
	"slices"
	"time"

	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/control/supervisor"
)

const (
	// placementTimeout is how long a new guest may wait for a host, and readinessTimeout how long it may take beyond the
	// start timeout of its probe.
	placementTimeout = time.Minute
	readinessTimeout = 5 * time.Minute
	// minRunTime is how long a guest without a probe must have run to be ready.
	minRunTime = 3 * time.Second
	// maxStartFailureCount allows for starts that fail because of their hosts.
	maxStartFailureCount = 3
	// A step that has failed for stepFailureTimeout fails the rollout. A rollback has no alternative, and so tries for longer.
	stepFailureTimeout     = time.Minute
	rollbackFailureTimeout = 30 * time.Minute
)

type action uint8

const (
	// actionWait lasts until the record changes, and actionPoll until the next poll of the guest.
	actionWait action = iota
	actionPoll
	// actionAdvance only enters the next phase, and actionSaveDisk takes the snapshot before that. The actions after actionAdvance copy the disk.
	actionAdvance
	actionSaveDisk
	actionWriteSource
	actionRestoreSnapshot
)

type step struct {
	action action
	// next and failure are the arguments of vmrecord.AdvanceRollout.
	next    vmrecord.RolloutPhase
	failure string
}

// chooseStep takes a record with an active rollout, and what its owner has said about the guest.
func chooseStep(record *vmrecord.Record, guest supervisor.Readiness, now time.Time) step {
	rollout := record.Rollout
	needsCopy := rollout.Source != "" && !record.HasRolloutCopied()
	switch {
	case rollout.Phase == vmrecord.RolloutVerifying:
		return judgeGuest(record, guest, now)
	case record.ValidateStopped() != nil:
		return step{}
	case rollout.Phase == vmrecord.RolloutDraining && rollout.Source != "":
		return step{action: actionSaveDisk, next: vmrecord.RolloutWriting}
	case rollout.Phase == vmrecord.RolloutDraining:
		return step{action: actionAdvance, next: vmrecord.RolloutWriting}
	case rollout.Phase == vmrecord.RolloutRollingBack && needsCopy:
		return step{action: actionRestoreSnapshot}
	case rollout.Phase == vmrecord.RolloutRollingBack:
		return step{action: actionAdvance, next: vmrecord.RolloutRolledBack}
	case needsCopy:
		return step{action: actionWriteSource}
	case rollout.ShouldRun:
		return step{action: actionAdvance, next: vmrecord.RolloutVerifying}
	}
	return step{action: actionAdvance, next: vmrecord.RolloutDone}
}

func judgeGuest(record *vmrecord.Record, guest supervisor.Readiness, now time.Time) step {
	failure := findGuestFailure(record, guest)
	hasRunLongEnough := record.Spec.Probe.Port != 0 || now.Sub(record.BootTime).Abs() >= minRunTime
	switch age, timeout := now.Sub(findAttemptTime(record)), readinessTimeout+record.Spec.Probe.StartTimeout; {
	case failure != "":
	case record.Booted && guest.IsReady && hasRunLongEnough:
		return step{action: actionAdvance, next: vmrecord.RolloutDone}
	case !record.HasOwner() && record.WaitReason != "" && age >= placementTimeout:
		failure = "the new guest cannot start: " + record.WaitReason
	case age >= timeout:
		failure = fmt.Sprintf("the new guest was not ready after %v", timeout)
	default:
		return step{action: actionPoll}
	}
	if record.Rollout.KeepsFailedGuest {
		return step{actionAdvance, vmrecord.RolloutFailed, failure}
	}
	return step{actionAdvance, vmrecord.RolloutRollingBack, failure}
}

// findAttemptTime returns when the verification began, or began again because the new guest had lost its host.
func findAttemptTime(record *vmrecord.Record) time.Time {
	for _, event := range slices.Backward(record.Events) {
		if event.Type == vmrecord.EventEvicted && event.Time.After(record.Rollout.PhaseTime) {
			return event.Time
		}
	}
	return record.Rollout.PhaseTime
}

// findGuestFailure returns the empty string for a guest that only its host has failed.
func findGuestFailure(record *vmrecord.Record, guest supervisor.Readiness) string {
	if record.Intent != vmrecord.IntentRunning {
		return "the new guest has powered off"
	} else if guest.BootFailure != "" {
		return "the new guest does not boot: " + guest.BootFailure
	}
	for _, event := range slices.Backward(record.Events) {
		if event.Type != vmrecord.EventEvicted {
			continue
		} else if record.FailureCount >= maxStartFailureCount || record.FailureCount > 0 && event.Cause.IsGuestFailure() {
			return fmt.Sprintf("the new guest has failed with %s: %s", event.Cause, event.Message)
		}
		break
	}
	return ""
}

// ChooseRollbackPhase returns the phase that follows the failure or the cancellation of a rollout in phase.
func ChooseRollbackPhase(phase vmrecord.RolloutPhase) vmrecord.RolloutPhase {
	if phase == vmrecord.RolloutDraining {
		return vmrecord.RolloutRolledBack
	}
	return vmrecord.RolloutRollingBack
}

// chooseStepAfterFailure takes a phase whose step has kept failing for duration. It returns actionWait for another attempt.
func chooseStepAfterFailure(phase vmrecord.RolloutPhase, duration time.Duration, err error) step {
	switch {
	case phase == vmrecord.RolloutRollingBack && duration >= rollbackFailureTimeout:
		return step{actionAdvance, vmrecord.RolloutFailed, fmt.Sprintf("the rollback has failed too: %.500s", err)}
	case phase <= vmrecord.RolloutWriting && duration >= stepFailureTimeout:
		return step{actionAdvance, ChooseRollbackPhase(phase), fmt.Sprintf("%.500s", err)}
	}
	return step{}
}
