package conversion_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"evac/internal/base/durable"
	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/cluster/membership"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/objectstore/objectstoretest"
	"evac/internal/disk/replicastore"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/fxamacker/cbor/v2"
	"github.com/klauspost/compress/zstd"
)

var outputDirectory = flag.String("record-states", "", "directory to which TestRecordStates writes the files of testdata")

// firstProtocolRun is the state of one seed of package blockstore.
type firstProtocolRun struct {
	*conversionRun
	// snapshot has earlier replica files of the host at snapshotIndex.
	snapshot      hostFiles
	snapshotIndex int
}

func TestRecordStates(t *testing.T) {
	if *outputDirectory == "" {
		t.Skip("-record-states is not set")
	}
	writeAllBlocks := func(r *firstProtocolRun) {
		r.createDisk()
		device := r.attachLoggedDevice(r.hosts[0])
		for first := int64(0); first < testBlockCount; first += 8 {
			r.requireSuccess(device.WriteAt(r.newContext(), bytes.Repeat(makeBlock(1), 8), first*blockSize))
		}
		r.log.Clock = 1
	}
	recorders := map[string]func(*firstProtocolRun){
		"filled": writeAllBlocks,
		"former-copy": func(r *firstProtocolRun) {
			writeAllBlocks(r)
			r.crashHosts(r.listAllHosts()...)
			r.startHosts(slices.Concat(r.controlHosts, r.hosts[1:3])...)
			device := r.attachLoggedDevice(r.hosts[1])
			r.requireSuccess(device.writeBlocks(r.newContext(), 0, 1))
			_, err := device.readBlocks(r.newContext(), 0, 1)
			r.requireSuccess(err)
		},
		"partial-import": func(r *firstProtocolRun) {
			r.createDisk()
			r.epoch = 1
			r.requireSuccess(r.hosts[0].service.AttachForImport(testDisk, testSizeBytes, 1).WriteAt(r.newContext(), makeBlock(7), 0))
		},
	}
	record := func(name string, seed uint64, run func(*firstProtocolRun)) {
		t.Run(name, func(t *testing.T) {
			runCluster(t, seed, func(c *testCluster) {
				startTime := time.Now()
				c.usesLog, c.authority = false, c.network.GetAuthority()
				r := &firstProtocolRun{conversionRun: &conversionRun{testCluster: c, log: &accessLog{ServingTimes: map[ids.Epoch]int64{}}}}
				run(r)
				r.storeState(name, startTime)
			})
		})
	}
	for name, run := range recorders {
		record(name, 1, run)
	}
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		fault := []string{"intact", "destroyed", "rolled-back"}[seed%3]
		if seed%4 == 3 {
			fault = "store-" + fault
		}
		record(fmt.Sprint("random-", fault, "-", seed), seed, func(r *firstProtocolRun) {
			if r.linkRate = 4e6; seed%4 == 3 {
				r.bucket = objectstoretest.NewBucket()
			}
			r.runFirstProtocol()
			r.startHosts(r.controlHosts...)
			record := r.readRecord()
			r.crashHosts(r.controlHosts...)
			if seed%3 == 1 {
				lostHost := record.Replicas[r.random.IntN(len(record.Replicas))].Host
				r.hosts = slices.DeleteFunc(slices.Clone(r.hosts), func(host *testHost) bool { return host.id == lostHost })
				r.members.SetAlive(lostHost, false)
			} else if seed%3 == 2 && len(record.ListCompleteHosts()) >= diskrecord.MinCopyCount {
				r.hosts[r.snapshotIndex].diskFS = r.snapshot.diskFS
			}
			r.describeFiles(record)
		})
	}
}

