package apiserver

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"

	evacv1 "evac/api/evac/v1"
	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/cluster/hoststate"
	"evac/internal/cluster/membership"
	"evac/internal/control/supervisor"
)

const (
	maxActivityInterval = 10 * time.Second
	// activityTimeout is how long a host may take beyond the interval.
	activityTimeout = 2 * time.Second
	// degradedActivityTimeout replaces it where the activity is only an addition, and the host may be slow.
	degradedActivityTimeout = 100 * time.Millisecond
)

// ListVMActivity implements the API call of the same name.
func (s *Server) ListVMActivity(ctx context.Context, request *evacv1.ListVMActivityRequest) (*evacv1.ListVMActivityResponse, error) {
	query, hosts := supervisor.ActivityRequest{Interval: request.Interval.AsDuration()}, membership.ListAgents(s.Members)
	if query.Interval < 0 || query.Interval > maxActivityInterval {
		return nil, newError(connect.CodeInvalidArgument, "interval is %v, expected 0 to %v", query.Interval, maxActivityInterval)
	}
	if request.Name != "" {
		entry, err := s.findVM(ctx, request.Name)
		if err == nil {
			entry, err = s.refreshEntry(ctx, entry)
		}
		if err != nil {
			return nil, err
		}
		if query.VM, hosts = entry.Record.ID, nil; entry.Record.HasOwner() {
			hosts = append(hosts, entry.Record.Owner.Host)
		}
		if migration := entry.Record.Migration; migration != nil {
			hosts = append(hosts, migration.Target.Host)
		}
	}
	response := s.fetchActivity(ctx, hosts, query, request.Labels)
	if request.Host != "" {
		isOtherHost := func(name string) bool { return name != request.Host }
		response.Vms = slices.DeleteFunc(response.Vms, func(vm *evacv1.VMActivity) bool { return isOtherHost(vm.Host) })
		response.SilentHosts = slices.DeleteFunc(response.SilentHosts, isOtherHost)
	}
	return response, nil
}

// fetchOptionalActivity returns nil if owner does not answer in time.
func (s *Server) fetchOptionalActivity(ctx context.Context, vm ids.VMID, owner ids.HostID) *evacv1.VMActivity {
	if hoststate.GetGossipedState(s.Members, owner).IsDegraded() {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, degradedActivityTimeout)
		defer cancel()
	}
	return cmp.Or(s.fetchActivity(ctx, []ids.HostID{owner}, supervisor.ActivityRequest{VM: vm}, nil).Vms...)
}

// fetchActivity keeps the latest epoch of a VM that two hosts report.
func (s *Server) fetchActivity(ctx context.Context, hosts []ids.HostID, query supervisor.ActivityRequest, labels map[string]string) *evacv1.ListVMActivityResponse {
	ctx, cancel := context.WithTimeout(ctx, query.Interval+activityTimeout)
	defer cancel()
	var mu sync.Mutex
	response, epochs, latest := &evacv1.ListVMActivityResponse{}, map[ids.VMID]ids.Epoch{}, map[ids.VMID]*evacv1.VMActivity{}
	_ = workqueue.RunForEach(hosts, func(host ids.HostID) error { // SilentHosts has the failures.
		samples, err := supervisor.ActivityMethod.Call(ctx, s.Transport, host, query)
		hostName := membership.GetName(s.Members, host)
		mu.Lock()
		defer mu.Unlock()
		if err != nil {
			response.SilentHosts = append(response.SilentHosts, hostName)
		}
		for _, sample := range samples {
			if sample.Epoch > epochs[sample.VM] && hasLabels(sample.Labels, labels) {
				epochs[sample.VM], latest[sample.VM] = sample.Epoch, convertActivity(sample, hostName)
			}
		}
		return err
	})
	slices.Sort(response.SilentHosts)
	response.Vms = slices.SortedFunc(maps.Values(latest), func(a, b *evacv1.VMActivity) int { return cmp.Compare(a.Name, b.Name) })
	return response
}

func convertActivity(sample supervisor.Activity, hostName string) *evacv1.VMActivity {
	converted := &evacv1.VMActivity{Name: sample.Name, Host: hostName, Total: convertCounters(sample.Total), Probe: evacv1.ProbeState(sample.Probe)}
	if sample.Interval > 0 {
		converted.Recent, converted.Interval = convertCounters(sample.Recent), durationpb.New(sample.Interval)
	}
	return converted
}

func convertCounters(counters supervisor.Counters) *evacv1.VMCounters {
	return &evacv1.VMCounters{
		CpuTime:         durationpb.New(time.Duration(counters[supervisor.CounterCPUNanoseconds])),
		SentPacketCount: counters[supervisor.CounterSentPackets], SentBytes: counters[supervisor.CounterSentBytes],
		ReceivedPacketCount: counters[supervisor.CounterReceivedPackets], ReceivedBytes: counters[supervisor.CounterReceivedBytes],
		DiskReadBytes: counters[supervisor.CounterDiskReadBytes], DiskWrittenBytes: counters[supervisor.CounterDiskWrittenBytes],
		DiskRequestCount: counters[supervisor.CounterDiskRequests], DiskTime: durationpb.New(time.Duration(counters[supervisor.CounterDiskNanoseconds])),
	}
}
