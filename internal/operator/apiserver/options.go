package apiserver

import (
	"context"
	"errors"
	"fmt"
	"time"

	"connectrpc.com/connect"

	"evac/internal/base/ids"
	"evac/internal/cluster/membership"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/network/linksched"
	"evac/internal/network/transport"
	"evac/internal/vm/driver"
)

// optionsTimeout includes the first run of a driver's binary on the called host.
const optionsTimeout = 5 * time.Second

// optionsMethod reports whether the called host's driver accepts the options.
var optionsMethod = transport.Method[optionsRequest, bool]{Name: "apiserver.options", Class: linksched.ClassControl}

type optionsRequest struct {
	Driver      string            `cbor:"1,keyasint"`
	MemoryBytes int64             `cbor:"2,keyasint"`
	Options     map[string]string `cbor:"3,keyasint,omitempty"`
}

func (s *Server) handleOptions(_ context.Context, _ ids.HostID, request optionsRequest) (bool, error) {
	guestDriver, ok := s.Drivers[request.Driver]
	return ok && guestDriver.ValidateOptions(request.MemoryBytes, request.Options) == nil, nil
}

// validateOptions accepts the driver options of spec if any agent does, so that the result does not depend
// on the agent that serves the call.
func (s *Server) validateOptions(ctx context.Context, guestDriver driver.Driver, spec vmrecord.Spec) error {
	localErr := guestDriver.ValidateOptions(spec.MemoryBytes, spec.DriverOptions)
	if localErr == nil {
		return nil
	}
	if _, isHostError := errors.AsType[driver.HostError](localErr); isHostError {
		if isAccepted, err := s.askAgents(ctx, optionsRequest{spec.Driver, spec.MemoryBytes, spec.DriverOptions}); isAccepted {
			return nil
		} else if err != nil {
			return newError(connect.CodeUnavailable, "no agent that answers can run VM %s (%v), and another does not answer: %v", spec.Name, localErr, err)
		}
	}
	return fmt.Errorf("%w: %w", vmrecord.ErrInvalidSpec, localErr)
}

// askAgents returns at the first acceptance. Without one, err is that of a call that has failed.
func (s *Server) askAgents(ctx context.Context, request optionsRequest) (isAccepted bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, optionsTimeout)
	defer cancel()
	type answer struct {
		isAccepted bool
		err        error
	}
	agents := membership.ListAgents(s.Members)
	answers := make(chan answer, len(agents))
	for _, agent := range agents {
		go func() {
			isAccepted, err := optionsMethod.Call(ctx, s.Transport, agent, request)
			answers <- answer{isAccepted, err}
		}()
	}
	for range agents {
		if received := <-answers; received.isAccepted {
			return true, nil
		} else if received.err != nil {
			err = received.err
		}
	}
	return false, err
}
