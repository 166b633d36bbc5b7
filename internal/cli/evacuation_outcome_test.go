package cli

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	evacv1 "evac/api/evac/v1"
	"evac/api/evac/v1/evacv1connect"
)

// evacuationService has the host a, from which the guest of VM lobby at epoch 4 is gone after a notice.
type evacuationService struct {
	evacv1connect.UnimplementedEvacServiceHandler
	hostDelay time.Duration
	events    []*evacv1.Event
}

func (f *evacuationService) GetHost(context.Context, *evacv1.GetHostRequest) (*evacv1.GetHostResponse, error) {
	time.Sleep(f.hostDelay)
	return &evacv1.GetHostResponse{
		Host: &evacv1.Host{Name: "a", Id: "1"}, Detail: &evacv1.HostDetail{Instances: []*evacv1.Instance{{Vm: "lobby", Epoch: 4, Running: true}}},
	}, nil
}

func (*evacuationService) ListVMs(context.Context, *evacv1.ListVMsRequest) (*evacv1.ListVMsResponse, error) {
	return &evacv1.ListVMsResponse{Vms: []*evacv1.VM{{Spec: &evacv1.VMSpec{Name: "lobby", Driver: "qemu"}}}}, nil
}

func (*evacuationService) RevokeHost(context.Context, *evacv1.RevokeHostRequest) (*evacv1.RevokeHostResponse, error) {
	return &evacv1.RevokeHostResponse{Host: &evacv1.Host{Name: "a", State: evacv1.HostState_HOST_STATE_REVOKED, VmsEvacuated: true}}, nil
}

func (f *evacuationService) ListEvents(context.Context, *evacv1.ListEventsRequest) (*evacv1.ListEventsResponse, error) {
	return &evacv1.ListEventsResponse{Events: f.events}, nil
}

func TestRevokeReportsWhatTheEventsShow(t *testing.T) {
	defer func(timeout time.Duration) { outcomeTimeout = timeout }(outcomeTimeout)
	history := []*evacv1.Event{
		{VmId: "earlier", Type: "evicted", PreviousHost: "a", Epoch: 9},
		{VmId: "current", Type: "evicted", PreviousHost: "a", Epoch: 3},
		{VmId: "current", Type: "restarted", Host: "a", Epoch: 4},
	}
	eviction := &evacv1.Event{VmId: "current", Type: "evicted", PreviousHost: "a", Epoch: 6}
	migration := &evacv1.Event{VmId: "current", Type: "migrated", Host: "b", PreviousHost: "a", Epoch: 5}
	for _, test := range []struct {
		service        *evacuationService
		expectedStatus int
		expectedText   string
	}{
		{&evacuationService{events: []*evacv1.Event{eviction}, hostDelay: time.Second}, exitAtRisk, "lost their memory: 1 (lobby)"},
		{&evacuationService{events: []*evacv1.Event{migration, {VmId: "current", Type: "stopped", PreviousHost: "b", Epoch: 6}, {VmId: "current", Type: "deleted", Epoch: 6}}}, 0, "migrated live: 1 (lobby)"},
		{&evacuationService{events: []*evacv1.Event{{VmId: "current", Type: "stopped", PreviousHost: "a", Epoch: 5}}}, 0, "stopped meanwhile: 1 (lobby)"},
		{&evacuationService{}, exitUnavailable, "unknown: 1 (lobby)"},
	} {
		if test.expectedStatus == exitUnavailable {
			outcomeTimeout = time.Second
		}
		test.service.events = slices.Concat(history, test.service.events)
		startService(t, test.service)
		if _, message := runCommand(t, test.expectedStatus, "host", "revoke", "a"); !strings.Contains(message, test.expectedText) {
			t.Errorf("the report lacks %q: %s", test.expectedText, message)
		}
	}
}

// shutdownService has pressed the power button of lobby, which has moved. laterEvents follow at laterTime.
type shutdownService struct {
	evacuationService
	laterTime   time.Time
	laterEvents []*evacv1.Event
}

func (f *shutdownService) RevokeHost(ctx context.Context, request *evacv1.RevokeHostRequest) (*evacv1.RevokeHostResponse, error) {
	response, err := f.evacuationService.RevokeHost(ctx, request)
	response.Host.StoppedVms = []string{"lobby"}
	return response, err
}

