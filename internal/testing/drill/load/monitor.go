package load

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"syscall"
	"time"

	"evac/internal/base/workqueue"
	"evac/internal/testing/drill/history"
)

const (
	monitorInterval        = time.Second
	probingMonitorInterval = 100 * time.Millisecond
	// stallTimeout is the wait for VM.INFO after which new connections are tried.
	stallTimeout = 300 * time.Millisecond
	// maxMoveCheckDelay is how long the checks after a move wait for the VM's probe to stop. They
	// wait because VM.VERIFY would fault in every page during post-copy and distort the measures.
	maxMoveCheckDelay = 20 * time.Second
)

func isLocalResourceError(err error) bool {
	return errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE) || errors.Is(err, syscall.EADDRNOTAVAIL)
}

// monitorGuest polls VM.INFO. A probe session polls only while it probes or finishes.
func (s *session) monitorGuest() {
	timer := time.NewTimer(0)
	defer timer.Stop()
	for {
		select {
		case <-s.monitorContext.Done():
			return
		case <-s.monitorWakeup:
		case <-timer.C:
		}
		if s.role == roleProbe && !s.isProbing() && s.loadContext.Err() == nil {
			s.monitorPool.resizePool(0)
			continue
		}
		s.monitorPool.resizePool(1)
		s.sampleGuest()
		// The minimum interval bounds the polling that a burst of wakeups causes.
		workqueue.SleepWhileActive(s.monitorContext, probingMonitorInterval)
		if s.role == roleProbe || !s.getGuest().filled {
			timer.Reset(0)
		} else {
			timer.Reset(monitorInterval - probingMonitorInterval)
		}
	}
}

// sampleGuest returns when the guest has answered VM.INFO on any connection.
func (s *session) sampleGuest() {
	ctx, markAnswered := context.WithCancel(s.monitorContext)
	defer markAnswered()
	if c := s.monitorPool.getConnection(0); c != nil {
		if s.role == rolePrimary {
			c.sendCounterIncrement()
		}
		if c.sendCommand(formatArguments("VM.INFO"), false, func(answer reply, sent, ended history.Time, err error) {
			if err == nil {
				s.recordSample(answer, sent, ended)
				markAnswered()
			}
		}) {
			timer := time.NewTimer(stallTimeout)
			select {
			case <-ctx.Done():
			case <-c.retired:
			case <-timer.C:
			}
			timer.Stop()
		}
	}
	var attempts sync.WaitGroup
	for ctx.Err() == nil {
		attempts.Go(func() {
			if s.sampleOnNewConnection(ctx) {
				markAnswered()
			}
		})
		workqueue.SleepWhileActive(ctx, retryInterval)
	}
	attempts.Wait()
}

func (s *session) sampleOnNewConnection(ctx context.Context) (answered bool) {
	socket, err := s.dialGuest(ctx, dialTimeout)
	if err != nil {
		return false
	}
	defer socket.Close()
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	defer context.AfterFunc(ctx, func() { _ = socket.Close() })()
	sent := history.Now()
	if _, err := socket.Write(appendCommand(nil, []byte("VM.INFO"))); err != nil {
		return false
	}
	answer, err := newReplyReader(socket).readReply()
	if err == nil {
		s.recordSample(answer, sent, history.Now())
	}
	return err == nil
}

func (s *session) recordSample(answer reply, sent, replied history.Time) {
	sample, filled, err := parseInfoReply(answer)
	if err != nil {
		s.reportError(err)
		return
	}
	sample.VM, sample.Sent, sample.Replied = s.vm.Name, sent, replied
	if sample.Name == sample.VM {
		sample.Name = ""
	}
	s.worker.appendRecord(sample)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.observeGuestLocked(sample.BootID, sample.Epoch, replied)
	s.guest.lastSample, s.guest.filled = replied, s.guest.filled || filled
}

// checkAfterMoves tests every connection, idle ones included, and verifies memory after each change
// of the epoch.
func (s *session) checkAfterMoves() {
	checkedEpoch := s.getGuest().epoch
	for workqueue.SleepWhileActive(s.loadContext, 500*time.Millisecond) {
		guest := s.getGuest()
		age := history.Now().Sub(guest.epochSeen)
		if guest.epoch == checkedEpoch || age < probeStopDelay || s.isProbing() && age < maxMoveCheckDelay {
			continue
		}
		checkedEpoch = guest.epoch
		s.visitConnections(s.loadContext, (*connection).sendCheck)
		if s.role == rolePrimary {
			_ = s.verifyMemory(s.loadContext, false) // It fails only if the load stops; the final verification follows.
		}
	}
}

func (s *session) verifyMemory(ctx context.Context, final bool) error {
	result, err := s.commandPool.callCommand(ctx, "VM.VERIFY")
	if err != nil {
		return err
	}
	record := history.Verification{VM: s.vm.Name, Sent: result.sent, Replied: result.ended, BootID: result.bootID, Epoch: result.epoch, Final: final}
	if result.answer.kind != '+' {
		record.Error = result.answer.String()
	}
	s.worker.appendRecord(record)
	return nil
}

// applyWorkloads sends VM.WORKLOAD when the workload or the guest's boot ID changes.
func (s *session) applyWorkloads() {
	var applied map[string]string
	var appliedBootID history.BootID
	for s.loadContext.Err() == nil {
		spec, changed := s.getSpec()
		workload := spec.VM.Load.Workload
		var recheck <-chan time.Time
		if len(workload) > 0 {
			if !maps.Equal(workload, applied) || s.getGuest().bootID != appliedBootID {
				applied, appliedBootID = workload, s.sendWorkload(workload)
			}
			recheck = time.After(retryInterval)
		}
		select {
		case <-s.loadContext.Done():
		case <-changed:
		case <-recheck:
		}
	}
}

// sendWorkload returns the boot ID of the guest that answered.
func (s *session) sendWorkload(workload map[string]string) history.BootID {
	values := []any{"VM.WORKLOAD"}
	for _, key := range slices.Sorted(maps.Keys(workload)) {
		values = append(values, key, workload[key])
	}
	result, err := s.commandPool.callCommand(s.loadContext, values...)
	if err == nil && result.answer.kind != '+' {
		s.reportError(fmt.Errorf("VM.WORKLOAD %v: %s", workload, result.answer))
	}
	return result.bootID
}
