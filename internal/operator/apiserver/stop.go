package apiserver

import (
	"context"
	"time"

	"connectrpc.com/connect"

	evacv1 "evac/api/evac/v1"
	"evac/internal/cluster/ownership/vmrecord"
)

// DefaultShutdownTimeout lets a StopVM with default settings end within requestTimeout.
const DefaultShutdownTimeout = vmrecord.DefaultShutdownTimeout

func getShutdownTimeout(request *evacv1.StopVMRequest) (time.Duration, error) {
	switch timeout := request.ShutdownTimeout.AsDuration(); {
	case request.ShutdownTimeout == nil && request.Force:
		return 0, nil
	case request.ShutdownTimeout == nil:
		return DefaultShutdownTimeout, nil
	case request.Force:
		return 0, newError(connect.CodeInvalidArgument, "a forced stop has no shutdown timeout, but the request has %v", timeout)
	case timeout <= 0 || timeout > vmrecord.MaxShutdownTimeout:
		return 0, newError(connect.CodeInvalidArgument, "the shutdown timeout is %v, expected more than 0 and at most %v", timeout, vmrecord.MaxShutdownTimeout)
	default:
		return timeout, nil
	}
}

// StopVM implements the API call of the same name.
func (s *Server) StopVM(ctx context.Context, request *evacv1.StopVMRequest) (*evacv1.StopVMResponse, error) {
	timeout, err := getShutdownTimeout(request)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout+max(timeout-DefaultShutdownTimeout, 0))
	defer cancel()
	entry, err := s.changeIntent(ctx, request, vmrecord.IntentStopped, timeout)
	if err != nil {
		return nil, err
	}
	if entry.Record, err = s.waitForRecord(ctx, entry.Record, func(record vmrecord.Record) bool {
		return record.Intent != vmrecord.IntentStopped || !record.HasOwner()
	}); err != nil {
		return nil, err
	}
	hasTimedOut := !entry.Record.HasOwner() && entry.Record.LastShutdown == vmrecord.ShutdownTimedOut
	failureCause := entry.Record.GetFailureCause(entry.Record.BootID)
	return &evacv1.StopVMResponse{Vm: s.convertAndPublish(ctx, entry), ShutdownTimedOut: hasTimedOut, FailureCause: string(failureCause)}, nil
}

// RestartVM implements the API call of the same name.
func (s *Server) RestartVM(ctx context.Context, request *evacv1.RestartVMRequest) (*evacv1.RestartVMResponse, error) {
	timeout, err := getShutdownTimeout(&evacv1.StopVMRequest{Force: request.Force, ShutdownTimeout: request.ShutdownTimeout})
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout+timeout)
	defer cancel()
	entry, err := s.readTargetVM(ctx, request.Name, request.VmId)
	if err != nil {
		return nil, err
	}
	observed := entry.Record
	record, releaseRoom, err := s.Provisioner.BeginRestart(ctx, observed, timeout, s.requireRevision(ctx, request.Revision))
	if err != nil {
		return nil, err
	}
	defer releaseRoom()
	record, err = s.waitForRecord(ctx, record, hasStartEnded)
	if entry.Record = record; err != nil {
		return nil, err
	}
	if record.Intent != vmrecord.IntentRunning || observed.Booted && record.Booted && record.BootID == observed.BootID {
		return nil, newError(connect.CodeAborted, "a stop or a deletion has canceled the restart of VM %s", request.Name)
	}
	if observed.NextSpec != nil && record.Booted && record.NextSpec != nil && record.GetDesiredSpec().HasEqualResources(observed.GetDesiredSpec()) {
		return nil, newError(connect.CodeResourceExhausted, "VM %s has restarted with its former resources, because its pending change found no room, or a failover came first", request.Name)
	}
	return &evacv1.RestartVMResponse{
		Vm: s.convertAndPublish(ctx, entry), ShutdownTimedOut: record.LastShutdown == vmrecord.ShutdownTimedOut, FailureCause: string(record.GetFailureCause(observed.BootID)),
	}, nil
}
