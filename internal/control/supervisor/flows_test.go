package supervisor

import (
	"testing"
	"time"

	"evac/internal/route/firewall"
)

func TestFlowsFollowVMWhoseRulesWereRemoved(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		getFlows := func(host *Supervisor) firewall.FlowTable {
			i, err := host.getInstance(host.ListInstances()[0].Key)
			f.requireNoError(err)
			i.mu.Lock()
			defer i.mu.Unlock()
			i.ensureFlowTableLocked()
			return i.firewall.Flows
		}
		f.syncOwner()
		getFlows(f.source).ImportFlows(map[firewall.Flow]uint16{7: 100})
		f.requireNoError(f.migrateVM())
		time.Sleep(time.Second)
		if flows := getFlows(f.target).ExportFlows(); flows[7] == 0 {
			t.Errorf("the target has the flows %v, expected flow 7", flows)
		}
	})
}
