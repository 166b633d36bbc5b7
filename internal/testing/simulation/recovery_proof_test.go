package simulation

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	evacv1 "evac/api/evac/v1"
	"evac/internal/base/ids"
	"evac/internal/control/recovery"
	"evac/internal/operator/apiserver"
)

// recoverFromNamedSource requires that the recovery of vm names what source may lack.
func recoverFromNamedSource(c *Cluster, vm, source string) *evacv1.RecoverGroupsResponse {
	c.t.Helper()
	response, err := CallAPI(getAPIHost(c), (*apiserver.Server).RecoverGroups, &evacv1.RecoverGroupsRequest{Vm: vm, Sources: []string{source}})
	if c.RequireNoError(err); len(response.Plans) != 1 || response.Plans[0].Source != source || len(response.Plans[0].Losses) == 0 {
		c.t.Fatalf("the recovery returned %v, expected the source %s and a possible loss", response, source)
	}
	return response
}

// followSourceAdvice requires that response has refused every VM for want of a proven copy, and names the best copy of each.
func followSourceAdvice(c *Cluster, response *evacv1.RecoverGroupsResponse) (sources []string) {
	c.t.Helper()
	if len(response.RecoveredVms) > 0 || len(response.Plans) == 0 || len(response.Failures) != len(response.Plans) {
		c.t.Fatalf("the recovery returned %v, expected a failure for each VM", response)
	}
	for _, plan := range response.Plans {
		if len(plan.Copies) == 0 || !hasFailure(response, "VM "+plan.Vm+": "+recovery.ErrNoSource.Error()+": its best copy, "+plan.Copies[0].Name) {
			c.t.Fatalf("the recovery returned %v, expected that it advises a copy for VM %s", response, plan.Vm)
		}
		sources = append(sources, recoverFromNamedSource(c, plan.Vm, plan.Copies[0].Name).Plans[0].Source)
	}
	return sources
}

// requireAdvisedSource is followSourceAdvice for subjectVM, whose best copy must be expected.
func (b *backupCluster) requireAdvisedSource(response *evacv1.RecoverGroupsResponse, expected string) {
	b.t.Helper()
	if sources := followSourceAdvice(b.Cluster, response); !slices.Equal(sources, []string{expected}) {
		b.t.Fatalf("the recovery has advised the copies %v, expected %s", sources, expected)
	}
	b.requireUnblocked()
}

// recoverFromUnprovenCopy requires that the recovery of vm refuses the replica on source until the operator names it.
func recoverFromUnprovenCopy(c *Cluster, vm string, source *Host) {
	c.t.Helper()
	if _, err := recoverGroups(c, vm); !errors.Is(err, recovery.ErrNoSource) {
		c.t.Fatalf("the recovery without a source returned %v, expected ErrNoSource", err)
	}
	recoverFromNamedSource(c, vm, source.Name)
}

// The former host has only been partitioned, so it is still the member that its outdated record names.
func TestRecoveryRefusesAReplicaThatTheCatalogShowsToBeReplaced(t *testing.T) {
	for name, isRestarted := range map[string]bool{"partitioned": false, "restarted": true} {
		t.Run(name, func(t *testing.T) {
			runClusterWithSeparateCatalog(t, func(t *testing.T, c *Cluster) {
				createVMs(c, 1)
				setWorkload(c, subjectVM, BusyWorkload)
				hosts, vm := getVMHosts(c, subjectVM), getSubjectID(c)
				former := hosts.replicas[slices.IndexFunc(hosts.replicas, func(host *Host) bool { return host != hosts.owner })]
				c.AddHost()
				if former.Isolate(); isRestarted {
					former.Crash()
				}
				time.Sleep(2 * time.Minute)
				current := getVMHosts(c, subjectVM)
				lost := append(current.replicas, current.voters...)
				if slices.Contains(lost, former) {
					t.Fatalf("%s has not been replaced", former.Name)
				}
				c.AllowRestart(subjectVM)
				for _, host := range slices.DeleteFunc(lost, func(host *Host) bool { return slices.Contains(c.ListHosts()[:5], host) }) {
					host.Crash()
				}
				time.Sleep(gossipTimeout)
				if former.EndIsolation(); isRestarted {
					former.Start()
				}
				time.Sleep(time.Minute)
				for range 2 {
					if response := recoverAll(c); len(response.RecoveredVms) > 0 || !hasFailure(response, "--source") {
						t.Fatalf("the recovery returned %v, expected that it requires a source", response)
					}
				}
				requireNoGeneration(t, former, vm)
				restoreCluster(c)
			})
		})
	}
}

