package supervisor

import (
	"context"
	"fmt"
	"slices"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/quorumcheck"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/memory/migration"
	"evac/internal/network/linksched"
	"evac/internal/network/transport"
)

type prepareRequest struct {
	// Record has the migration.
	Record vmrecord.Record
	Voters []ids.HostID
	// CanAdopt is set if the migration engine moves the memory, and thus verifies what the target has already.
	CanAdopt bool `cbor:"1,keyasint,omitempty"`
	// StartedProbeHash is the source's startedProbeHash.
	StartedProbeHash uint64   `cbor:"2,keyasint,omitempty"`
	Counters         Counters `cbor:"20,keyasint,omitzero"`
}

type prepareReply struct {
	// IsAdopted is set if the target's memory is the VM's resident standby copy.
	IsAdopted bool `cbor:"1,keyasint,omitempty"`
}

type abandonRequest struct {
	Key     migration.Key
	Cause   vmrecord.Cause
	Message string
}

type leaderReply struct {
	// GroupTime is the part of the call that waited for the VM's group, which a confirmed pause does not.
	GroupTime time.Duration `cbor:"1,keyasint,omitempty"`
}

// The source calls the first four on the target; the target calls the last on the source.
var (
	prepareMethod     = transport.Method[prepareRequest, prepareReply]{Name: "supervisor.prepare", Class: linksched.ClassControl}
	awaitCommitMethod = transport.Method[migration.Key, struct{}]{Name: "supervisor.await-commit", Class: linksched.ClassControl}
	findLeaderMethod  = transport.Method[ids.VMID, leaderReply]{Name: "supervisor.reach-leader", Class: linksched.ClassControl}
	abandonMethod     = transport.Method[abandonRequest, struct{}]{Name: "supervisor.abandon", Class: linksched.ClassControl}
	probeSourceMethod = transport.Method[migration.Key, struct{}]{Name: "supervisor.probe-source", Class: linksched.ClassControl}
)

func (s *Supervisor) handlePrepare(ctx context.Context, _ ids.HostID, request prepareRequest) (prepareReply, error) {
	record := request.Record
	if record.Migration == nil || record.Migration.Target != s.Local {
		return prepareReply{}, fmt.Errorf("host %s is not the target: %w", s.Local.Name, ErrOtherIncarnation)
	}
	s.Groups.AddHints(record.ID.GetGroup(ids.KindVM), request.Voters)
	i, err := s.addInstance(record, record.Migration.Epoch, &request)
	if err == nil {
		if err = i.waitForSignal(ctx, i.incoming.prepared); err != nil && slices.Contains(s.Ledger.GetMemoryLoad().FailedVMs, record.ID) {
			err = fmt.Errorf("%w: %w", ErrStartFailed, err)
		}
	}
	if err != nil {
		return prepareReply{}, err
	}
	return prepareReply{IsAdopted: i.guestMemory.IsAdopted}, nil
}

func (s *Supervisor) handleAwaitCommit(ctx context.Context, _ ids.HostID, key migration.Key) (struct{}, error) {
	i, err := s.getTargetInstance(key)
	if err != nil {
		return struct{}{}, err
	}
	return struct{}{}, i.waitForSignal(ctx, i.incoming.committed)
}

func (s *Supervisor) getTargetInstance(key migration.Key) (*instance, error) {
	i, err := s.getInstance(key)
	if err == nil && i.incoming == nil {
		return nil, fmt.Errorf("epoch %d does not belong to a migration: %w", key.Epoch, ErrNoInstance)
	}
	return i, err
}

// handleFindLeader returns when the guest that awaits the VM has answered, and this host has reached a leader of the
// VM's group that has a quorum. The commit needs both, and no later step asks the guest before it.
func (s *Supervisor) handleFindLeader(ctx context.Context, _ ids.HostID, vm ids.VMID) (leaderReply, error) {
	for _, listed := range s.listInstances() {
		if listed.key.VM == vm {
			if err := listed.checkWaitingGuest(ctx); err != nil {
				return leaderReply{}, err
			}
		}
	}
	startTime := time.Now()
	info, err := s.Groups.GetGroupInfo(ctx, vm.GetGroup(ids.KindVM))
	if err != nil {
		return leaderReply{}, err
	}
	// The commit could pass through a relay, but the voters would then evict this host.
	isCut, err := quorumcheck.IsCutFromMajority(ctx, s.Transport, s.Liveness, info.Voters)
	if isCut {
		err = fmt.Errorf("host %s: %w", s.Local.Name, errCutFromVoters)
	}
	return leaderReply{GroupTime: time.Since(startTime)}, err
}

func (s *Supervisor) handleAbandon(_ context.Context, _ ids.HostID, request abandonRequest) (struct{}, error) {
	s.Ledger.Cancel(request.Key.VM)
	if i, err := s.getInstance(request.Key); err == nil && i.incoming != nil {
		i.loseSource(request.Cause, request.Message)
		// A target that has every page gives up only if the abort has committed.
		i.refreshRecord()
	}
	return struct{}{}, nil
}

func (i *instance) waitForSignal(ctx context.Context, signal <-chan struct{}) error {
	select {
	case <-signal:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-i.ctx.Done():
		return fmt.Errorf("%w on host %s: %v", ErrNoInstance, i.Local.Name, context.Cause(i.ctx).Error())
	}
}
