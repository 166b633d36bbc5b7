package apiserver

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"path"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"

	evacv1 "evac/api/evac/v1"
	"evac/api/evac/v1/evacv1connect"
	"evac/internal/base/workqueue"
	"evac/internal/cluster/catalog"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/network/pki"
)

const (
	// tokenCheckInterval is the period at which a running stream verifies its token again.
	tokenCheckInterval = time.Second
	// changeEventLifetime is how long an agent tries to store an api_change event.
	changeEventLifetime = 10 * time.Minute
)

// unrecordedProcedures are called once per second or per keystroke, or only by drills.
var unrecordedProcedures = []string{
	evacv1connect.EvacServiceReadConsoleProcedure, evacv1connect.EvacServiceWriteConsoleProcedure, evacv1connect.EvacServiceSetFailpointProcedure,
}

type callerKey struct{}

type caller struct {
	pki.Token
	bearerToken string
}

// getCaller returns the zero caller for a direct call of a handler.
func getCaller(ctx context.Context) caller {
	found, _ := ctx.Value(callerKey{}).(caller)
	return found
}

func newAuthenticationError(err error) error {
	return connect.NewError(connect.CodeUnauthenticated, fmt.Errorf("the Authorization header needs a valid bearer token: %w", err))
}

// authorizeCall returns a context for getCaller.
func (s *Server) authorizeCall(ctx context.Context, header http.Header, spec connect.Spec) (context.Context, error) {
	text, _ := strings.CutPrefix(header.Get("Authorization"), "Bearer ")
	token, err := s.Authority.VerifyBearerToken(text)
	if err != nil {
		return nil, newAuthenticationError(err)
	}
	if token.Role != pki.RoleAdmin && spec.IdempotencyLevel != connect.IdempotencyNoSideEffects {
		return nil, connect.NewError(connect.CodePermissionDenied, errors.New("this call needs admin credentials"))
	}
	return context.WithValue(ctx, callerKey{}, caller{token, text}), nil
}

// runUntilRevoked ends the context of handle if the caller's token is revoked, but not if it expires.
func (s *Server) runUntilRevoked(ctx context.Context, handle func(context.Context) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() {
		for workqueue.Sleep(ctx, tokenCheckInterval) == nil {
			if _, err := s.Authority.VerifyBearerToken(getCaller(ctx).bearerToken); errors.Is(err, pki.ErrRevokedToken) {
				cancel(err)
			}
		}
	}()
	err := handle(ctx)
	if cause := context.Cause(ctx); err != nil && errors.Is(cause, pki.ErrRevokedToken) {
		return newAuthenticationError(cause)
	}
	return err
}

// subjectStream remembers and validates the first request of a stream.
type subjectStream struct {
	connect.StreamingHandlerConn
	server       *Server
	firstRequest any
}

func (s *subjectStream) Receive(request any) error {
	err := s.StreamingHandlerConn.Receive(request)
	if s.firstRequest == nil && err == nil {
		s.firstRequest = request
		return s.server.validateRequiredPreconditions(s.Spec(), request)
	}
	return err
}

// getSubject returns the name or the ID of what request changes, or "".
func getSubject(request any) string {
	if named, ok := request.(interface{ GetName() string }); ok && named.GetName() != "" {
		return named.GetName()
	}
	switch request := request.(type) {
	case interface{ GetSpec() *evacv1.VMSpec }:
		return request.GetSpec().GetName()
	case interface{ GetPool() *evacv1.HostPoolSpec }:
		return request.GetPool().GetName()
	case interface{ GetId() string }:
		return request.GetId()
	case interface{ GetPrefix() string }:
		return request.GetPrefix()
	case interface{ GetHost() string }:
		return request.GetHost()
	}
	return ""
}

// recordChange logs a call that has had an effect or may have had one, and queues its event. It does not block.
// hasEffect is true if the call has committed a change, which a later failure does not undo.
func (s *Server) recordChange(ctx context.Context, spec connect.Spec, request any, callErr error, hasEffect bool) {
	if dryRun, ok := request.(interface{ GetDryRun() bool }); ok && dryRun.GetDryRun() {
		return
	}
	hasUnknownOutcome := connect.CodeOf(callErr) == connect.CodeUnavailable
	if spec.IdempotencyLevel == connect.IdempotencyNoSideEffects || slices.Contains(unrecordedProcedures, spec.Procedure) || callErr != nil && !hasUnknownOutcome && !hasEffect {
		return
	}
	message := fmt.Sprintf("%s called %s", getCaller(ctx).DescribeCaller(), path.Base(spec.Procedure))
	if subject := getSubject(request); subject != "" {
		message += fmt.Sprintf(" for %.80q", subject)
	}
	if hasUnknownOutcome {
		message += "; its outcome is unknown"
	} else if callErr != nil {
		message += fmt.Sprintf("; it failed with %s after a change", connect.CodeOf(callErr))
	}
	s.Logger.Info("API change", "call", message)
	s.changeEvents.Add(&catalog.Event{ID: catalog.NewEventID(), Event: vmrecord.Event{Time: getArrival(ctx).time, Type: vmrecord.EventAPIChange, Message: message}})
}

func (s *Server) storeChangeEvent(ctx context.Context, event *catalog.Event) error {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	if err := s.Catalog.AppendEvent(ctx, *event); time.Since(event.Time) < changeEventLifetime {
		return err
	}
	return nil
}
