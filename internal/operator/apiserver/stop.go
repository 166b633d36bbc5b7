package apiserver

import (
	"context"
	"time"

	"connectrpc.com/connect"

	evacv1 "evac/api/evac/v1"
	"evac/internal/base/workqueue"
	"evac/internal/cluster/ownership/vmrecord"
)

const (
	// DefaultShutdownTimeout lets a StopVM with default settings end within requestTimeout.
	DefaultShutdownTimeout = 25 * time.Second
	maxShutdownTimeout     = time.Hour
)

func getShutdownTimeout(request *evacv1.StopVMRequest) (time.Duration, error) {
	switch timeout := request.ShutdownTimeout.AsDuration(); {
	case request.ShutdownTimeout == nil && request.Force:
		return 0, nil
	case request.ShutdownTimeout == nil:
		return DefaultShutdownTimeout, nil
	case request.Force:
		return 0, newError(connect.CodeInvalidArgument, "a forced stop has no shutdown timeout, but the request has %v", timeout)
	case timeout <= 0 || timeout > maxShutdownTimeout:
		return 0, newError(connect.CodeInvalidArgument, "the shutdown timeout is %v, expected more than 0 and at most %v", timeout, maxShutdownTimeout)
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
	response := &evacv1.StopVMResponse{}
	response.Vm, err = s.changeIntent(ctx, request, vmrecord.IntentStopped, timeout, func(record vmrecord.Record) bool {
		response.ShutdownTimedOut = !record.HasOwner() && record.LastShutdown == vmrecord.ShutdownTimedOut
		return !record.HasOwner()
	})
	return response, err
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
	record, err := s.Provisioner.BeginRestart(ctx, entry.Record, timeout, requireRevision(ctx, request.Revision))
	for err == nil && (record.IsRestarting || record.Intent == vmrecord.IntentRunning && !hasStartEnded(record)) {
		if err = workqueue.Sleep(ctx, pollInterval); err == nil {
			record, err = vmrecord.Type.Read(ctx, s.Groups, record.ID)
		}
	}
	if entry.Record = record; err != nil {
		return nil, err
	}
	return &evacv1.RestartVMResponse{Vm: s.convertAndPublish(ctx, entry), ShutdownTimedOut: record.LastShutdown == vmrecord.ShutdownTimedOut}, nil
}
