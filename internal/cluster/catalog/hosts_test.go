package catalog

import (
	"testing"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/multiraft"
)

func TestDownHostIsRetainedForADay(t *testing.T) {
	shard, start := shardState{State: multiraft.NewState(nil)}, time.Now()
	for index, name := range []string{"first", "second"} {
		host := HostEntry{ID: ids.HostID(index + 1), Name: name}
		shard.commandTime = start.Add(time.Duration(index) * 25 * time.Hour)
		shard.addHost(host)
		if err := shard.removeHost(host.ID); err != nil {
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
