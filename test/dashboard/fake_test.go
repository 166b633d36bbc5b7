//go:build cluster

package dashboard

import (
	"context"
	"errors"
	"fmt"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	evacv1 "evac/api/evac/v1"
	"evac/internal/operator/dashboard"
	"evac/internal/operator/problems"
)

// fakeCluster has a fixed state. While isDown is set, every call fails.
type fakeCluster struct {
	hosts  []*evacv1.Host
	vms    []*evacv1.VM
	events []*evacv1.Event
	pools  []*evacv1.HostPool
	status *evacv1.GetStatusResponse
	// failure is the text of the calls' error.
	failure string
	isDown  atomic.Bool
	// hiddenVMCount is the number of vms, from the first on, that are not listed.
	hiddenVMCount     atomic.Int32
	unavailableShards []int32
}

func (f *fakeCluster) getError() error {
	if f.isDown.Load() {
		return errors.New(f.failure)
	}
	return nil
}

func (f *fakeCluster) ListHosts(context.Context, *evacv1.ListHostsRequest) (*evacv1.ListHostsResponse, error) {
	return &evacv1.ListHostsResponse{Hosts: f.hosts}, f.getError()
}

func (f *fakeCluster) GetStatus(context.Context, *evacv1.GetStatusRequest) (*evacv1.GetStatusResponse, error) {
	return f.status, f.getError()
}

func (f *fakeCluster) ListVMActivity(_ context.Context, request *evacv1.ListVMActivityRequest) (*evacv1.ListVMActivityResponse, error) {
	recent := &evacv1.VMCounters{CpuTime: durationpb.New(time.Second / 2), ReceivedBytes: 4096, DiskRequestCount: 4, DiskTime: durationpb.New(6 * time.Millisecond)}
	activity := &evacv1.VMActivity{Name: request.Name, Recent: recent, Interval: durationpb.New(2 * time.Second), Probe: evacv1.ProbeState_PROBE_STATE_PASSING}
	return &evacv1.ListVMActivityResponse{Vms: []*evacv1.VMActivity{activity}}, f.getError()
}

func (f *fakeCluster) ListVMs(context.Context, *evacv1.ListVMsRequest) (*evacv1.ListVMsResponse, error) {
	return &evacv1.ListVMsResponse{Vms: f.vms[f.hiddenVMCount.Load():], UnavailableCatalogShards: f.unavailableShards}, f.getError()
}

func (f *fakeCluster) ListEvents(_ context.Context, request *evacv1.ListEventsRequest) (*evacv1.ListEventsResponse, error) {
	response := &evacv1.ListEventsResponse{NextCursor: "end", UnavailableCatalogShards: f.unavailableShards}
	if request.Cursor == "" {
		response.Events = f.events
	}
	return response, f.getError()
}

// addProblem lists at most 100 problems of one kind, as the API does.
func (f *fakeCluster) addProblem(kind problems.Kind, subjectType problems.SubjectType, subject, cause string) {
	if f.status.ProblemCounts == nil {
		f.status.ProblemCounts = map[string]int32{}
	}
	definition := problems.Definitions[slices.IndexFunc(problems.Definitions, func(definition problems.Definition) bool { return definition.Kind == kind })]
	if f.status.ProblemCounts[string(kind)]++; f.status.ProblemCounts[string(kind)] <= 100 {
		f.status.Problems = append(f.status.Problems, &evacv1.Problem{
			Kind: string(kind), Severity: string(definition.Severity), SubjectType: string(subjectType), Subject: subject, Cause: cause, Remedy: definition.Remedy,
		})
	}
}

func (f *fakeCluster) openDashboard(t *testing.T) *browser {
	server := httptest.NewServer(dashboard.NewHandler(f, nil))
	t.Cleanup(server.Close)
	return openPage(t, server.URL)
}

const (
	largeHostCount    = 400
	largeVMsPerHost   = 15
	largeRevokedCount = 40
)

