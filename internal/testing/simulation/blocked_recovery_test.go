package simulation

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	evacv1 "evac/api/evac/v1"
	"evac/internal/base/ids"
	"evac/internal/cluster/catalog"
	"evac/internal/cluster/membership"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/control/recovery"
	"evac/internal/operator/apiserver"
	"evac/internal/operator/problems"
)

func hasWarning(response *evacv1.RecoverGroupsResponse, texts ...string) bool {
	return slices.ContainsFunc(response.Warnings, func(warning string) bool {
		return !slices.ContainsFunc(texts, func(text string) bool { return !strings.Contains(warning, text) })
	})
}

func waitUntilProblem(c *Cluster, kind problems.Kind, isExpected bool) {
	c.t.Helper()
	waitUntilStatus(c, fmt.Sprintf("%s=%t", kind, isExpected), func(status *evacv1.GetStatusResponse) bool { return hasProblem(status, kind) == isExpected })
}

// requireBlocked takes a response whose failure must have reason.
func (b *backupCluster) requireBlocked(response *evacv1.RecoverGroupsResponse, reason string) {
	b.t.Helper()
	isBlocked := len(response.Plans) == 1 && response.Plans[0].Action == string(recovery.ActionBlock)
	if !isBlocked || len(response.RecoveredVms) > 0 || !hasFailure(response, reason) {
		b.t.Fatalf("the recovery returned %v, expected a block for %q", response, reason)
	}
	waitUntilProblem(b.Cluster, problems.KindRecoveryBlocked, true)
	if _, _, err := exportSubjectDisk(b.Cluster, b.api); err == nil || !strings.Contains(err.Error(), "is blocked") {
		b.t.Fatalf("the export returned %v, expected a refusal", err)
	}
}

func (b *backupCluster) requireUnblocked() {
	waitUntilProblem(b.Cluster, problems.KindRecoveryBlocked, false)
}

func (b *backupCluster) recoverFromSource(source string) (*evacv1.RecoverGroupsResponse, error) {
	return b.api.RecoverGroups(b.t.Context(), &evacv1.RecoverGroupsRequest{Vm: subjectVM, Sources: []string{source}})
}

// consentToProvenLoss requires that a recovery refuses the outdated replica on source until the operator names it.
func consentToProvenLoss(c *Cluster, source *Host) {
	c.t.Helper()
	if _, err := recoverGroups(c, subjectVM); !errors.Is(err, recovery.ErrNoSource) {
		c.t.Fatalf("the recovery without a source returned %v, expected ErrNoSource", err)
	}
	c.AllowLostWrites(subjectVM)
	c.RequireNoError(getError(CallAPI(source, (*apiserver.Server).RecoverGroups, &evacv1.RecoverGroupsRequest{Vm: subjectVM, Sources: []string{source.Name}})))
}

// silentVolumeCluster has an outdated survivor with bytes of 1, and a new host with the volume of a current replica with bytes of 2.
// The link between those two is blocked.
type silentVolumeCluster struct {
	*backupCluster
	survivor, current *Host
}

func runSilentVolumeCluster(t *testing.T, test func(*testing.T, silentVolumeCluster)) {
	t.Parallel()
	RunCluster(t, Options{HostCount: 5, GroupSize: 5, DiskBytes: 64 << 20}, func(t *testing.T, c *Cluster) {
		b := &backupCluster{Cluster: c, api: startAPINetwork(c).newClient(&sendGate{}, getAPIHost(c))}
		b.createFilledVM(1)
		survivor := getVMHosts(c, subjectVM).replicas[0]
		survivor.Crash()
		time.Sleep(time.Minute)
		b.api = startAPINetwork(c).newClient(&sendGate{}, getAPIHost(c))
		b.fillDisk(2)
		time.Sleep(time.Minute)
		current := getVMHosts(c, subjectVM).replicas[0]
		c.AllowLostChanges()
		c.AllowLostWrites(subjectVM)
		crashAndCopyData(c.ListRunningHosts())
		survivor.Start()
		startWithOnlyDisks(c, []*Host{current})
		c.AddHost()
		c.AddHost()
		time.Sleep(time.Minute)
		b.api = startAPINetwork(c).newClient(&sendGate{}, survivor)
		c.RequireNoError(getError(b.api.RecoverGroups(t.Context(), &evacv1.RecoverGroupsRequest{})))
		c.DisableRelays()
		c.BlockLink(survivor, current)
		test(t, silentVolumeCluster{b, survivor, current})
	})
}

