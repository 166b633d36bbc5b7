package supervisor

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/cluster/multiraft"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/memory/migration"
	"evac/internal/network/linksched"
	"evac/internal/network/transport"
)

const (
	// SyncInterval is how often a VM group's leader sends the record to the owner at least.
	SyncInterval = 30 * time.Second
	// auditInterval is how often the supervisor looks for instances that have missed a sync.
	auditInterval = 2 * time.Second
	auditTimeout  = 3 * time.Second
)

type syncRequest struct {
	Record vmrecord.Record
	Voters []ids.HostID
}

var syncMethod = transport.Method[syncRequest, struct{}]{Name: "supervisor.sync", Class: linksched.ClassControl}

// SyncHost sends a committed record to host, which starts or stops guests to match it. It
// returns ErrOtherIncarnation if host is the owner's but its agent has restarted.
func SyncHost(ctx context.Context, t *transport.Transport, host ids.HostID, record vmrecord.Record, voters []ids.HostID) error {
	record.Events = nil
	_, err := syncMethod.Call(ctx, t, host, syncRequest{Record: record, Voters: voters})
	return err
}

func (s *Supervisor) handleSync(ctx context.Context, _ ids.HostID, request syncRequest) (struct{}, error) {
	record := request.Record
	s.Groups.AddHints(record.ID.GetGroup(ids.KindVM), request.Voters)
	for _, listed := range s.listInstances() {
		if listed.key.VM == record.ID {
			listed.updateRecord(record)
		}
	}
	if record.Owner.Host != s.Local.Host {
		return struct{}{}, nil
	}
	if record.Owner != s.Local {
		return struct{}{}, fmt.Errorf("host %s: %w", s.Local.Name, ErrOtherIncarnation)
	}
	return struct{}{}, s.repairDrift(ctx, record)
}

// repairDrift acts on a record that names this agent as the owner. The record may be old; the
// commands are compare-and-swaps on its epoch, and a boot of an old epoch is rejected.
func (s *Supervisor) repairDrift(ctx context.Context, record vmrecord.Record) error {
	var command vmrecord.Command
	key := migration.Key{VM: record.ID, Epoch: record.Epoch}
	current, err := s.getInstance(key)
	switch {
	case err == nil:
		if record.Migration == nil || current.mustNotAbort(record.Migration.Epoch) {
			return nil
		}
		command = vmrecord.AbortMigration(record.Epoch, record.Migration.Epoch, "the source has ended it")
	case record.Booted:
		// No instance has revoked the guest's permits, so the next owner must wait out the route leases.
		command = vmrecord.Evict(record.Epoch, vmrecord.CauseGuestExit)
		command.Message = "the owner has no guest"
		if err := s.adoptionErrors[key]; err != nil {
			command.Cause, command.Message = vmrecord.CauseAgentRestart, err.Error()
		}
	case record.Intent != vmrecord.IntentRunning:
		command = vmrecord.Decline(record.Epoch)
	default:
		if _, err = s.addInstance(record, record.Epoch, nil); err == nil || errors.Is(err, errShutdown) {
			return err
		}
		command = vmrecord.Decline(record.Epoch)
	}
	if s.ctx.Err() != nil {
		return errShutdown
	}
	if _, err := vmrecord.Type.Propose(ctx, s.Groups, record.ID, command); err != nil && !multiraft.IsRejected(err) {
		return err
	}
	return nil
}

// auditOwnership finds instances whose epoch ended while this host was frozen or cut off. It
// reads a VM's group only if there is reason to, so that idle groups stay quiet.
func (s *Supervisor) auditOwnership() {
	var lastDisruption time.Time
	disrupted := make(chan struct{}, 1)
	defer s.Liveness.Subscribe(func(host ids.HostID) {
		if s.Liveness.GetStatus(host).Failed {
			workqueue.Notify(disrupted)
		}
	})()
	for {
		start := time.Now()
		if workqueue.Sleep(s.ctx, auditInterval) != nil {
			return
		}
		select {
		case <-disrupted:
			lastDisruption = time.Now()
		default:
			if time.Since(start) > 2*auditInterval {
				lastDisruption = time.Now()
			}
		}
		var reads sync.WaitGroup
		for _, listed := range s.listInstances() {
			if confirmTime := listed.getConfirmTime(); confirmTime.Before(lastDisruption) || time.Since(confirmTime) > confirmationValidity {
				reads.Go(listed.refreshRecord)
			}
		}
		reads.Wait()
	}
}

// confirmationValidity is the time after which an instance asks for a record that no leader has sent.
const confirmationValidity = 2 * SyncInterval

func (i *instance) getConfirmTime() time.Time {
	i.mu.Lock()
	defer i.mu.Unlock()
	return i.confirmTime
}

// ListUnconfirmedVMs returns the VMs of the instances whose groups have been silent for confirmationValidity.
func (s *Supervisor) ListUnconfirmedVMs() (vms []ids.VMID) {
	for _, listed := range s.listInstances() {
		if time.Since(listed.getConfirmTime()) > confirmationValidity {
			vms = append(vms, listed.key.VM)
		}
	}
	return vms
}

func (i *instance) refreshRecord() {
	ctx, cancel := context.WithTimeout(i.ctx, auditTimeout)
	defer cancel()
	record, err := vmrecord.Type.Read(ctx, i.Groups, i.key.VM)
	switch {
	case err == nil:
		i.updateRecord(record)
	case errors.Is(err, multiraft.ErrGroupNotFound):
		i.markSuperseded()
	}
}
