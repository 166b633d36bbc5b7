//go:build cluster

package dashboard

import (
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	evacv1 "evac/api/evac/v1"
)

// newClusterWithHistory gives events the times of consecutive seconds.
func newClusterWithHistory(hosts []*evacv1.Host, events ...*evacv1.Event) *fakeCluster {
	for index, event := range events {
		event.Time = timestamppb.New(time.Now().Add(time.Duration(index-len(events)) * time.Second))
	}
	return &fakeCluster{hosts: hosts, events: events, status: &evacv1.GetStatusResponse{}}
}

func newReleasedHost(name string) *evacv1.Host {
	return &evacv1.Host{Name: name, State: evacv1.HostState_HOST_STATE_REVOKED, TimeToDeadline: durationpb.New(time.Minute), VmsEvacuated: true, Released: true}
}

func TestHostThatDiesInItsEvacuationIsNoSuccess(t *testing.T) {
	page := newClusterWithHistory([]*evacv1.Host{
		{Name: "silent", State: evacv1.HostState_HOST_STATE_UNREACHABLE}, newReleasedHost("returned"),
		{Name: "target", State: evacv1.HostState_HOST_STATE_READY, Migrations: []*evacv1.Migration{{Vm: "lobby", Source: "silent", Target: "target", SentBytes: 1 << 20}}},
	},
		&evacv1.Event{Type: "host_revoked", Host: "returned"},
		&evacv1.Event{Type: "evicted", Cause: "host_failure", Vm: "chat", PreviousHost: "returned"},
		&evacv1.Event{Type: "host_released", Host: "returned"},
		&evacv1.Event{Type: "host_revoked", Host: "silent"},
	).openDashboard(t)
	page.waitUntilContains("#evacuations", "does not answer")
	page.waitUntilContains("#evacuations", "host failure: chat")
	page.waitUntilContains("#migrations", "unknown")
	page.waitUntilCount("#evacuations .good, #migrations .bar", 0)
	page.requireNoProblems()
}

func TestEachNoticeKeepsItsOwnOutcome(t *testing.T) {
	var events []*evacv1.Event
	for _, vm := range []string{"lobby", "chat"} {
		events = append(events, &evacv1.Event{Type: "host_revoked", Host: "spot"},
			&evacv1.Event{Type: "evicted", Cause: "missed_deadline", Vm: vm, PreviousHost: "spot"}, &evacv1.Event{Type: "host_notice_ended", Host: "spot"})
	}
	page := newClusterWithHistory([]*evacv1.Host{newReleasedHost("spot")}, append(events, &evacv1.Event{Type: "host_revoked", Host: "spot"})...).openDashboard(t)
	page.waitUntilCount("#evacuations .bad", 2)
	page.waitUntilContains("#evacuations", events[1].Time.AsTime().Format(time.DateTime))
	page.waitUntilContains("#evacuations .good", "released")
}

func TestPartialListsAreMarked(t *testing.T) {
	page := (&fakeCluster{status: &evacv1.GetStatusResponse{}, unavailableShards: []int32{3}}).openDashboard(t)
	page.waitUntilContains("#vms-partial:not([hidden])", "incomplete")
	page.waitUntilContains("#events-partial:not([hidden])", "incomplete")
}

func TestFocusFollowsItsVMToAnotherRow(t *testing.T) {
	cluster := &fakeCluster{status: &evacv1.GetStatusResponse{}, vms: []*evacv1.VM{{Spec: &evacv1.VMSpec{Name: "chat"}}, {Spec: &evacv1.VMSpec{Name: "lobby"}}}}
	cluster.hiddenVMCount.Store(1)
	page := cluster.openDashboard(t)
	page.waitUntilCount("#vms tbody tr", 1)
	page.evaluateScript(`document.querySelector("#vms a").focus()`)
	cluster.hiddenVMCount.Store(0)
	page.waitUntilCount("#vms tbody tr", 2)
	page.waitUntilEqual("document.activeElement.dataset.vm", "lobby")
	page.requireNoProblems()
}

func TestOutageShowsNoEventsOfAnotherFilter(t *testing.T) {
	cluster := newIncidentCluster()
	cluster.failure = "connection refused"
	page := cluster.openDashboard(t)
	page.waitUntilCount("#events tbody tr", 1)
	cluster.isDown.Store(true)
	page.waitUntilContains("#errors", "events")
	page.evaluateScript(`location.hash = "filter=host:other"`)
	page.waitUntilCount("#events tbody tr", 0)
	page.waitUntilContains("title", "out of date")
}
