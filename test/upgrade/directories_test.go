//go:build cluster

package upgrade

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/cockroachdb/pebble/v2/vfs"

	evacv1 "evac/api/evac/v1"
	"evac/internal/base/ids"
	"evac/internal/format/version"
	"evac/internal/network/pki"
	"evac/test/sandboxtest"
)

const (
	blockBytes         = 4096
	recordedAgentCount = 4
)

// contents is what the recorded cluster acknowledged. testdata/record-cluster describes the files.
type contents struct {
	vms    evacv1.ListVMsResponse
	hosts  evacv1.ListHostsResponse
	events evacv1.ListEventsResponse
	// blocks and pendingBlocks map a VM and a block index to a value without its trailing zeros.
	blocks, pendingBlocks map[string]map[int]string
	// lastUpdates holds the number of each VM's last update that must survive. The next one may.
	lastUpdates map[string]int
}

func (c *cluster) readTable(name string) map[string]map[int]string {
	table := map[string]map[int]string{}
	for line := range strings.Lines(string(c.readExpectedFile(name))) {
		columns := strings.Fields(line)
		number, err := strconv.Atoi(columns[1])
		requireNoError(c.T, err)
		if table[columns[0]] == nil {
			table[columns[0]] = map[int]string{}
		}
		table[columns[0]][number] = strings.Join(columns[2:], "")
	}
	return table
}

func (c *cluster) readContents() *contents {
	expected := &contents{blocks: c.readTable("blocks.tsv"), pendingBlocks: c.readTable("pending-blocks.tsv"), lastUpdates: map[string]int{}}
	for name, message := range map[string]proto.Message{"vms.json": &expected.vms, "hosts.json": &expected.hosts, "events.json": &expected.events} {
		requireNoError(c.T, protojson.Unmarshal(c.readExpectedFile(name), message))
	}
	for vm, numbers := range c.readTable("updates.tsv") {
		expected.lastUpdates[vm] = slices.Max(slices.Collect(maps.Keys(numbers)))
	}
	return expected
}

var updatePattern = regexp.MustCompile(`-update-(\d+)`)

// countUnappliedUpdates returns, for each VM and update number, how many hosts have it in their Raft logs.
// A store of version 1 deletes an entry when it applies it.
func (c *cluster) countUnappliedUpdates(vms []*evacv1.VM) map[string]map[int]int {
	counts := map[string]map[int]int{}
	for index := range recordedAgentCount {
		db, err := pebble.Open(fmt.Sprintf("%s/host-%d/raft/raft", c.directory, index+1), &pebble.Options{ReadOnly: true})
		requireNoError(c.T, err)
		iterator, err := db.NewIter(&pebble.IterOptions{LowerBound: []byte{'g', byte(ids.KindVM)}, UpperBound: []byte{'g', byte(ids.KindVM) + 1}})
		requireNoError(c.T, err)
		for iterator.First(); iterator.Valid(); iterator.Next() {
			key, match := iterator.Key(), updatePattern.FindSubmatch(iterator.Value())
			vmIndex := slices.IndexFunc(vms, func(vm *evacv1.VM) bool { return vm.Id == fmt.Sprintf("%x", key[2:10]) })
			if key[10] == 'e' && match != nil {
				name := vms[vmIndex].Spec.Name
				if counts[name] == nil {
					counts[name] = map[int]int{}
				}
				number, _ := strconv.Atoi(string(match[1]))
				counts[name][number]++
			}
		}
		requireNoError(c.T, errors.Join(iterator.Close(), db.Close()))
	}
	return counts
}

func (c *cluster) checkHosts(expected *contents) {
	for _, host := range expected.hosts.Hosts {
		var actual evacv1.GetHostResponse
		c.waitUntilSuccess(func() error {
			output, err := c.tryProgram(nil, "evac", "host", "show", host.Name, "--output", "json")
			return errors.Join(err, protojson.Unmarshal(output, &actual))
		})
		// A gateway has a new ID at each start.
		if actual.Host.State != host.State || host.Role == "agent" && actual.Host.Id != host.Id {
			c.Errorf("host is %v, expected the ID and state of %v", actual.Host, host)
		}
	}
}

