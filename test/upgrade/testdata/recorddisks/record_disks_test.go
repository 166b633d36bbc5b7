// This file is built inside package simulation of the release of version 3, which also operates at version 2; see
// ../record-version3. It runs the episodes of TestRandomFaultsKeepInvariants, and records what a power loss of all hosts
// would leave at random times, for ../../disk_states_test.go. The types here repeat the types there.
package simulation

import (
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/fxamacker/cbor/v2"
	"github.com/klauspost/compress/zstd"

	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/format/version"
)

type recordedBlock struct {
	Epoch, Sequence, MinLaterEpoch uint64
	AllowsZeros                    bool
}

type recordedHost struct {
	Name, Zone           string
	IsDown, HasDataFault bool
	Files                map[string][]byte
}

type recordedState struct {
	Elapsed        time.Duration
	Secrets        map[string][]byte
	HasObjectStore bool
	Objects        map[string][]byte
	Hosts          []recordedHost
	Disks          map[ids.VMID][]recordedBlock
}

// TestRecordDiskStates writes its files to the directory EVAC_DISK_STATES.
func TestRecordDiskStates(t *testing.T) {
	for offset := range getSetting(t, "EVAC_SIMULATION_SEED_COUNT", 40) {
		seed := getFirstSeed(t) + uint64(offset)
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			options, createInitialVMs := drawOptions(seed, chooseGroupSize(t, seed)), func(c *Cluster) { createVMs(c, initialVMCount) }
			mixed, aimed := (*episode).planMixedFaults, (*episode).planAimedCrash
			planners := []func(*episode) []string{mixed, mixed, mixed, (*episode).planPartialFaults}
			if seed%2 == 0 {
				options, createInitialVMs = drawSlowCopyOptions(seed, options.GroupSize), createMultiExtentVMs
				planners = []func(*episode) []string{aimed, aimed, aimed}
			}
			if seed%5 == 0 {
				options.ClusterVersion = version.V2
			}
			RunCluster(t, options, func(t *testing.T, c *Cluster) {
				createInitialVMs(c)
				backups := map[*Host]*vfs.MemFS{}
				for index, plan := range planners {
					ended := make(chan struct{})
					c.tasks.Go(func() {
						c.recordStates(fmt.Sprintf("seed%d-episode%d", seed, index), c.NewRandom(1<<40+uint64(index)), ended)
					})
					e := &episode{Cluster: c, random: c.NewRandom(1<<32 + uint64(index)), backups: backups, busyNames: map[string]bool{}}
					e.runEpisode(index, plan)
					close(ended)
				}
			})
		})
	}
}

// recordStates records up to three states. Most follow a change of a disk record.
func (c *Cluster) recordStates(prefix string, random *rand.Rand, ended <-chan struct{}) {
	// No other goroutine wakes in the same nanosecond, so all of them are blocked during the recording.
	sleepUnlessEnded := func(duration time.Duration) bool {
		select {
		case <-time.After(duration + time.Duration(1+random.IntN(997))):
			return true
		case <-ended:
		case <-c.closed:
		}
		return false
	}
	for index := range 3 {
		isRunning := sleepUnlessEnded(time.Duration(random.Int64N(int64(6 * time.Second))))
		if initial := c.sumRecordVersions(); random.IntN(4) > 0 {
			for isRunning && c.sumRecordVersions() == initial {
				isRunning = sleepUnlessEnded(5 * time.Millisecond)
			}
		}
		if !isRunning || !sleepUnlessEnded(time.Duration(random.Int64N(1<<(20+random.IntN(12))))) {
			return
		}
		if err := saveState(fmt.Sprintf("%s-%d.cbor.zst", prefix, index), c.captureState(random)); err != nil {
			c.t.Error(err)
		}
	}
}

func (c *Cluster) sumRecordVersions() (sum uint64) {
	for disk := range c.oracle.copyDisks(func(ids.VMID) bool { return true }) {
		var highest uint64
		for _, host := range c.ListHosts() {
			if p := host.process.Load(); p != nil {
				record, _, _ := diskrecord.Type.GetLocal(p.node.Groups, disk)
				highest = max(highest, uint64(record.Epoch)+uint64(record.SetVersion))
			}
		}
		sum += highest
	}
	return sum
}

func (c *Cluster) captureState(random *rand.Rand) recordedState {
	hosts, o := c.ListHosts(), c.oracle
	o.mu.Lock()
	defer o.mu.Unlock()
	state := recordedState{
		Elapsed: time.Since(time.Date(2000, 1, 1, 0, 0, 0, 0, time.UTC)), HasObjectStore: c.options.HasObjectStore,
		Secrets: map[string][]byte{}, Objects: map[string][]byte{}, Disks: map[ids.VMID][]recordedBlock{},
	}
	for id, vm := range o.vms {
		for index, model := range vm.disk.blocks {
			if o.retained[id] != "" {
				allowsZeros := model.allowsValue(vm.disk.resolveValue(index, blockValue{}, model))
				state.Disks[id] = append(state.Disks[id], recordedBlock{uint64(model.current.epoch), model.current.sequence, uint64(model.epoch), allowsZeros})
			}
		}
	}
	secrets := vfs.NewMem()
	if err := c.network.GetAuthority().Save(secrets, "/"); err != nil {
		c.t.Error(err)
	}
	readFiles(secrets, "/", state.Secrets)
	bucket := c.bucket.CloneObjects()
	for _, object := range bucket.ListObjects() {
		bucket.EditObject(object.Name, func(data []byte) []byte { state.Objects[object.Name] = data; return data })
	}
	for _, host := range hosts {
		_, hasDataFault := o.dataFaults[host]
		recorded := recordedHost{host.Name, host.Zone, !host.IsRunning(), hasDataFault, map[string][]byte{}}
		files := host.files.Load().CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * random.IntN(3), RNG: random})
		readFiles(files, dataDirectory+"/raft", recorded.Files)
		readFiles(files, diskDirectory, recorded.Files)
		state.Hosts = append(state.Hosts, recorded)
	}
	return state
}

func readFiles(files vfs.FS, path string, contents map[string][]byte) {
	if info, err := files.Stat(path); err != nil {
		return // An erased host has no such directory.
	} else if info.IsDir() {
		names, _ := files.List(path)
		for _, name := range names {
			readFiles(files, path+"/"+name, contents)
		}
	} else if file, err := files.Open(path); err == nil {
		defer file.Close()
		contents[path], _ = io.ReadAll(file)
	}
}

func saveState(name string, state recordedState) error {
	data, err := cbor.Marshal(state)
	if err != nil {
		return err
	}
	encoder, err := zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1))
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(os.Getenv("EVAC_DISK_STATES"), name), encoder.EncodeAll(data, nil), 0o644)
}
