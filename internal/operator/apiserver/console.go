package apiserver

import (
	"context"
	"errors"

	"connectrpc.com/connect"

	evacv1 "evac/api/evac/v1"
	"evac/internal/base/workqueue"
	"evac/internal/control/supervisor"
)

const maxConsoleInputBytes = 4096

// callConsole follows the VM through its start and its migrations. A request that is repeated has
// not taken effect. It returns the boot that answered.
func (s *Server) callConsole(ctx context.Context, name, vmID string, buildRequest func(bootID string) supervisor.ConsoleRequest) (response supervisor.ConsoleResponse, bootID string, err error) {
	for {
		entry, key, err := s.readOwnedVM(ctx, name, vmID, 0)
		if err != nil {
			return response, "", err
		}
		vmID = entry.Record.ID.String()
		if entry.Record.Booted {
			bootID = entry.Record.BootID.String()
			request := buildRequest(bootID)
			request.Key = key
			callCtx, cancel := context.WithTimeout(ctx, 2*readTimeout)
			response, err = supervisor.ConsoleMethod.Call(callCtx, s.Transport, entry.Record.Owner.Host, request)
			cancel()
			if errors.Is(err, supervisor.ErrNoConsole) {
				return response, "", connect.NewError(connect.CodeFailedPrecondition, err)
			}
			if !errors.Is(err, supervisor.ErrBusy) && !errors.Is(err, supervisor.ErrNoInstance) {
				return response, bootID, err
			}
		}
		if err := workqueue.Sleep(ctx, pollInterval); err != nil {
			return response, "", err
		}
	}
}

// ReadConsole implements the API call of the same name.
func (s *Server) ReadConsole(ctx context.Context, request *evacv1.ReadConsoleRequest) (*evacv1.ReadConsoleResponse, error) {
	entry, err := s.findVM(ctx, request.Name)
	if err != nil {
		return nil, err
	}
	response, bootID, err := s.callConsole(ctx, request.Name, entry.Record.ID.String(), func(bootID string) supervisor.ConsoleRequest {
		if bootID != request.BootId {
			return supervisor.ConsoleRequest{}
		}
		return supervisor.ConsoleRequest{Offset: request.Offset}
	})
	return &evacv1.ReadConsoleResponse{Output: response.Output, BootId: bootID, EndOffset: response.EndOffset}, err
}

// WriteConsole implements the API call of the same name.
func (s *Server) WriteConsole(ctx context.Context, request *evacv1.WriteConsoleRequest) (*evacv1.WriteConsoleResponse, error) {
	if length := len(request.Input); length == 0 || length > maxConsoleInputBytes {
		return nil, newError(connect.CodeInvalidArgument, "input has %d bytes, expected 1 to %d", length, maxConsoleInputBytes)
	}
	_, _, err := s.callConsole(ctx, request.Name, request.VmId, func(string) supervisor.ConsoleRequest { return supervisor.ConsoleRequest{Input: request.Input} })
	return &evacv1.WriteConsoleResponse{}, err
}