// No other host can take a replica, so the partitioned one stays listed, and its own record still calls it a member.
func TestRecoveryRefusesAListedReplicaThatTheCatalogShowsToBeBypassed(t *testing.T) {
	runClusterWithSeparateCatalog(t, func(t *testing.T, c *Cluster) {
		createVMs(c, 1)
		setWorkload(c, subjectVM, BusyWorkload)
		hosts := getVMHosts(c, subjectVM)
		bypassed := hosts.replicas[slices.IndexFunc(hosts.replicas, func(host *Host) bool { return host != hosts.owner && host != hosts.leader })]
		bypassed.Isolate()
		time.Sleep(4 * time.Second)
		c.AllowRestart(subjectVM)
		for _, host := range slices.DeleteFunc(c.ListHosts()[5:], func(host *Host) bool { return host == bypassed }) {
			host.Crash()
		}
		bypassed.EndIsolation()
		time.Sleep(time.Minute)
		if response := recoverAll(c); len(response.RecoveredVms) > 0 || !hasFailure(response, "--source") {
			t.Fatalf("the recovery returned %v, expected that it requires a source", response)
		}
		restoreCluster(c)
	})
}

func TestRemovalOfAHostBesideAMissingVMNeedsConsent(t *testing.T) {
	checkVMThatOnlyTheObjectStoreHas(t, func(c *Cluster, vm ids.VMID) {
		c.AddHost()
		time.Sleep(5 * time.Minute)
		request := &evacv1.RemoveHostRequest{Host: c.ListHosts()[0].GetID().String()}
		if err := getError(CallAPI(getAPIHost(c), (*apiserver.Server).RemoveHost, request)); err == nil || !strings.Contains(err.Error(), "missing VM") {
			c.t.Fatalf("the removal returned %v, expected a refusal that names the missing VM", err)
		}
		c.RequireNoError(getError(CallAPI(getAPIHost(c), (*apiserver.Server).DismissMissingVM, &evacv1.DismissMissingVMRequest{Name: vm.String()})))
		c.RequireNoError(getError(CallAPI(getAPIHost(c), (*apiserver.Server).RemoveHost, request)))
	})
}

func TestRecoveryRefusesALoneReplicaThatWasRolledBack(t *testing.T) {
	runParallelCluster(t, Options{HostCount: 7}, func(t *testing.T, c *Cluster) {
		createVMs(c, 1)
		setWorkload(c, subjectVM, BusyWorkload)
		hosts := getVMHosts(c, subjectVM)
		survivor := hosts.replicas[slices.IndexFunc(hosts.replicas, func(host *Host) bool { return host != hosts.owner })]
		backup := survivor.CopyData()
		time.Sleep(10 * time.Second)
		c.AllowRestart(subjectVM)
		for _, host := range append(hosts.replicas, hosts.owner) {
			host.Crash()
		}
		survivor.ReplaceData(backup)
		survivor.Start()
		time.Sleep(2 * time.Minute)
		if response := recoverAll(c); len(response.RecoveredVms) > 0 || !hasFailure(response, "--source") {
			t.Fatalf("the recovery returned %v, expected that it requires a source", response)
		}
		restoreCluster(c)
	})
}

func TestRecoveryOffersNoReplicaThatWasCreatedAfterTheLoss(t *testing.T) {
	runParallelCluster(t, Options{HostCount: 7, GroupSize: 5}, func(t *testing.T, c *Cluster) {
		createVMs(c, 1)
		setWorkload(c, subjectVM, BusyWorkload)
		hosts := getVMHosts(c, subjectVM)
		moveVM(c, subjectVM, hosts.replicas[0])
		hosts.replicas[0].Crash()
		eraseReplicas(c, hosts.replicas[1:])
		time.Sleep(2 * time.Minute)
		response := recoverAll(c)
		if len(response.Plans) != 1 || len(response.Plans[0].Copies) > 0 || hasFailure(response, "best copy") {
			t.Fatalf("the recovery returned %v, expected no copy", response)
		}
		request := &evacv1.RecoverGroupsRequest{Vm: subjectVM, Sources: []string{hosts.replicas[1].Name}}
		if err := getError(CallAPI(getAPIHost(c), (*apiserver.Server).RecoverGroups, request)); !errors.Is(err, recovery.ErrInvalidSource) {
			t.Fatalf("the recovery from an empty replica returned %v, expected ErrInvalidSource", err)
		}
	})
}