func (s silentVolumeCluster) sendRecovery(request *evacv1.RecoverGroupsRequest) *evacv1.RecoverGroupsResponse {
	s.t.Helper()
	request.All = true
	response, err := CallAPI(s.survivor, (*apiserver.Server).RecoverGroups, request)
	s.RequireNoError(err)
	return response
}

func TestRecoveryWaitsForALiveHostThatDoesNotAnswer(t *testing.T) {
	runSilentVolumeCluster(t, func(_ *testing.T, s silentVolumeCluster) {
		for range 2 {
			s.requireBlocked(s.sendRecovery(&evacv1.RecoverGroupsRequest{}), s.current.Name)
		}
		s.Heal()
		time.Sleep(15 * time.Minute)
		s.requireAdvisedSource(s.sendRecovery(&evacv1.RecoverGroupsRequest{}), s.current.Name)
		s.requireDisk(2)
	})
}

func TestDeathOfASilentHostEndsNoBlock(t *testing.T) {
	runSilentVolumeCluster(t, func(_ *testing.T, s silentVolumeCluster) {
		s.requireBlocked(s.sendRecovery(&evacv1.RecoverGroupsRequest{}), s.current.Name)
		s.current.Crash()
		time.Sleep(2 * gossipTimeout)
		s.requireBlocked(s.sendRecovery(&evacv1.RecoverGroupsRequest{}), s.current.Name)
		s.requireAdvisedSource(s.sendRecovery(&evacv1.RecoverGroupsRequest{Ignored: []string{s.current.Name}}), s.survivor.Name)
		s.requireDisk(1)
	})
}

func TestNamedSourceLeavesTheLaterCopyToTheOperator(t *testing.T) {
	runSilentVolumeCluster(t, func(t *testing.T, s silentVolumeCluster) {
		s.requireBlocked(s.sendRecovery(&evacv1.RecoverGroupsRequest{}), "--source")
		if _, err := s.recoverFromSource(s.current.Name); connect.CodeOf(err) != connect.CodeInvalidArgument {
			t.Fatalf("the recovery from the silent host returned %v, expected a refusal", err)
		}
		s.RequireNoError(getError(s.recoverFromSource(s.survivor.Name)))
		s.Heal()
		time.Sleep(15 * time.Minute)
		s.requireDisk(1)
		waitUntilProblem(s.Cluster, problems.KindDiskForked, true)
		countReplicas := func() int { return len(s.current.GetNode().Disks.GetUsage().Replicas) }
		if countReplicas() != 1 || slices.Contains(getVMHosts(s.Cluster, subjectVM).replicas, s.current) {
			t.Fatalf("%s has %d replicas, expected one outside the replica set", s.current.Name, countReplicas())
		}
		requireErrorCode(s.Cluster, connect.CodeFailedPrecondition, getError(s.api.DeleteVM(t.Context(), &evacv1.DeleteVMRequest{Name: subjectVM})))
		requireErrorCode(s.Cluster, connect.CodeFailedPrecondition, getError(s.api.ReplaceVM(t.Context(), &evacv1.ReplaceVMRequest{Spec: newSubjectSpec()})))
		s.RequireNoError(getError(s.api.DeleteForkedCopy(t.Context(), &evacv1.DeleteForkedCopyRequest{Name: subjectVM, Host: s.current.Name})))
		waitUntilProblem(s.Cluster, problems.KindDiskForked, false)
	})
}

func TestDryRunChangesNothingAndNamesWhatIsDown(t *testing.T) {
	runParallelCluster(t, Options{HostCount: 5, GroupSize: 5}, func(t *testing.T, c *Cluster) {
		createVMs(c, 1)
		survivor, vm := getVMHosts(c, subjectVM).replicas[0], getSubjectID(c)
		var lostNames []string
		for _, host := range listOtherHosts(c, survivor) {
			host.Crash()
			lostNames = append(lostNames, host.Name)
		}
		for _, gateway := range membership.ListGateways(survivor.GetNode().API.Members) {
			c.members.SetAlive(gateway, false)
		}
		time.Sleep(gossipTimeout)
		planned, err := CallAPI(survivor, (*apiserver.Server).RecoverGroups, &evacv1.RecoverGroupsRequest{All: true, DryRun: true})
		c.RequireNoError(err)
		requireNoGeneration(t, survivor, vm)
		if generation := survivor.GetNode().Groups.GetNewestGeneration(catalog.GetShard(subjectVM).GetGroup()); generation != 0 {
			t.Errorf("the dry run has started generation %d of a catalog shard", generation)
		}
		if !slices.Equal(planned.DownHosts, lostNames) || !hasWarning(planned, fmt.Sprint(lostNames), "only partitioned", "discards what they commit") {
			t.Errorf("the dry run returned %v, expected a warning of the hosts %v", planned, lostNames)
		}
		if len(planned.DownGateways) == 0 || !hasWarning(planned, fmt.Sprint(planned.DownGateways), "earlier recovery") || !hasWarning(planned, "old copies of their data directories") {
			t.Errorf("the dry run returned %v, expected warnings of the gateways and of old data directories", planned)
		}
		c.AllowRestart(subjectVM)
		executed := recoverAll(c)
		if !slices.Equal(executed.RecoveredGroups, planned.RecoveredGroups) || !slices.Equal(executed.RecoveredVms, planned.RecoveredVms) || executed.Plans[0].Source != survivor.Name {
			t.Errorf("the recovery returned %v, expected the plan %v", executed, planned)
		}
	})
}

