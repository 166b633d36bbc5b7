package supervisor

import (
	"context"
	"net/netip"
	"slices"
	"testing"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/catalog"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/network/linksched"
	"evac/internal/network/transport"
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

// No gateway answers, so the target can learn the labels only from the source.
func TestLabelRulesFollowVMWithoutAGateway(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		client := catalog.ListedVM{Name: "client", Address: netip.MustParseAddr("10.200.0.20"), Labels: map[string]string{"app": "client"}}
		changes := transport.Method[[catalog.ShardCount]uint64, map[catalog.Shard]catalog.Listing]{Name: "directory.changes", Class: linksched.ClassControl}
		changes.Handle(f.target.Transport, func(context.Context, ids.HostID, [catalog.ShardCount]uint64) (map[catalog.Shard]catalog.Listing, error) {
			return map[catalog.Shard]catalog.Listing{0: {Digest: 1, VMs: []catalog.ListedVM{client}}}, nil
		})
		f.source.directory.InheritListings(t.Context(), f.target.Local.Host)
		record := f.readRecord()
		record.Spec.Ingress = []string{"udp/7 from app=client"}
		_, err := vmrecord.Type.Propose(t.Context(), f.source.Groups, testVM, vmrecord.UpdateSpec(record.Revision, record.Spec))
		f.requireNoError(err)
		f.syncOwner()
		f.requireNoError(f.migrateVM())
		i, err := f.target.getInstance(f.target.ListInstances()[0].Key)
		f.requireNoError(err)
		for source, expectedCount := range map[netip.Addr]int{client.Address: 1, client.Address.Next(): 0} {
			packet := slices.Concat([]byte{0x45, 0, 0, 28, 0, 0, 0, 0, 64, 17, 0, 0}, source.AsSlice(), record.Address.AsSlice(), []byte{0, 9, 0, 7, 0, 8, 0, 0})
			if count := len(i.firewall.FilterInput([][]byte{packet})); count != expectedCount {
				t.Errorf("the target admits %d packets from %s, expected %d", count, source, expectedCount)
			}
		}
	})
}
