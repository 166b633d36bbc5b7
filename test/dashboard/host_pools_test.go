//go:build cluster

package dashboard

import (
	"context"
	"testing"

	"google.golang.org/protobuf/types/known/timestamppb"

	evacv1 "evac/api/evac/v1"
)

func (f *fakeCluster) ListHostPools(context.Context, *evacv1.ListHostPoolsRequest) (*evacv1.ListHostPoolsResponse, error) {
	return &evacv1.ListHostPoolsResponse{Pools: f.pools}, f.getError()
}

func TestHostPoolsShowLaunchesAndSaving(t *testing.T) {
	const failure = "no_capacity: <img src=x>"
	cluster := &fakeCluster{status: &evacv1.GetStatusResponse{}, pools: []*evacv1.HostPool{{
		Spec: &evacv1.HostPoolSpec{Name: "main", MaxHosts: 9}, State: "active", PlannedHostCount: 3, ReadyHostCount: 2, Plan: []string{"Launch."},
		Instances: []*evacv1.PoolInstance{{Lifecycle: "spot"}, {Lifecycle: "on-demand"}}, DollarsPerHour: 4, OnDemandDollarsPerHour: 6,
		Launches: []*evacv1.PoolLaunch{{Time: timestamppb.Now(), Reason: "deficit", Zone: "a", Lifecycle: "spot", RequestedCount: 1, Failures: []string{failure}}},
	}}}
	page := cluster.openDashboard(t)
	page.waitUntilContains("#pools", "1 spot, 1 on-demand, limit 9")
	page.waitUntilContains("#pools", "$96.00 per day, 33% less")
	page.waitUntilContains("#launches", "0 launched; "+failure)
	page.saveScreenshot("host-pools")
	page.requireNoProblems()
}