func TestRecoveryReportsTheReplacementThatItDrops(t *testing.T) {
	runParallelCluster(t, Options{HostCount: 5, GroupSize: 5}, func(t *testing.T, c *Cluster) {
		crashAfterDeletion(c, createVMToReplace(c))
		var survivor *Host
		c.WaitUntil(time.Minute, func() error {
			for _, survivor = range c.ListRunningHosts() {
				if len(survivor.GetNode().API.Catalog.ListPendingReplacements(catalog.GetShard(subjectVM))) > 0 {
					return nil
				}
			}
			return errors.New("no host has a pending replacement")
		})
		for _, host := range listOtherHosts(c, survivor) {
			host.Crash()
		}
		time.Sleep(gossipTimeout)
		c.AllowLostChanges()
		for range 2 {
			if response := recoverAll(c); !hasFailure(response, "VM "+subjectVM+" is missing: it was to replace") {
				t.Fatalf("the recovery returned %v, expected a failure for the dropped replacement", response)
			}
		}
		waitUntilEvent(c, subjectVM, vmrecord.EventConflict, vmrecord.CauseRecovery)
		waitUntilProblem(c, problems.KindVMMissing, true)
		c.RequireNoError(survivor.CreateVM(&evacv1.VMSpec{Name: subjectVM}))
		waitUntilProblem(c, problems.KindVMMissing, false)
	})
}

// The first recovery gives up the later copy, which returns when the disk's group has lost its majority again.
func TestRecoveryBesideTwoHistoriesNeedsANamedSource(t *testing.T) {
	runSilentVolumeCluster(t, func(_ *testing.T, s silentVolumeCluster) {
		s.current.Crash()
		time.Sleep(gossipTimeout)
		s.requireAdvisedSource(s.sendRecovery(&evacv1.RecoverGroupsRequest{}), s.survivor.Name)
		s.fillDisk(3)
		time.Sleep(time.Minute)
		for _, host := range listOtherHosts(s.Cluster, s.survivor) {
			host.Crash()
		}
		s.Heal()
		s.current.Start()
		time.Sleep(gossipTimeout)
		s.AllowLostChanges()
		s.AllowLostWrites(subjectVM)
		for range 2 {
			s.requireBlocked(s.sendRecovery(&evacv1.RecoverGroupsRequest{}), "different histories")
		}
		s.RequireNoError(getError(s.recoverFromSource(s.current.Name)))
		s.requireDisk(2)
		waitUntilProblem(s.Cluster, problems.KindDiskForked, true)
	})
}

// The link fails once the VM's group has its new generation, so the plan has seen the copy that it cannot use.
func TestHostThatFallsSilentAfterThePlanBlocksTheVM(t *testing.T) {
	runSilentVolumeCluster(t, func(_ *testing.T, s silentVolumeCluster) {
		s.DisableRelays()
		s.Heal()
		time.Sleep(gossipTimeout)
		groups := s.survivor.GetNode().Groups
		unsubscribe := groups.OnChange(ids.KindVM, func(group ids.GroupID) {
			if groups.GetNewestGeneration(group) > 0 {
				s.BlockLink(s.survivor, s.current)
			}
		})
		response, err := CallAPI(s.survivor, (*apiserver.Server).RecoverGroups, &evacv1.RecoverGroupsRequest{Vm: subjectVM, Sources: []string{s.current.Name}})
		unsubscribe()
		response.Failures = []string{fmt.Sprint(err)}
		s.requireBlocked(response, s.current.Name)
		s.Heal()
		time.Sleep(gossipTimeout)
		s.RequireNoError(getError(s.recoverFromSource(s.current.Name)))
		s.requireUnblocked()
		s.requireDisk(2)
	})
}
