package simulation

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	evacv1 "evac/api/evac/v1"
	"evac/internal/base/ids"
	"evac/internal/base/removal"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/disk/replicastore"
	"evac/internal/operator/apiserver"
	"evac/internal/vm/driver"
)

// Each test in this file plants a fault, and requires that a check of the simulation reports it.

// requireViolations fails unless plantFault leads to a violation with each of expectedTexts. The cluster
// ignores all later ones.
func requireViolations(c *Cluster, plantFault func(), expectedTexts ...string) {
	c.t.Helper()
	var messages logBuffer
	intercept := func(message string) { _, _ = messages.Write([]byte(message + "\n")) }
	c.interceptViolation.Store(&intercept)
	plantFault()
	messages.mu.Lock()
	defer messages.mu.Unlock()
	for _, expected := range expectedTexts {
		if !strings.Contains(messages.buffer.String(), expected) {
			c.t.Errorf("the violations are %q, expected one with %q", messages.buffer.String(), expected)
		}
	}
}

func requireErrorText(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("the error is %v, expected one with %q", err, expected)
	}
}

// runWithWrittenDisks passes the guests of vm-0 and vm-1.
func runWithWrittenDisks(t *testing.T, test func(*testing.T, *Cluster, []*guest)) {
	runParallelCluster(t, Options{GroupSize: 3, HostCount: 3}, func(t *testing.T, c *Cluster) {
		createVMs(c, 2)
		time.Sleep(3 * time.Second)
		c.oracle.mu.Lock()
		guests := c.oracle.listGuestsLocked((*guest).isRunningLocked)
		c.oracle.mu.Unlock()
		slices.SortFunc(guests, func(a, b *guest) int { return strings.Compare(a.config.Name, b.config.Name) })
		test(t, c, guests)
	})
}

func getSubjectID(c *Cluster) ids.VMID { return parseVMID(findListedVM(getAPIHost(c), subjectVM)) }

func TestOracleReportsUnrequestedDeletion(t *testing.T) {
	runWithWrittenDisks(t, func(t *testing.T, c *Cluster, _ []*guest) {
		requireViolations(c, func() {
			c.RequireNoError(getError(CallAPI(getAPIHost(c), (*apiserver.Server).DeleteVM, &evacv1.DeleteVMRequest{Name: subjectVM})))
		}, "removes the Raft replica", "was not requested", "1 other hosts store the acknowledged value", "0 other hosts store the acknowledged value")
		c.RequireNoError(getAPIHost(c).CreateVM(newSubjectSpec()))
		time.Sleep(time.Second)
		requireErrorText(t, c.takeSnapshot().findDrift(), "are gone")
	})
}

// The other replicas are recorded, complete and current, so the evidence is what the agent would present.
func TestOracleReportsRemovalBesideDamagedCopies(t *testing.T) {
	runWithWrittenDisks(t, func(t *testing.T, c *Cluster, _ []*guest) {
		hosts, disk := c.ListHosts(), getSubjectID(c)
		c.RequireNoError(hosts[0].StopVM(subjectVM))
		time.Sleep(scrubInterval) // The journal no longer has the blocks.
		c.RequireNoError(c.checkReplicasIntact())
		for _, host := range hosts[1:] {
			files := host.files.Load()
			indexName := listIndexFiles(files, disk)[0]
			for _, name := range []string{indexName, "replica-" + strings.Split(indexName, "-")[1]} { // The manifest could restore the index alone.
				c.RequireNoError(overwriteOpenFile(files, files.PathJoin(diskDirectory, name), nil))
			}
		}
		requireErrorText(t, c.checkReplicasIntact(), "1 hosts store")
		evidence := removal.Redundancy{Disk: disk, SetVersion: 2, RecordedHosts: listHostIDs(hosts[1:]), VerifiedHosts: listHostIDs(hosts[1:])}
		requireViolations(c, func() {
			gate := removal.Gate{Observer: hosts[0].process.Load().checkRemoval}
			c.RequireNoError(getError(gate.Authorize(removal.NewDiskSubject(disk, hosts[0].GetID()), evidence)))
		}, "0 other hosts store the acknowledged value")
	})
}

func TestOracleCountsNoEmptyCopyAsHolderOfADiscard(t *testing.T) {
	t.Parallel()
	engine, err := replicastore.Open(replicastore.Config{FS: vfs.NewMem(), Directory: diskDirectory, SegmentBytes: journalSegmentBytes, CapacityBytes: DefaultDiskBytes})
	if err != nil {
		t.Fatal(err)
	}
	defer engine.Close()
	empty, err := engine.CreateCopy(t.Context(), 1, 2*replicastore.BlockSize)
	if err != nil {
		t.Fatal(err)
	}
	// Block 0 has an acknowledged write, block 1 has none, and a discard of both is in flight.
	disk := diskModel{blocks: []blockModel{{current: blockValue{1, 1}}, {}}, discards: []diskChange{{value: blockValue{1, 2}, end: 2}}}
	if hasValue, expected := compareCopy(empty, disk, nil).hasValue, []bool{false, true}; !slices.Equal(hasValue, expected) {
		t.Errorf("hasValue is %v, expected %v", hasValue, expected)
	}
}

