package supervisor

import (
	"context"
	"errors"
	"fmt"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/memory/migration"
	"evac/internal/network/linksched"
	"evac/internal/network/transport"
	"evac/internal/vm/driver"
	"evac/internal/vm/guestcheck"
)

const (
	// bootTimeout is how long a guest may stay off the network before it counts as not booted.
	bootTimeout = 2 * time.Minute
	// bootSectorTimeout lets a guest that has erased its boot sector while it runs answer on the network first.
	bootSectorTimeout = 5 * time.Second
	// probeReportDelay is how long after a boot a probe that has not passed yet is not reported.
	probeReportDelay = time.Minute
)

// superviseBoot keeps i.bootFailure current until the guest has booted. It never stops the guest, whose console shows the cause.
func (i *instance) superviseBoot(checker driver.BootChecker) {
	ctx, cancel := context.WithCancel(i.ctx)
	defer cancel()
	defer i.bootFailure.Store(nil)
	check := guestcheck.Check{
		PID: i.pid, Requests: &i.requests, IsSuspended: i.areChecksSuspended,
		Run: func(ctx context.Context) error {
			err := checker.CheckBoot(ctx)
			if err == nil {
				i.hasBooted.Store(true)
				cancel()
			}
			return err
		},
		GetTimeout: func(failure error) time.Duration {
			if errors.Is(failure, driver.ErrNoBootSector) {
				return bootSectorTimeout
			}
			return bootTimeout
		},
	}
	for ctx.Err() == nil {
		if failure := check.WaitForFailure(ctx); failure != nil {
			i.bootFailure.Store(new(failure.Error()))
		}
	}
}

// describeUnpassedProbe takes the record of a VM whose probe has failed in every attempt since its boot or the probe's
// change. It returns the empty string while that is normal for a guest that starts.
func describeUnpassedProbe(record vmrecord.Record, now time.Time) string {
	isStarting := now.Sub(record.BootTime) < probeReportDelay && record.FailureCount == 0
	if isStarting || record.Intent != vmrecord.IntentRunning {
		return ""
	}
	return fmt.Sprintf("the probe of port %d has not passed yet", record.Spec.Probe.Port)
}

// reportPassedProbe lets clients find the VM by its labels. It does not block, and the next passed probe repeats a failed report.
func (i *instance) reportPassedProbe() {
	if record := i.getRecord(); record.IsProbePending && record.Epoch == i.key.Epoch && !i.isReportingProbe.Swap(true) {
		i.watchers.Go(func() {
			defer i.isReportingProbe.Store(false)
			ctx, cancel := context.WithTimeout(i.ctx, attemptTimeout)
			defer cancel()
			if _, err := vmrecord.Type.Propose(ctx, i.Groups, i.key.VM, vmrecord.PassProbe(i.key.Epoch)); err != nil {
				i.logger.Debug("reporting the passed probe failed and will be repeated", "error", err)
			}
		})
	}
}

// Readiness says whether a guest can take clients.
type Readiness struct {
	// IsReady reports a guest that runs, has booted and passes its probe, if it has one.
	IsReady bool `cbor:"1,keyasint,omitempty"`
	// BootFailure is that of InstanceStatus.
	BootFailure string `cbor:"2,keyasint,omitempty"`
}

// ReadinessMethod returns the Readiness of an instance.
var ReadinessMethod = transport.Method[migration.Key, Readiness]{Name: "supervisor.readiness", Class: linksched.ClassControl}

func (s *Supervisor) handleReadiness(_ context.Context, _ ids.HostID, key migration.Key) (Readiness, error) {
	status, err := s.GetInstanceStatus(key)
	return status.GetReadiness(), err
}

// GetReadiness returns the Readiness of the guest.
func (s InstanceStatus) GetReadiness() Readiness {
	return Readiness{IsReady: s.Running && s.HasBooted && (s.Record.Spec.Probe.Port == 0 || s.HasProbePassed), BootFailure: s.BootFailure}
}
