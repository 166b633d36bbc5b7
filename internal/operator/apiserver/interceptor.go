package apiserver

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"connectrpc.com/connect"

	"evac/api/client"
	"evac/api/evac/v1/evacv1connect"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/control/provision"
	"evac/internal/network/pki"
)

// unboundedProcedures are the unary calls to which requestTimeout does not apply.
var unboundedProcedures = []string{
	evacv1connect.EvacServiceStartVMProcedure, evacv1connect.EvacServiceStopVMProcedure, evacv1connect.EvacServiceRestartVMProcedure,
	evacv1connect.EvacServiceMigrateVMProcedure, evacv1connect.EvacServiceRecoverGroupsProcedure,
	evacv1connect.EvacServiceCreateSnapshotProcedure, evacv1connect.EvacServiceRestoreSnapshotProcedure,
	evacv1connect.EvacServiceListBackupsProcedure, evacv1connect.EvacServiceRestoreBackupProcedure,
	evacv1connect.EvacServiceListRetainedObjectsProcedure, evacv1connect.EvacServiceDeleteRetainedObjectsProcedure,
}

// surveyProcedures ask many hosts under short timeouts, so a slow agent would report healthy ones as silent.
var surveyProcedures = []string{evacv1connect.EvacServiceGetStatusProcedure, evacv1connect.EvacServiceListVMsProcedure, evacv1connect.EvacServiceListHostsProcedure}

// interceptor passes unary and streaming calls through Server.serveCall.
type interceptor struct {
	connect.UnaryInterceptorFunc
	server *Server
}

func (s *Server) interceptCall(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (response connect.AnyResponse, err error) {
		if !slices.Contains(unboundedProcedures, request.Spec().Procedure) {
			var cancel context.CancelFunc
			ctx, cancel = context.WithTimeout(ctx, requestTimeout)
			defer cancel()
		}
		err = s.serveCall(ctx, request.Header(), request.Spec(), request.Any, func(ctx context.Context) error {
			if err := s.validateRequiredPreconditions(request.Spec(), request.Any()); err != nil {
				return err
			}
			if response, err = next(ctx, request); err == nil && getCaller(ctx).Role != pki.RoleAdmin {
				redactResponse(response.Any())
			}
			return err
		})
		return response, err
	}
}

// WrapStreamingHandler serves the disk transfers, which have no timeout.
func (i interceptor) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return func(ctx context.Context, stream connect.StreamingHandlerConn) error {
		observed := &subjectStream{StreamingHandlerConn: stream, server: i.server}
		return i.server.serveCall(ctx, stream.RequestHeader(), stream.Spec(), func() any { return observed.firstRequest }, func(ctx context.Context) error {
			err := i.server.runUntilRevoked(ctx, func(ctx context.Context) error { return next(ctx, observed) })
			if errors.Is(err, diskrecord.ErrStaleEpoch) {
				return newError(connect.CodeAborted, "the VM was started, or another import or export took its disk: %w", err)
			}
			return err
		})
	}
}

func (s *Server) serveCall(ctx context.Context, header http.Header, spec connect.Spec, getRequest func() any, handle func(context.Context) error) error {
	ctx, err := s.authorizeCall(ctx, header, spec)
	if err != nil {
		return err
	}
	ctx = recordArrival(ctx, header)
	arrival := getArrival(ctx)
	defer arrival.connection.recordResponse()
	if header.Get(client.HeaderCanFailOver) != "" && s.isIsolated(ctx) {
		return newRefusal(connect.CodeUnavailable, client.RefusalIsolated, "this agent cannot reach most catalog shards")
	}
	// An import validates its delay together with its revision.
	isChange := spec.StreamType == connect.StreamTypeUnary && spec.IdempotencyLevel != connect.IdempotencyNoSideEffects && spec.Procedure != evacv1connect.EvacServiceReadConsoleProcedure
	if (isChange || slices.Contains(surveyProcedures, spec.Procedure)) && header.Get(client.HeaderCanFailOver) != "" && s.isSlowerThanOthers() {
		return newRefusal(connect.CodeUnavailable, client.RefusalIsolated, "this agent is slow")
	}
	if isChange {
		if err := arrival.validateDelay(); err != nil {
			return err
		}
	}
	ctx, hasEffect := provision.TrackEffects(ctx)
	err = s.attributeTimeout(convertError(handle(ctx)))
	s.recordChange(ctx, spec, getRequest(), err, hasEffect())
	return err
}

// newRefusal returns the error of a call that has had no effect, and that a client may repeat.
func newRefusal(code connect.Code, reason client.Refusal, format string, arguments ...any) *connect.Error {
	err := connect.NewError(code, fmt.Errorf(format, arguments...))
	err.Meta().Set(client.HeaderRefusal, string(reason))
	return err
}
