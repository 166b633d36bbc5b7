package catalog

import (
	"testing"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/membership"
	"evac/internal/cluster/multiraft"
)

func TestDownHostIsRetainedForADay(t *testing.T) {
	shard, start := shardState{State: multiraft.NewState(nil)}, time.Now()
	for index, name := range []string{"first", "second"} {
		host := HostEntry{ID: ids.HostID(index + 1), Name: name}
		shard.commandTime = start.Add(time.Duration(index) * 25 * time.Hour)
		shard.addHost(host)
		if err := shard.removeHost(host.ID, true); err != nil {
			t.Fatal(err)
		}
		for age, expectedCount := range map[time.Duration]int{23 * time.Hour: 1, 25 * time.Hour: 0} {
			if hosts := shard.listHosts(shard.commandTime.Add(age)); len(hosts) != expectedCount {
				t.Errorf("%v after the end of %s the hosts are %+v, expected %d", age, name, hosts, expectedCount)
			}
		}
	}
	if hosts := shard.listHosts(start); len(hosts) != 1 {
		t.Errorf("the shard stores %+v, expected only the second host", hosts)
	}
}

func TestRestartedGatewayHasNoDownEvent(t *testing.T) {
	for _, test := range []struct {
		role, namesakeRole    membership.Role
		omitsRestartedGateway bool
		expectedEventCount    int
	}{
		{membership.RoleGateway, membership.RoleGateway, true, 0},
		{membership.RoleGateway, membership.RoleGateway, false, 1},
		{membership.RoleGateway, membership.RoleAgent, true, 1},
		{membership.RoleAgent, membership.RoleAgent, true, 1},
	} {
		shard := shardState{State: multiraft.NewState(nil), commandTime: time.Now()}
		shard.addHost(HostEntry{ID: 1, Name: "node", Role: test.role})
		shard.addHost(HostEntry{ID: 2, Name: "node", Role: test.namesakeRole})
		err := shard.removeHost(1, test.omitsRestartedGateway)
		events, _ := decodeValues[Event](shard.State, eventPrefix)
		if removed, _ := shard.getHost(1); err != nil || removed.ID != 0 || len(events) != test.expectedEventCount {
			t.Errorf("%+v: the error is %v, the entry %+v, and the events are %+v", test, err, removed, events)
		}
	}
}