// checkVMs waits until the VMs that ran have booted again, and stores their new boot IDs in expected.
func (c *cluster) checkVMs(expected *contents) {
	var actual evacv1.ListVMsResponse
	c.waitUntilSuccess(func() error {
		c.queryEvac(&actual, "vm", "list")
		if !slices.EqualFunc(actual.Vms, expected.vms.Vms, func(vm, before *evacv1.VM) bool {
			return vm.Id == before.Id && vm.State == before.State && (vm.State == evacv1.VMState_VM_STATE_STOPPED || vm.BootId != before.BootId)
		}) {
			return fmt.Errorf("the VMs are %v, expected new boots of %v", actual.Vms, expected.vms.Vms)
		}
		return nil
	})
	for index, before := range expected.vms.Vms {
		var shown evacv1.GetVMResponse
		name := before.Spec.Name
		c.queryEvac(&shown, "vm", "show", name)
		number, _ := strconv.Atoi(strings.TrimPrefix(shown.Vm.Spec.Labels["update"], name+"-update-"))
		if last := expected.lastUpdates[name]; number != last && number != last+1 {
			c.Errorf("VM %s has update %d, expected %d or its successor", name, number, last)
		}
		for _, vm := range []*evacv1.VM{actual.Vms[index], shown.Vm} {
			delete(vm.Spec.Labels, "update")
			if vm.Address != before.Address || vm.Epoch < before.Epoch || !proto.Equal(vm.Spec, before.Spec) || !proto.Equal(vm.CreateTime, before.CreateTime) {
				c.Errorf("VM is %v, expected the address, spec and creation time of %v", vm, before)
			}
		}
		before.BootId = shown.Vm.BootId
	}
}

func (c *cluster) checkEvents(expected *contents) {
	var actual evacv1.ListEventsResponse
	c.queryEvac(&actual, "events", "--limit", "0")
	for index, event := range expected.events.Events {
		if index >= len(actual.Events) {
			c.Fatalf("there are %d events, expected at least %d", len(actual.Events), len(expected.events.Events))
		}
		// Fields that the API has gained since are not compared.
		merged := proto.CloneOf(actual.Events[index])
		if proto.Merge(merged, event); !proto.Equal(merged, actual.Events[index]) {
			c.Fatalf("event %d is %v, expected %v", index, actual.Events[index], event)
		}
	}
}

// checkBlock accepts the value of a write that was in flight, and then expects it from later reads.
func (c *cluster) checkBlock(expected *contents, vm string, index int, actual string) {
	if pending, found := expected.pendingBlocks[vm][index]; found && actual == pending {
		expected.blocks[vm][index] = pending
	}
	delete(expected.pendingBlocks[vm], index)
	if actual != expected.blocks[vm][index] {
		c.Fatalf("block %d of VM %s is %.60q, expected %.60q", index, vm, actual, expected.blocks[vm][index])
	}
}

// exerciseGuests reads each running VM's written blocks at its address, and then writes newValue to one.
func (c *cluster) exerciseGuests(expected *contents, newValue string) {
	const newIndex = 401
	for _, vm := range expected.vms.Vms {
		if vm.State != evacv1.VMState_VM_STATE_RUNNING {
			continue
		}
		var commands bytes.Buffer
		indexes := slices.Sorted(maps.Keys(expected.blocks[vm.Spec.Name]))
		for _, index := range indexes {
			fmt.Fprintln(&commands, "DISK.READ", index)
		}
		fmt.Fprintln(&commands, "DISK.WRITE", newIndex, newValue)
		replies := strings.Split(string(c.runProgram(&commands, "redis-cli", "-h", vm.Address)), "\n")
		if len(replies) <= len(indexes) || replies[len(indexes)] != "OK" {
			c.Fatalf("VM %s answered %d reads and a write with %.60q", vm.Spec.Name, len(indexes), replies)
		}
		for position, index := range indexes {
			c.checkBlock(expected, vm.Spec.Name, index, replies[position])
		}
		expected.blocks[vm.Spec.Name][newIndex] = newValue
	}
}

// checkExports stops the VMs and compares every block of every disk, unwritten ones included.
func (c *cluster) checkExports(expected *contents) {
	for _, vm := range expected.vms.Vms {
		name, path := vm.Spec.Name, filepath.Join(c.directory, vm.Spec.Name+".raw")
		c.runEvac("vm", "stop", name)
		c.runEvac("vm", "disk", "export", name, path)
		image, err := os.Open(path)
		requireNoError(c.T, err)
		block := make([]byte, blockBytes)
		for index := range int(vm.Spec.DiskBytes / blockBytes) {
			_, err := io.ReadFull(image, block)
			requireNoError(c.T, err)
			c.checkBlock(expected, name, index, string(bytes.TrimRight(block, "\x00")))
		}
		requireNoError(c.T, errors.Join(image.Close(), os.Remove(path)))
	}
}

func (c *cluster) checkContents(expected *contents, newValue string) {
	c.waitUntilHealthy()
	c.checkHosts(expected)
	c.checkVMs(expected)
	c.checkEvents(expected)
	c.exerciseGuests(expected, newValue)
}

