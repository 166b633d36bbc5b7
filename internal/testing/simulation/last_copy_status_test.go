package simulation

import (
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	evacv1 "evac/api/evac/v1"
	"evac/internal/cluster/membership"
	"evac/internal/operator/apiserver"
)

// The two hosts of the third zone can receive the second copies of five disks.
func TestStatusCountsDisksThatTwoWavesLeaveWithOneCopy(t *testing.T) {
	for name, test := range map[string]struct {
		hasObjectStore bool
		expectedCount  int32
	}{"without a store": {false, 6}, "with a store": {true, 0}} {
		t.Run(name, func(t *testing.T) {
			runParallelCluster(t, Options{GroupSize: 3, HasObjectStore: test.hasObjectStore, ConfigureMember: setNoticeForDisks(3)}, func(t *testing.T, c *Cluster) {
				createVMs(c, 6)
				if status := fetchClusterStatus(c); status.SingleCopyRiskDiskCount != test.expectedCount || len(status.AtRiskDisks) > 0 {
					t.Errorf("%d disks would have one copy and %v none, expected %d and no disk", status.SingleCopyRiskDiskCount, status.AtRiskDisks, test.expectedCount)
				}
			})
		})
	}
}

func TestStatusListsHostsWithoutNoticeSource(t *testing.T) {
	options := Options{GroupSize: 3, HostCount: 3, ConfigureMember: func(member *membership.Member) { member.LacksNoticeSource = member.Name == "host-1" }}
	runParallelCluster(t, options, func(t *testing.T, c *Cluster) {
		if hosts := fetchClusterStatus(c).HostsWithoutNoticeSource; !slices.Equal(hosts, []string{"host-1"}) {
			t.Errorf("the hosts without a notice source are %v, expected host-1", hosts)
		}
	})
}

func TestPlanListsDisksShortOfTime(t *testing.T) {
	runParallelCluster(t, Options{GroupSize: 3, HostCount: 3, LinkBytesPerSecond: 200_000}, func(t *testing.T, c *Cluster) {
		createVMs(c, 1)
		setWorkload(c, subjectVM, BusyWorkload)
		c.RequireNoError(getAPIHost(c).StopVM(subjectVM))
		for notice, expected := range map[time.Duration][]string{time.Minute: nil, 10 * time.Millisecond: {subjectVM}} {
			request := &evacv1.PlanEvacuationRequest{Hosts: []string{"host-0", "host-1", "host-2"}, Notice: durationpb.New(notice)}
			if plan, err := CallAPI(getAPIHost(c), (*apiserver.Server).PlanEvacuation, request); err != nil || !slices.Equal(plan.DisksShortOfTime, expected) {
				t.Errorf("the plan for a notice of %v is %v with error %v, expected %v short of time", notice, plan, err, expected)
			}
		}
	})
}
