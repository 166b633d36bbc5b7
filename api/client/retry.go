package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"connectrpc.com/connect"
)

const (
	// searchTimeout bounds the search for an agent that is not isolated. If the cluster itself is
	// down there is none, and the call must still be served.
	searchTimeout = 1500 * time.Millisecond
	// maxDelayedAttempts bounds the repetitions of a call after RefusalDelayed.
	maxDelayedAttempts = 3
	// minFailoverCount applies to short server lists. Each connection to a gateway can reach another agent.
	minFailoverCount = 3
)

// retryCall repeats a call that an agent has refused without executing it. A call without side
// effects also gets a second attempt, on the next server, if the first is unavailable.
func (c *Client) retryCall(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		startTime, untriedCount, delayedCount := time.Now(), max(len(c.config.Servers)-1, minFailoverCount), 0
		var firstErr error
		for {
			canFailOver := untriedCount > 0 && time.Since(startTime) < searchTimeout
			if request.Header().Del(HeaderCanFailOver); canFailOver {
				request.Header().Set(HeaderCanFailOver, "true")
			}
			route := c.route.Load()
			response, err := next(ctx, request)
			if err = classifyError(ctx, err); connect.CodeOf(err) == connect.CodeDeadlineExceeded && firstErr != nil {
				return nil, firstErr
			} else if connect.CodeOf(err) != connect.CodeUnavailable {
				return response, err
			}
			if GetRefusal(err) == RefusalDelayed && delayedCount < maxDelayedAttempts {
				delayedCount++
				request.Header().Set(HeaderStallID, getErrorHeader(err, HeaderStallID))
				continue
			}
			c.replaceRoute(route)
			switch {
			case canFailOver && GetRefusal(err) == RefusalIsolated:
			case len(c.config.Servers) > 1 && untriedCount > 0 && firstErr == nil && request.Spec().IdempotencyLevel == connect.IdempotencyNoSideEffects:
				firstErr = err
			default:
				return nil, err
			}
			untriedCount--
		}
	}
}

// classifyError gives a broken connection the code UNAVAILABLE. Depending on what was being read or
// written, Connect reports it as a cancellation or as a malformed message.
func classifyError(ctx context.Context, err error) error {
	apiError, ok := errors.AsType[*connect.Error](err)
	if !ok || ctx.Err() != nil || connect.IsWireError(err) {
		return err
	}
	// Only its text tells a failed read between two messages of a stream from the other internal errors.
	isTruncated := errors.Is(err, io.ErrUnexpectedEOF) || strings.Contains(apiError.Message(), "incomplete envelope")
	if code := apiError.Code(); code == connect.CodeCanceled || code == connect.CodeUnknown || code == connect.CodeInvalidArgument || isTruncated {
		// The cause is not wrapped, because it can be context.Canceled.
		return connect.NewError(connect.CodeUnavailable, fmt.Errorf("the connection to the agent was lost, and a change may have taken effect: %s", apiError.Message()))
	}
	return err
}