func (f *shutdownService) ListEvents(context.Context, *evacv1.ListEventsRequest) (*evacv1.ListEventsResponse, error) {
	events := []*evacv1.Event{{VmId: "current", Type: "migrated", Host: "b", PreviousHost: "a", Epoch: 5}}
	if time.Now().After(f.laterTime) {
		events = append(events, f.laterEvents...)
	}
	return &evacv1.ListEventsResponse{Events: events}, nil
}

func TestRevokeWaitsForGuestThatMovedDuringItsShutdown(t *testing.T) {
	eviction := &evacv1.Event{VmId: "current", Type: "evicted", PreviousHost: "b", Epoch: 6}
	startService(t, &shutdownService{laterTime: time.Now().Add(2 * time.Second), laterEvents: []*evacv1.Event{eviction}})
	runCommand(t, exitAtRisk, "host", "revoke", "a")

	defer func(waitTime time.Duration) { shutdownWaitTime = waitTime }(shutdownWaitTime)
	shutdownWaitTime = time.Second
	startService(t, &shutdownService{})
	runCommand(t, 0, "host", "revoke", "a")
}

// warningService has warned lobby of a restart before its move, and has not pressed its power button.
// The event of the warning was dropped.
type warningService struct {
	shutdownService
	driver string
}

func (f *warningService) RevokeHost(ctx context.Context, request *evacv1.RevokeHostRequest) (*evacv1.RevokeHostResponse, error) {
	return f.evacuationService.RevokeHost(ctx, request)
}

func (f *warningService) ListVMs(context.Context, *evacv1.ListVMsRequest) (*evacv1.ListVMsResponse, error) {
	return &evacv1.ListVMsResponse{Vms: []*evacv1.VM{{Spec: &evacv1.VMSpec{Name: "lobby", Driver: f.driver}, RestartOnPowerOffUntil: timestamppb.New(time.Now().Add(time.Hour))}}}, nil
}

func TestRevokeSaysThatAWarnedGuestCanStillRestart(t *testing.T) {
	defer func(waitTime time.Duration) { shutdownWaitTime = waitTime }(shutdownWaitTime)
	shutdownWaitTime = time.Second
	startService(t, &warningService{driver: "qemu"})
	if _, message := runCommand(t, 0, "host", "revoke", "a"); !strings.Contains(message, "restart if they still obey it: 1 (lobby)") {
		t.Errorf("the report lacks the warning of lobby: %s", message)
	}
}

func TestRevokeWaitsForGuestThatMovedAfterAWarning(t *testing.T) {
	// A process guest does not react to a warning, so its later eviction has another cause.
	for driver, expectedStatus := range map[string]int{"qemu": exitAtRisk, "process": 0} {
		service := &warningService{driver: driver}
		service.laterTime, service.laterEvents = time.Now().Add(2*time.Second), []*evacv1.Event{{VmId: "current", Type: "evicted", PreviousHost: "b", Epoch: 6}}
		if expectedStatus == 0 {
			service.laterTime = time.Now().Add(shutdownWaitTime / 2)
		}
		startService(t, service)
		runCommand(t, expectedStatus, "host", "revoke", "a")
	}
}

// postcopyService has the paused source of lobby, and a guest that has not arrived.
type postcopyService struct{ evacuationService }

func (*postcopyService) GetHost(context.Context, *evacv1.GetHostRequest) (*evacv1.GetHostResponse, error) {
	return &evacv1.GetHostResponse{
		Host:   &evacv1.Host{Name: "a", Id: "1", Migrations: []*evacv1.Migration{{Vm: "lobby", Source: "a", Target: "b"}, {Vm: "arriving", Source: "b", Target: "a"}}},
		Detail: &evacv1.HostDetail{Instances: []*evacv1.Instance{{Vm: "lobby", Epoch: 4}, {Vm: "arriving", Epoch: 2}}},
	}, nil
}

func TestRevokeReportsAGuestThatWasInPostcopyAtItsStart(t *testing.T) {
	startService(t, &postcopyService{evacuationService{events: []*evacv1.Event{
		{VmId: "current", Type: "started", Host: "a", Epoch: 4}, {VmId: "current", Type: "evicted", PreviousHost: "b", Epoch: 6},
	}}})
	if _, message := runCommand(t, exitAtRisk, "host", "revoke", "a"); !strings.Contains(message, "lost their memory: 1 (lobby)") {
		t.Errorf("the report lacks the loss of lobby: %s", message)
	}
}
