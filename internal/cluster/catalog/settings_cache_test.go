package catalog

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"evac/internal/base/ids"
	"evac/internal/cluster/membership"
	"evac/internal/network/transport/simnet"
)

func TestAnnouncementReachesAFleetWhoseCallsTogetherOutlastTheirTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const hostCount, announcerID = 200, 1
		network, members := simnet.New(1), membership.NewStatic()
		defer network.Close()
		var announcer *Client
		var informedCount atomic.Int64
		for host := ids.HostID(announcerID); host <= hostCount; host++ {
			hostTransport, err := network.NewTransport(host)
			if err != nil {
				t.Fatal(err)
			}
			announceSettingsMethod.Handle(hostTransport, func(context.Context, ids.HostID, settingValues) (struct{}, error) {
				informedCount.Add(1)
				return struct{}{}, nil
			})
			if directory := members.Join(membership.Member{ID: host, Role: membership.RoleAgent}); host == announcerID {
				announcer = &Client{Transport: hostTransport, Members: directory}
			}
		}
		network.SetSlowdown(announcerID, simnet.Slowdown{PacketsPerSecond: 1000})
		announcer.announceSettings(t.Context(), settingValues{"example": {Revision: 1}})
		if count := informedCount.Load(); count != hostCount {
			t.Errorf("%d agents had the settings when the announcement returned, expected %d", count, hostCount)
		}
	})
}