func TestOracleReportsZerosWithoutDiscard(t *testing.T) {
	runWithWrittenDisks(t, func(t *testing.T, c *Cluster, guests []*guest) {
		g, block := guests[0], DefaultDiskBytes/driver.BlockSize-1
		g.changeBlocks(block, block+1, true)
		g.changeBlocks(block, block+1, false)
		requireViolations(c, func() {
			c.RequireNoError(g.config.Disk.DiscardRange(t.Context(), int64(block)*driver.BlockSize, driver.BlockSize))
			c.RequireNoError(g.readBlock(block))
		}, "expected at least the acknowledged")
	})
}

func TestOracleReportsLostDiscard(t *testing.T) {
	runWithWrittenDisks(t, func(t *testing.T, c *Cluster, guests []*guest) {
		g, block, data := guests[0], DefaultDiskBytes/driver.BlockSize-1, make([]byte, driver.BlockSize)
		g.changeBlocks(block, block+1, false)
		c.RequireNoError(g.config.Disk.ReadAt(t.Context(), data, int64(block)*driver.BlockSize))
		g.changeBlocks(block, block+1, true)
		requireViolations(c, func() {
			c.RequireNoError(g.config.Disk.WriteAt(t.Context(), data, int64(block)*driver.BlockSize))
			c.RequireNoError(g.readBlock(block))
		}, "expected at least the acknowledged")
	})
}

func TestOracleReportsSharedNameOrAddress(t *testing.T) {
	for name, copyPart := range map[string]func(*vmrecord.Identity, driver.Config){
		"name":    func(identity *vmrecord.Identity, other driver.Config) { identity.Name = other.Name },
		"address": func(identity *vmrecord.Identity, other driver.Config) { identity.Address = other.Address },
	} {
		t.Run(name, func(t *testing.T) {
			runWithWrittenDisks(t, func(t *testing.T, c *Cluster, guests []*guest) {
				identity := vmrecord.Identity{Name: guests[0].config.Name, Address: guests[0].config.Address}
				copyPart(&identity, guests[1].config)
				requireErrorText(t, c.oracle.checkRecords([]vmrecord.Record{
					{ID: 1, Spec: vmrecord.Spec{Name: identity.Name}, Address: identity.Address},
					{ID: 2, Spec: vmrecord.Spec{Name: guests[1].config.Name}, Address: guests[1].config.Address},
				}), "both have")
				requireViolations(c, func() {
					// A guest with a boot starts no workload of its own; guests[0] sends the packets of its VM.
					planted := &guest{oracle: c.oracle, process: guests[0].process, vm: guests[0].vm, boot: &bootModel{}}
					planted.config.Name, planted.config.Address = identity.Name, identity.Address
					c.oracle.mu.Lock()
					planted.runLocked(planted.boot)
					c.oracle.mu.Unlock()
					time.Sleep(time.Second)
				}, "shares its name or address", "has taken its name or address")
			})
		})
	}
}

func TestOracleReportsLostUpdate(t *testing.T) {
	runWithWrittenDisks(t, func(t *testing.T, c *Cluster, _ []*guest) {
		host := getAPIHost(c)
		vm := findListedVM(host, subjectVM)
		c.RequireNoError(host.IncrementLabel(vm))
		c.WaitUntilConverged()
		c.RequireNoError(getError(CallAPI(host, (*apiserver.Server).UpdateVM, &evacv1.UpdateVMRequest{Spec: vm.Spec})))
		time.Sleep(time.Second)
		requireErrorText(t, c.takeSnapshot().findDrift(), "has 0 updates")
	})
}

func TestOracleReportsFailedStartThatIsNoRefusal(t *testing.T) {
	runWithWrittenDisks(t, func(_ *testing.T, c *Cluster, _ []*guest) {
		host := getAPIHost(c)
		host.Crash()
		c.RequireNoError(overwriteOpenFile(host.files.Load(), diskDirectory+"/manifest", nil))
		requireViolations(c, func() { (&episode{Cluster: c}).startUnlessRefused(host) }, "unchanged: false")
	})
}

func TestGuestThatMigratesAfterSnapshotIsVerifiedAgain(t *testing.T) {
	runParallelCluster(t, Options{GroupSize: 3}, func(t *testing.T, c *Cluster) {
		createVMs(c, 1)
		snapshot := c.takeSnapshot()
		c.RequireNoError(snapshot.findDrift())
		c.RequireNoError(getAPIHost(c).MigrateVM(subjectVM, nil))
		if snapshot.verifyGuests() == nil {
			t.Error("verifyGuests accepted a guest that has ended")
		}
		c.WaitUntilConverged()
	})
}