func (c *cluster) checkUpgrade(expected *contents) {
	c.startNodes(recordedAgentCount)
	c.checkContents(expected, "after-upgrade")
	for _, host := range expected.hosts.Hosts {
		c.waitUntilSuccess(func() error {
			if data, _ := os.ReadFile(filepath.Join(c.directory, host.Name, "cluster-version")); string(data) != fmt.Sprintln(version.Supported.Min) {
				return fmt.Errorf("%s has stored cluster version %q, expected %d", host.Name, data, version.Supported.Min)
			}
			return nil
		})
	}

	// A host joins with an old token, and replicas are rebuilt from the upgraded ones.
	c.startAgent(recordedAgentCount+1, "--join", "10.99.0.1:7400", "--token-file", "expected/join-token")
	c.waitUntilSuccess(func() error {
		_, err := c.tryProgram(nil, "evac", "host", "show", "host-5", "--server", "10.99.0.2")
		return err
	})
	c.runEvac("host", "drain", "host-2", "--wait", "released")
	c.runEvac("host", "uncordon", "host-2")
	c.runEvac("vm", "create", "deleted", "--memory", "32MiB", "--disk", "4MiB")
	c.runEvac("vm", "delete", "deleted", "--yes")
	c.waitUntilHealthy()

	c.checkKeyMigration()

	// The data directories now hold a mixture of both versions' encodings.
	c.killNodes()
	c.startNodes(recordedAgentCount + 1)
	c.checkContents(expected, "after-restart")
	c.checkExports(expected)
}

// checkKeyMigration follows the upgrade step that makes the keys on the old release's volumes worthless.
func (c *cluster) checkKeyMigration() {
	c.waitUntilSuccess(func() error {
		for index := range recordedAgentCount + 1 {
			if authority, err := pki.LoadAuthority(vfs.Default, filepath.Join(c.directory, fmt.Sprint("host-", index+1))); err != nil || authority.IsSigner() {
				return errors.Join(err, fmt.Errorf("spot host %d stores a signing key", index+1))
			}
		}
		return nil
	})
	if list := c.runEvac("token", "list"); !bytes.Contains(list, []byte("valid")) {
		c.Fatalf("the old join token is not listed after its use:\n%s", list)
	}
	c.runEvac("keys", "rotate")
	c.runEvac("token", "create")
	requireNoError(c.T, os.WriteFile(filepath.Join(c.directory, "new-credentials.json"), c.runEvac("credentials", "create", "--role", "admin"), 0o600))
	c.Setenv("EVAC_CREDENTIALS", "new-credentials.json")
	c.runEvac("keys", "retire")
	c.waitUntilSuccess(func() error {
		if _, err := c.tryProgram(nil, "evac", "vm", "list", "--credentials", "expected/credentials.json"); err == nil {
			return errors.New("the old credentials are still accepted")
		}
		return nil
	})
}

func TestStoppedClusterOfVersion1OpensWithAllContents(t *testing.T) {
	sandboxtest.RunTest(t, func() {
		c := extractCluster(t, "version1/stopped.tar.zst")
		c.checkUpgrade(c.readContents())
	})
}

func TestRecoveredClusterOfVersion1OpensWithAllContents(t *testing.T) {
	sandboxtest.RunTest(t, func() {
		c := extractCluster(t, "version1/recovered.tar.zst")
		c.checkUpgrade(c.readContents())
	})
}

func TestKilledClusterOfVersion1OpensWithAllContents(t *testing.T) {
	sandboxtest.RunTest(t, func() {
		c := extractCluster(t, "version1/killed.tar.zst")
		expected := c.readContents()
		counts := c.countUnappliedUpdates(expected.vms.Vms)
		if t.Logf("hosts with each unapplied update: %v; acknowledged: %v", counts, expected.lastUpdates); len(counts) == 0 {
			t.Fatal("the archive has no unapplied update")
		}
		for vm, hostCounts := range counts {
			for number, hostCount := range hostCounts {
				if hostCount >= 2 { // A majority of three voters has it, so every leader commits it.
					expected.lastUpdates[vm] = max(expected.lastUpdates[vm], number)
				}
			}
		}
		c.checkUpgrade(expected)
	})
}

func TestClustersOfVersion2OpenWithAllContents(t *testing.T) { checkRecordedClusters(t, "version2") }

func TestClustersOfVersion3OpenWithAllContents(t *testing.T) { checkRecordedClusters(t, "version3") }

func TestClustersOfVersion4OpenWithAllContents(t *testing.T) { checkRecordedClusters(t, "version4") }

func checkRecordedClusters(t *testing.T, directory string) {
	for _, mode := range []string{"stopped", "recovered-stopped", "killed", "resyncing"} {
		t.Run(mode, func(t *testing.T) {
			sandboxtest.RunTest(t, func() {
				c := extractCluster(t, directory+"/"+mode+".tar.zst")
				c.checkUpgrade(c.readContents())
			})
		})
	}
}