// storeState skips a random state from which the first protocol cannot serve the disk.
func (r *firstProtocolRun) storeState(name string, startTime time.Time) {
	r.crashHosts(r.listAllHosts()...)
	state := storedState{Elapsed: time.Since(startTime), Epoch: r.epoch, Log: r.log, Hosts: map[string]storedHost{}}
	for _, host := range r.listAllHosts() {
		state.Hosts[host.name] = storedHost{r.readFiles(host.groupFS, "/"), r.readFiles(host.diskFS, "/")}
	}
	secrets := vfs.NewMem()
	r.requireSuccess(r.authority.Save(secrets, "/"))
	state.Secrets = r.readFiles(secrets, "/")
	if r.bucket != nil {
		state.Objects = map[string][]byte{}
		for _, object := range r.bucket.ListObjects() {
			r.bucket.EditObject(object.Name, func(data []byte) []byte {
				state.Objects[object.Name] = data
				return data
			})
		}
	}
	encoded, err := cbor.Marshal(state)
	r.requireSuccess(err)
	if strings.HasPrefix(name, "random") {
		if _, _, err := r.readWholeDisk(); err != nil {
			r.Skip(err)
		}
	}
	encoder, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedBetterCompression), zstd.WithWindowSize(64<<20))
	r.requireSuccess(err)
	r.requireSuccess(os.WriteFile(filepath.Join(*outputDirectory, name+stateSuffix), encoder.EncodeAll(encoded, nil), 0o600))
}

func (c *testCluster) readFiles(files vfs.FS, directory string) map[string][]byte {
	names, err := files.List(directory)
	c.requireSuccess(err)
	contents := map[string][]byte{}
	for _, name := range names {
		name = files.PathJoin(directory, name)
		info, err := files.Stat(name)
		if c.requireSuccess(err); info.IsDir() {
			maps.Copy(contents, c.readFiles(files, name))
		} else {
			contents[name], err = durable.ReadFile(files, name)
			if c.requireSuccess(err); strings.HasPrefix(name, diskDirectory+"/journal-") {
				clearEarlierSegments(contents[name])
			}
		}
	}
	return contents
}

// clearEarlierSegments zeroes the encrypted frames after those with the first frame's marker, which would not compress.
func clearEarlierSegments(journal []byte) {
	const markerBytes, headerBytes = 8, 44
	if len(journal) < headerBytes {
		return
	}
	if last := journal[bytes.LastIndex(journal, journal[:markerBytes]):]; len(last) >= headerBytes {
		clear(last[min(headerBytes+int(binary.LittleEndian.Uint32(last[headerBytes-4:])), len(last)):])
	}
}

// runFirstProtocol ends with a power loss of the storage hosts.
func (r *firstProtocolRun) runFirstProtocol() {
	r.createDisk()
	device := r.attachLoggedDevice(r.hosts[0])
	for first := int64(0); first < testBlockCount-200; first += 8 { // Large records would leave large journal files.
		r.requireSuccess(device.writeBlocks(r.newContext(), first, 8))
	}
	r.network.SetLatency(100*time.Microsecond, time.Duration(1+r.random.IntN(20))*time.Millisecond)
	ctx, cancel := context.WithCancel(r.Context())
	var clients sync.WaitGroup
	startClients := func() {
		for range 4 {
			device, random := device, rand.New(rand.NewPCG(r.random.Uint64(), 0))
			clients.Go(func() { runClient(ctx, device, random) })
		}
	}
	startClients()
	stepCount := 1 + r.random.IntN(24)
	snapshotStep := r.random.IntN(stepCount)
	for step := range stepCount {
		if step == snapshotStep {
			r.snapshotIndex = r.random.IntN(3)
			r.snapshot = r.hosts[r.snapshotIndex].cloneSyncedFiles()
		}
		switch host, kind := r.drawHost(), r.random.IntN(16); {
		case host.stop == nil:
			r.startHost(host)
		case kind < 4:
			device = r.attachLoggedDevice(host)
			startClients()
		case kind < 5:
			device.Close()
		default:
			r.injectFault(host, kind-5)
		}
		r.sleepRandomly(33)
	}
	if r.random.IntN(2) == 0 {
		r.removeFaults()
		r.startHosts(r.hosts...)
		device = r.attachLoggedDevice(r.drawHost())
		startClients()
		r.provokeRebuild()
	}
	r.crashHosts(r.hosts...)
	cancel()
	clients.Wait()
	r.network.Heal()
}

