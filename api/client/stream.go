package client

import (
	"context"
	"errors"
	"io"
	"sync"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"
)

// streamInterceptor adds the handling of streaming calls to a unary interceptor.
type streamInterceptor struct {
	connect.UnaryInterceptorFunc
	client *Client
}

func (i streamInterceptor) WrapStreamingClient(next connect.StreamingClientFunc) connect.StreamingClientFunc {
	return func(ctx context.Context, spec connect.Spec) connect.StreamingClientConn {
		return &conditionalStream{StreamingClientConn: next(ctx, spec), ctx: ctx, client: i.client}
	}
}

// conditionalStream adds the preconditions to its first message.
type conditionalStream struct {
	connect.StreamingClientConn
	ctx    context.Context
	client *Client

	mu        sync.Mutex
	hasSent   bool
	lookupErr error
}

func (s *conditionalStream) Send(message any) error {
	if message == nil {
		return nil // The request starts with its first message, after the lookup has selected an agent.
	}
	s.mu.Lock()
	if !s.hasSent {
		s.hasSent, message = true, proto.Clone(message.(proto.Message))
		s.lookupErr = s.client.fillPreconditions(s.ctx, getPreconditions(message), s.client.readVM)
	}
	err := s.lookupErr
	s.mu.Unlock()
	if err != nil {
		return err
	}
	return s.convertError(s.StreamingClientConn.Send(message))
}

func (s *conditionalStream) Receive(message any) error {
	return s.convertError(s.StreamingClientConn.Receive(message))
}

func (s *conditionalStream) convertError(err error) error {
	if err == nil || errors.Is(err, io.EOF) {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.lookupErr != nil {
		return s.lookupErr
	}
	return classifyError(s.ctx, err)
}
