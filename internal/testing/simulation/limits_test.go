package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"

	evacv1 "evac/api/evac/v1"
	"evac/internal/operator/apiserver"
)

// Without a revision, the update is the same request as one that means to reset the priority.
func TestOnlyRevisionProtectsUpdateOverTwoConnections(t *testing.T) {
	runParallelCluster(t, Options{GroupSize: 5}, func(t *testing.T, c *Cluster) {
		createVMs(c, 1)
		network, host := startAPINetwork(c), getAPIHost(c)
		reader := network.newPlainClient(&sendGate{}, host)
		old := readSubjectVM(c, reader)
		c.RequireNoError(getError(network.newClient(&sendGate{}, host).ModifyVM(t.Context(), subjectVM, func(spec *evacv1.VMSpec) { spec.Priority++ })))
		writer := network.newPlainClient(&sendGate{}, host)
		requireErrorCode(c, connect.CodeAborted, getError(writer.UpdateVM(t.Context(), &evacv1.UpdateVMRequest{Spec: old.Spec, VmId: old.Id, Revision: old.Revision})))
		c.RequireNoError(getError(writer.UpdateVM(t.Context(), &evacv1.UpdateVMRequest{Spec: old.Spec})))
		if priority := readSubjectVM(c, reader).Spec.Priority; priority != 0 {
			t.Errorf("the priority is %d, expected 0 from the unconditional update", priority)
		}
	})
}

// The old majority sees only what a crash of the other hosts would show, so it cannot stop by itself.
func TestOldMajorityWithGatewayIsFencedWhenPartitionEnds(t *testing.T) {
	runParallelCluster(t, Options{GroupSize: 3, HostCount: 9}, func(t *testing.T, c *Cluster) {
		createVMs(c, 1)
		holders := getVMHosts(c, subjectVM).replicas
		lost := holders[:2]
		moveVM(c, subjectVM, lost[0])
		c.Partition(lost...)
		time.Sleep(gossipTimeout)
		for _, host := range lost {
			c.members.SetAlive(host.GetID(), false)
		}
		requireViolations(c, func() {
			c.RequireNoError(getError(CallAPI(holders[2], (*apiserver.Server).RecoverGroups, &evacv1.RecoverGroupsRequest{Vm: subjectVM})))
			waitUntilBootCount(c, subjectVM, 2, time.Minute)
			time.Sleep(restartLimit)
		}, "expected at least the acknowledged or read value")
		if !slices.Contains(c.ListGuestHosts(subjectVM), lost[0]) {
			t.Fatalf("the guest on %s has ended during the partition", lost[0].Name)
		}
		c.Heal()
		c.WaitUntil(20*time.Second, func() error {
			if hosts := c.ListGuestHosts(subjectVM); len(hosts) != 1 || hosts[0] == lost[0] {
				return fmt.Errorf("the VM has %d guests, expected only the new one", len(hosts))
			}
			return nil
		})
	})
}