func (r *firstProtocolRun) injectFault(host *testHost, kind int) {
	switch other := r.drawHost(); kind {
	case 0, 1:
		r.crashHosts(host)
	case 2, 3:
		r.network.Isolate(host.id)
	case 4:
		r.network.SetBlocked(host.id, other.id, host != other)
	case 5:
		host.setLeaving(true)
	case 6:
		host.isStalled.Store(true)
	default:
		r.removeFaults()
	}
}

func (r *firstProtocolRun) removeFaults() {
	r.network.Heal()
	for _, host := range r.hosts {
		if host.isStalled.Store(false); host.stop != nil {
			host.setLeaving(false)
		}
	}
}

// provokeRebuild isolates two replicas, and returns shortly after the record has listed a tail holder or a backed replica, if it does.
func (r *firstProtocolRun) provokeRebuild() {
	time.Sleep(2 * time.Second)
	record := r.readRecord()
	hosts := slices.DeleteFunc(record.ListCompleteHosts(), func(host ids.HostID) bool { return host == record.Owner })
	for _, host := range hosts[:min(2, len(hosts))] {
		r.network.Isolate(host)
	}
	isUnsettled := func(replica diskrecord.Replica) bool {
		return replica.HoldsTail && r.bucket == nil || replica.IsBacked()
	}
	for deadline := time.Now().Add(10 * time.Second); time.Now().Before(deadline) && !slices.ContainsFunc(r.readRecord().Replicas, isUnsettled); {
		time.Sleep(20 * time.Millisecond)
	}
	r.sleepRandomly(30)
}

func (h *testHost) setLeaving(isLeaving bool) {
	h.config.Members.UpdateLocal(func(member *membership.Member) { member.Leaving = isLeaving })
	h.config.Liveness.SetLeaving(isLeaving, time.Time{})
}

// runClient overwrites a few blocks often, and the others so rarely that no later write hides the loss of an earlier one.
func runClient(ctx context.Context, device loggedDevice, random *rand.Rand) {
	const extentBlockCount = replicastore.ExtentBlockCount
	for device.Err() == nil && workqueue.SleepWhileActive(ctx, 1+time.Duration(random.Int64N(1<<(16+random.IntN(15))))) {
		index := random.Int64N(testBlockCount)
		if random.IntN(2) == 0 {
			index = extentBlockCount - 2 + index%4
		}
		switch kind, extentStart := random.IntN(100), random.Int64N(2)*extentBlockCount; { // The log has each outcome.
		case kind < 2:
			_ = device.writeBlocks(ctx, extentStart, extentBlockCount)
		case kind < 3:
			_ = device.discardBlocks(ctx, extentStart, extentBlockCount+random.Int64N(4))
		case kind < 10:
			_ = device.discardBlocks(ctx, index, 1)
		case kind < 30:
			_, _ = device.readBlocks(ctx, index, 1)
		default:
			_ = device.writeBlocks(ctx, index, 1)
		}
	}
}

// describeFiles logs the kinds of stored states, which a long run can count.
func (r *firstProtocolRun) describeFiles(record diskrecord.Record) {
	r.Logf("the record is %+v", record)
	for _, host := range r.hosts {
		_, replica := r.openStoredReplica(host.hostFiles)
		if replica == nil {
			continue
		}
		status, err := replica.GetStatus()
		r.requireSuccess(err)
		listed, isListed := record.GetReplica(host.id)
		r.Logf("%s %s: undone=%t former=%t tail=%t rebuilding=%t resync=%t backed=%t %+v", r.Name(), host.name, status.Acknowledged != status.Progress, !isListed, listed.HoldsTail, !status.First.IsZero(),
			!status.GapStart.Stamp.IsZero(), status.AbsentExtentCount > 0, status.State)
	}
}
