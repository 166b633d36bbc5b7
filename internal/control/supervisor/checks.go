package supervisor

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/zeebo/xxh3"

	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/control/lifecycle"
	"evac/internal/format/wire"
	"evac/internal/vm/driver"
	"evac/internal/vm/guestcheck"
)

// unresponsiveTimeout is how long a guest process may leave its driver without an answer.
const unresponsiveTimeout = 5 * time.Second

func (i *instance) areChecksSuspended() bool {
	i.mu.Lock()
	defer i.mu.Unlock()
	i.updateLinkLimitLocked()
	return i.state.Guest != lifecycle.GuestRunning || i.state.GetInterference() != "" || i.record.Intent != vmrecord.IntentRunning
}

// isProbeSuspended includes a guest that was warned of a restart or asked to stop, because a shutdown ends its services
// first. After the warning or the request has ended, only a shutdown that began before can be in progress.
func (i *instance) isProbeSuspended() bool {
	i.mu.Lock()
	now := time.Now()
	mayShutDown := !i.warning.RestartTime.IsZero() || i.isShuttingDownForRestartLocked() ||
		now.Before(i.record.ExpectedShutdownEnd) && now.Sub(i.warningEndTime) < restartShutdownTime ||
		now.Before(i.shutdownDeadline) || now.Sub(i.record.GetStopCancelTime()) < restartShutdownTime
	mayRefuseClients := i.record.IsDraining()
	i.mu.Unlock()
	return mayShutDown || mayRefuseClients || i.areChecksSuspended()
}

func (i *instance) hasUnreadOutput(minDelay time.Duration) bool {
	inspector, ok := i.guest.(driver.OutputInspector)
	return ok && inspector.HasUnreadOutput(minDelay)
}

// classifyFailure returns the cause for an error of CheckHealth, and how long that error must last.
func classifyFailure(failure error) (vmrecord.Cause, time.Duration) {
	if expiry, ok := errors.AsType[*driver.WatchdogError](failure); ok {
		return vmrecord.CauseGuestWatchdog, expiry.Timeout
	} else if errors.Is(failure, driver.ErrPanicked) {
		return vmrecord.CauseGuestPanic, 0
	}
	return vmrecord.CauseGuestUnresponsive, unresponsiveTimeout
}

// superviseProcess stops the instance when its driver finds the guest frozen, hung or panicked.
func (i *instance) superviseProcess(checker driver.HealthChecker) {
	failure := guestcheck.Check{
		Run: checker.CheckHealth, PID: i.pid, Requests: &i.requests, HasUnreadOutput: i.hasUnreadOutput,
		// A frozen guest never parks, so the migrations of an evacuation would hide it.
		IsSuspended: func() bool { return i.areChecksSuspended() && i.getState().Outgoing.Step != lifecycle.OutgoingPausing },
		GetTimeout: func(failure error) time.Duration {
			_, timeout := classifyFailure(failure)
			return timeout
		},
	}.WaitForFailure(i.ctx)
	if errors.Is(failure, guestcheck.ErrNoAnswer) {
		failure = fmt.Errorf("the guest process has not answered for %v", unresponsiveTimeout)
	}
	if failure != nil {
		cause, _ := classifyFailure(failure)
		i.requestStop(&stopReason{cause: cause, message: failure.Error()})
	}
}

// superviseProbe stops the instance when the probe of its spec fails. A changed probe starts like a new boot's.
func (i *instance) superviseProbe() {
	for i.ctx.Err() == nil {
		ctx, cancel := context.WithCancel(i.ctx)
		i.mu.Lock()
		probe := i.record.Spec.Probe
		i.restartProbe = cancel
		i.mu.Unlock()
		i.hasProbeFailed.Store(false)
		i.storeStartedProbe(probe, i.startedProbeHash.Load() == hashProbe(probe))
		if probe.Port != 0 {
			if failure := i.newProbeCheck(probe).WaitForFailure(ctx); failure != nil {
				i.requestStop(&stopReason{cause: vmrecord.CauseProbeFailure, message: fmt.Sprintf("the probe of port %d failed: %v", probe.Port, failure)})
			}
		}
		<-ctx.Done()
	}
}

func hashProbe(probe vmrecord.Probe) uint64 { return xxh3.Hash(wire.Encode(probe)) }

// storeStartedProbe records, also for the next agent, whether probe has ended its start timeout.
func (i *instance) storeStartedProbe(probe vmrecord.Probe, hasPassed bool) {
	var hash uint64
	if hasPassed {
		hash = hashProbe(probe)
	}
	i.startedProbeHash.Store(hash)
	i.mu.Lock()
	defer i.mu.Unlock()
	if word := i.getTrailingWordLocked(wordStartedProbeHash); word != nil {
		*word = hash
	}
}

func (i *instance) newProbeCheck(probe vmrecord.Probe) guestcheck.Check {
	return guestcheck.Check{
		PID: i.pid, Requests: &i.requests, HasUnreadOutput: i.hasUnreadOutput, IsSuspended: i.isProbeSuspended,
		Run: func(ctx context.Context) error {
			ctx, cancel := context.WithTimeoutCause(ctx, probe.FailureTimeout, guestcheck.ErrNoAnswer)
			defer cancel()
			err := i.prober.ProbePort(ctx, i.guest.DeliverPackets, uint16(probe.Port), probe.HTTPPath)
			if i.hasProbeFailed.Store(err != nil); err == nil {
				i.passedProbe.Store(&probe)
				i.storeStartedProbe(probe, true)
				i.reportPassedProbe()
			} else {
				i.passedProbe.Store(nil)
			}
			return err
		},
		GetTimeout: func(error) time.Duration {
			if i.startedProbeHash.Load() != 0 {
				return probe.FailureTimeout
			}
			return max(probe.StartTimeout, probe.FailureTimeout)
		},
	}
}

// checkWaitingGuest returns nil at once unless the instance awaits a handoff. A monitor that receives its own stream
// has shown by that that it runs.
func (i *instance) checkWaitingGuest(ctx context.Context) error {
	if i.getState().Incoming.Step != lifecycle.IncomingReceiving || i.isStreamed() {
		return nil
	}
	checker, ok := i.guest.(driver.HealthChecker)
	if !ok {
		return nil
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(i.ctx, cancel)()
	return checker.CheckHealth(ctx)
}