func TestRecoveryKeepsTheReplicaOfAVMWhoseObjectsWereDiscarded(t *testing.T) {
	t.Parallel()
	runBackupClusterWithOptions(t, Options{HostCount: 4, GroupSize: 5}, nil, func(b *backupCluster) {
		outdated := b.ListHosts()[3]
		time.Sleep(gossipTimeout)
		outdated.Crash()
		time.Sleep(gossipTimeout)
		b.createFilledVM(1)
		vm, lost := getSubjectID(b.Cluster), b.ListRunningHosts()
		b.AllowLostChanges()
		for _, host := range lost {
			host.Crash()
		}
		outdated.Start()
		b.AddHost()
		time.Sleep(time.Minute)
		if response := recoverAll(b.Cluster); !hasFailure(response, "is missing") {
			b.t.Fatalf("the recovery returned %v, expected a missing VM", response)
		}
		caller := getAPIHost(b.Cluster)
		b.RequireNoError(getError(CallAPI(caller, (*apiserver.Server).DismissMissingVM, &evacv1.DismissMissingVMRequest{Name: vm.String()})))
		b.RequireNoError(getError(CallAPI(caller, (*apiserver.Server).DeleteRetainedObjects, &evacv1.DeleteRetainedObjectsRequest{VmId: vm.String(), AcceptDataLoss: true})))
		time.Sleep(2 * time.Minute)
		if names := listObjectNames(b.Cluster, ".blocks"); len(names) > 0 {
			b.t.Fatalf("the bucket still has the objects %v", names)
		}
		lost[0].Start()
		time.Sleep(time.Minute)
		if response := recoverAll(b.Cluster); !hasFailure(response, "evac vm recover "+vm.String()) {
			b.t.Fatalf("the recovery returned %v, expected a failure with the ID %s", response, vm)
		}
		time.Sleep(time.Minute)
		recoverFromNamedSource(b.Cluster, vm.String(), lost[0].Name)
		time.Sleep(3 * time.Minute)
		b.api = startAPINetwork(b.Cluster).newClient(&sendGate{}, caller)
		b.requireDisk(1)
	})
}

func TestSnapshotsOutlastTheGroupOfTheirDisk(t *testing.T) {
	for name, hasOutdatedVoter := range map[string]bool{"no voter": false, "outdated voter": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runBackupClusterWithOptions(t, Options{HostCount: 8}, nil, func(b *backupCluster) {
				b.createFilledVM(1)
				createSnapshot(b.Cluster, subjectVM, "first")
				createSnapshot(b.Cluster, subjectVM, "deleted")
				outdated := getVMHosts(b.Cluster, subjectVM).voters[0]
				outdated.Crash()
				time.Sleep(2 * time.Minute)
				b.api = startAPINetwork(b.Cluster).newClient(&sendGate{}, getAPIHost(b.Cluster))
				b.fillDisk(2)
				hosts := getVMHosts(b.Cluster, subjectVM)
				if !hasOutdatedVoter {
					b.RequireNoError(b.deleteSnapshot("deleted"))
				}
				createSnapshot(b.Cluster, subjectVM, "second")
				b.AllowLostChanges()
				for _, host := range append(hosts.voters, hosts.replicas...) {
					host.Crash()
				}
				expected := []string{"first", "second"}
				if time.Sleep(gossipTimeout); hasOutdatedVoter {
					outdated.Start()
					expected = []string{"first", "deleted", "second"}
				}
				time.Sleep(time.Minute)
				recoverAll(b.Cluster)
				time.Sleep(time.Minute)
				recoverFromNamedSource(b.Cluster, subjectVM, recovery.LatestCheckpointName)
				time.Sleep(3 * time.Minute)
				b.api = startAPINetwork(b.Cluster).newClient(&sendGate{}, getAPIHost(b.Cluster))
				listing, err := b.api.ListSnapshots(b.t.Context(), &evacv1.ListSnapshotsRequest{Name: subjectVM})
				b.RequireNoError(err)
				if !slices.EqualFunc(listing.Snapshots, expected, func(snapshot *evacv1.Snapshot, name string) bool { return snapshot.Name == name }) {
					b.t.Fatalf("the snapshots are %v, expected %v", listing.Snapshots, expected)
				}
				for index, snapshot := range []string{"first", "second"} {
					b.RequireNoError(b.restoreSnapshot(snapshot))
					b.requireDisk(byte(1 + index))
				}
			})
		})
	}
}

func TestClusterRestoreReportsANamesakeWithAnotherImport(t *testing.T) {
	t.Parallel()
	bucket := runBackupCluster(t, nil, func(b *backupCluster) { b.createFilledVM(1) })
	runBackupCluster(t, bucket, func(b *backupCluster) {
		b.createFilledVM(2)
		if _, err := b.restoreBackup(); err == nil || !strings.Contains(err.Error(), "another VM has the name") {
			b.t.Fatalf("the restore returned %v, expected a conflict", err)
		}
	})
}
