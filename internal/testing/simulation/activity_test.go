package simulation

import (
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"

	evacv1 "evac/api/evac/v1"
	"evac/internal/operator/apiserver"
)

// listCounterValues omits what a simulated guest lacks: a process, and packets with content.
func listCounterValues(counters *evacv1.VMCounters) []int64 {
	return []int64{counters.SentPacketCount, counters.DiskReadBytes, counters.DiskWrittenBytes, counters.DiskRequestCount, int64(counters.DiskTime.AsDuration())}
}

func TestCountersOfAVMContinueAcrossMigrations(t *testing.T) {
	runParallelCluster(t, Options{HostCount: 4}, func(t *testing.T, c *Cluster) {
		createVMs(c, 2)
		c.SetWorkload(subjectVM, BusyWorkload)
		caller := getAPIHost(c)
		measureSubject := func() *evacv1.VMActivity {
			response, err := CallAPI(caller, (*apiserver.Server).ListVMActivity, &evacv1.ListVMActivityRequest{Name: subjectVM, Interval: durationpb.New(2 * time.Second)})
			if err != nil || len(response.Vms) != 1 || response.Vms[0].Recent == nil {
				t.Fatalf("ListVMActivity returned %v and error %v, expected the rates of one VM", response, err)
			}
			return response.Vms[0]
		}
		time.Sleep(20 * time.Second)
		for range 3 {
			before := measureSubject()
			c.RequireNoError(caller.MigrateVM(subjectVM, nil))
			after := measureSubject()
			totals, increases := listCounterValues(after.Total), listCounterValues(after.Recent)
			for index, earlier := range listCounterValues(before.Total) {
				if increases[index] <= 0 || totals[index]-increases[index] < earlier || after.Host == before.Host {
					t.Fatalf("the activity is %v after the move and %v before it, expected counter %d to continue and to increase", after, before, index)
				}
			}
		}
	})
}

func TestActivityListNamesTheHostsThatItLacks(t *testing.T) {
	runParallelCluster(t, Options{HostCount: 5}, func(t *testing.T, c *Cluster) {
		createVMs(c, 1)
		owner := c.ListGuestHosts(subjectVM)[0]
		caller := getAPIHost(c, owner)
		listActivity := func(request *evacv1.ListVMActivityRequest) *evacv1.ListVMActivityResponse {
			response, err := CallAPI(caller, (*apiserver.Server).ListVMActivity, request)
			c.RequireNoError(err)
			return response
		}
		if all := listActivity(&evacv1.ListVMActivityRequest{Host: owner.Name}); len(all.Vms) != 1 || all.Vms[0].Probe != evacv1.ProbeState_PROBE_STATE_NONE || all.Vms[0].Recent != nil {
			t.Errorf("the list is %v, expected the totals of one VM without a probe", all)
		}
		for _, filter := range []*evacv1.ListVMActivityRequest{{Host: caller.Name}, {Labels: map[string]string{"tier": "absent"}}} {
			if filtered := listActivity(filter); len(filtered.Vms) > 0 {
				t.Errorf("the filter %v lists %v, expected nothing", filter, filtered)
			}
		}
		if shown, err := CallAPI(caller, (*apiserver.Server).GetVM, &evacv1.GetVMRequest{Name: subjectVM, IncludeActivity: true}); err != nil || shown.Vm.Activity.GetHost() != owner.Name {
			t.Errorf("GetVM returned %v and error %v, expected the activity on %s", shown, err, owner.Name)
		}
		requireErrorCode(c, connect.CodeInvalidArgument, getError(CallAPI(caller, (*apiserver.Server).ListVMActivity, &evacv1.ListVMActivityRequest{Interval: durationpb.New(time.Minute)})))
		c.AllowRestart(subjectVM)
		owner.Crash()
		if partial := listActivity(&evacv1.ListVMActivityRequest{}); len(partial.Vms) > 0 || !slices.Equal(partial.SilentHosts, []string{owner.Name}) {
			t.Errorf("the list is %v, expected only the silent host %s", partial, owner.Name)
		}
		restoreCluster(c)
	})
}