// newLargeCluster returns 400 hosts and 6,000 VMs, with a wave in the first zone.
func newLargeCluster() *fakeCluster {
	f := &fakeCluster{failure: "connection refused", status: &evacv1.GetStatusResponse{
		ClusterId: "5be0c1a7d2e94f30", VmCounts: map[string]int32{"running": largeHostCount*largeVMsPerHost - largeRevokedCount, "migrating": largeRevokedCount},
		AvailableCatalogShardCount: 16, CatalogShardCount: 16,
	}}
	for index := range largeHostCount {
		zone := string(rune('a' + index%3))
		host := &evacv1.Host{
			Name: fmt.Sprintf("spot-%s%d", zone, index/3), Zone: "eu-west-1" + zone, Role: "agent", Lifecycle: "spot", State: evacv1.HostState_HOST_STATE_READY,
			MemoryBytes: 180 << 30, MemoryUsedBytes: int64(60+index*37%100) << 30, VmCount: largeVMsPerHost, DiskReplicaCount: 45,
			ProjectedEvacuationTime: durationpb.New(40 * time.Second), Slack: durationpb.New(80 * time.Second),
		}
		if index%29 == 1 {
			host.Name, host.Lifecycle = fmt.Sprintf("base-%d", index), "on-demand"
		}
		f.hosts = append(f.hosts, host)
	}
	f.hosts[200].State, f.hosts[202].State = evacv1.HostState_HOST_STATE_UNREACHABLE, evacv1.HostState_HOST_STATE_CORDONED
	f.hosts[205].Slack = durationpb.New(-time.Second)
	for index := range largeHostCount * largeVMsPerHost {
		vm := &evacv1.VM{
			Spec:  &evacv1.VMSpec{Name: fmt.Sprintf("lobby-%04d", index), MemoryBytes: 8 << 30, Labels: map[string]string{"team": fmt.Sprintf("t%02d", index%50)}},
			State: evacv1.VMState_VM_STATE_RUNNING, Host: f.hosts[index%largeHostCount].Name, Address: fmt.Sprintf("10.200.%d.%d", index/250, index%250+1),
		}
		for offset := range 3 {
			position := (index*7 + offset) % largeHostCount
			vm.DiskReplicas = append(vm.DiskReplicas, &evacv1.DiskReplica{Host: f.hosts[position].Name, Complete: true})
			if position%3 == 0 && position < 3*largeRevokedCount {
				f.status.DegradedDisks = append(f.status.DegradedDisks, vm.Spec.Name)
				vm.DiskReplicas = append(vm.DiskReplicas, &evacv1.DiskReplica{Host: f.hosts[position+240].Name})
			}
		}
		f.vms = append(f.vms, vm)
		f.events = append(f.events, &evacv1.Event{
			Time: timestamppb.New(time.Now().Add(time.Duration(index-9000) * time.Second)), Type: "migrated", Vm: vm.Spec.Name, PreviousHost: "spot-a7", Host: vm.Host,
		})
	}
	for index := range largeRevokedCount {
		source, target, vm := f.hosts[3*index], f.hosts[3*index+250], f.vms[3*index]
		remaining := time.Duration(36+2*index) * time.Second
		source.State, source.TimeToDeadline, source.Slack = evacv1.HostState_HOST_STATE_REVOKED, durationpb.New(remaining), durationpb.New(remaining-40*time.Second)
		migration := &evacv1.Migration{
			Vm: vm.Spec.Name, Source: source.Name, Target: target.Name, Phase: evacv1.MigrationPhase_MIGRATION_PHASE_PRECOPY,
			SentBytes: int64(1+index%7) << 30, RemainingBytes: int64(7-index%7) << 30,
		}
		source.Migrations, target.Migrations, vm.State = []*evacv1.Migration{migration}, []*evacv1.Migration{migration}, evacv1.VMState_VM_STATE_MIGRATING
		f.events = append(f.events, &evacv1.Event{Time: timestamppb.Now(), Type: "host_revoked", Host: source.Name, Message: "notice of 2m0s"})
	}
	for index := range 4 {
		f.hosts = append(f.hosts, &evacv1.Host{Name: fmt.Sprintf("gateway-%d", index), Role: "gateway", State: evacv1.HostState_HOST_STATE_READY})
	}
	for _, vm := range []*evacv1.VM{f.vms[0], f.vms[3]} {
		f.addProblem(problems.KindDeadlineAtRisk, problems.SubjectVM, vm.Spec.Name, "it will not leave "+vm.Host+" before the deadline, and will be restarted")
	}
	for _, name := range f.status.DegradedDisks {
		f.addProblem(problems.KindDiskShortOfCopies, problems.SubjectVM, name, "2 of 3 disk copies are complete and on hosts that answer and are not leaving")
	}
	return f
}
