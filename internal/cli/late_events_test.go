package cli

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/timestamppb"

	evacv1 "evac/api/evac/v1"
)

// lateEventService returns, in its second response, an event from the time of the first call and an older one.
type lateEventService struct{ *singleVMService }

func (lateEventService) ListEvents(_ context.Context, request *evacv1.ListEventsRequest) (*evacv1.ListEventsResponse, error) {
	if request.Cursor == "" {
		return &evacv1.ListEventsResponse{NextCursor: time.Now().Format(time.RFC3339Nano)}, nil
	}
	firstCallTime, err := time.Parse(time.RFC3339Nano, request.Cursor)
	if err != nil {
		return nil, connect.NewError(connect.CodeUnauthenticated, errors.New("expired"))
	}
	return &evacv1.ListEventsResponse{NextCursor: "end", Events: []*evacv1.Event{
		{Vm: "earlier", Time: timestamppb.New(firstCallTime.Add(-time.Hour))}, {Vm: "delayed", Time: timestamppb.New(firstCallTime)},
	}}, nil
}

func TestFollowCountsSinceFromItsStart(t *testing.T) {
	startService(t, lateEventService{newSingleVMService()})
	if output, _ := runCommand(t, exitDenied, "events", "--follow", "--since", "100ms"); !strings.Contains(output, "delayed") || strings.Contains(output, "earlier") {
		t.Errorf("the output is %q, expected only the delayed event", output)
	}
}
