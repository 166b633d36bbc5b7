package supervisor

import (
	"context"
	"fmt"
	"time"

	"evac/internal/base/ids"
	"evac/internal/control/lifecycle"
	"evac/internal/format/wire"
	"evac/internal/memory/migration"
	"evac/internal/network/linksched"
	"evac/internal/network/transport"
	"evac/internal/vm/driver"
)

// consolePollTimeout is how long a read waits for output. It also bounds how long a reader stays
// with a host that the VM has left.
const consolePollTimeout = time.Second

// ErrNoConsole means that the VM's driver has no serial console.
var ErrNoConsole = wire.NewError("no_console", "the VM's driver has no serial console")

// ConsoleRequest writes Input if there is any, and otherwise reads from Offset.
type ConsoleRequest struct {
	Key    migration.Key
	Input  []byte
	Offset int64
}

// ConsoleResponse has no Output if none appeared within consolePollTimeout.
type ConsoleResponse struct {
	Output    []byte
	EndOffset int64
}

// ConsoleMethod accesses the serial console of an instance; see driver.Console.
var ConsoleMethod = transport.Method[ConsoleRequest, ConsoleResponse]{Name: "supervisor.console", Class: linksched.ClassGuestIO}

func (s *Supervisor) handleConsole(ctx context.Context, _ ids.HostID, request ConsoleRequest) (response ConsoleResponse, err error) {
	i, err := s.getInstance(request.Key)
	if err != nil {
		return response, err
	}
	// The guest is set before the state leaves GuestStarting.
	if state := i.getState().Guest; state == lifecycle.GuestStarting || state == lifecycle.GuestEnded || state != lifecycle.GuestRunning && len(request.Input) > 0 {
		return response, fmt.Errorf("VM %s: %w", i.name, ErrBusy)
	}
	console, ok := i.guest.(driver.Console)
	if !ok {
		return response, fmt.Errorf("VM %s: %w", i.name, ErrNoConsole)
	}
	if len(request.Input) > 0 {
		return response, console.WriteConsole(request.Input)
	}
	ctx, cancel := context.WithTimeout(ctx, consolePollTimeout)
	defer cancel()
	if response.Output, response.EndOffset, err = console.ReadConsole(ctx, request.Offset); ctx.Err() != nil {
		err = nil
	}
	return response, err
}
