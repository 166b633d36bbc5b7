package diskservice_test

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"evac/internal/base/failpoint"
	"evac/internal/base/ids"
	"evac/internal/cluster/hoststate"
	"evac/internal/cluster/liveness"
	"evac/internal/cluster/membership"
	"evac/internal/cluster/multiraft"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/cluster/ownership/quorumcheck"
	"evac/internal/cluster/placement"
	"evac/internal/disk/diskservice"
	"evac/internal/disk/objectstore"
	"evac/internal/disk/objectstore/objectstoretest"
	"evac/internal/disk/replicastore"
	"evac/internal/network/linksched"
	"evac/internal/network/transport/simnet"
)

const (
	blockSize   = replicastore.BlockSize
	extentBytes = replicastore.ExtentBytes
	// defaultExtentCount is the size of disk 0.
	defaultExtentCount = 3
	diskDirectory      = "/disks"
	witnessPath        = "/groups/progress"
)

// voterNames are the hosts of every disk's group. They store no replicas, and host "o" never fails.
var voterNames = []string{"o", "w", "v"}

// scenarioRun is the cluster of one scenario. A storage host has a number as its name, and is in the zone of that number modulo 3.
type scenarioRun struct {
	*testing.T
	sequences map[string]string
	executed  []string
	logger    *slog.Logger
	network   *simnet.Network
	members   *membership.Static
	random    *rand.Rand
	hosts     map[string]*scenarioHost
	// settings has the arguments of the commands "cluster" and "set". They apply to the hosts that start later.
	settings map[string]string
	bucket   *objectstoretest.Bucket
	disks    map[string]*scenarioDisk
	pins     map[string]pinnedState
	// disk is the subject of the commands.
	disk *scenarioDisk
	// result and checkResult belong to the last request that a command has begun.
	result      chan error
	checkResult func()
	// reporter receives the failure of a command.
	reporter testing.TB
}

type scenarioHost struct {
	name string
	id   ids.HostID
	// The file systems are separate so that a rollback of replicas is invisible to Raft.
	groupFS, diskFS, savedDiskFS, savedGroupFS *vfs.MemFS

	isStalled, isHung, isFull, isUnreadable atomic.Bool
	// badSectorOffset, unless it is zero, fails the reads of a data file that begin there.
	badSectorOffset atomic.Int64
	// syncTime is added to each sync, in nanoseconds.
	syncTime atomic.Int64

	service      *diskservice.Service
	config       diskservice.Config
	releaseSpace func()
	deadline     time.Time
	// stop is nil while the host is down.
	stop func()
}

func newScenarioRun(t *testing.T, sequences map[string]string) *scenarioRun {
	r := &scenarioRun{
		T: t, sequences: sequences, logger: slog.New(slog.DiscardHandler), network: simnet.New(1), members: membership.NewStatic(),
		random: rand.New(rand.NewPCG(1, 1)), hosts: map[string]*scenarioHost{}, settings: map[string]string{}, disks: map[string]*scenarioDisk{},
		pins: map[string]pinnedState{}, reporter: t,
	}
	if os.Getenv("EVAC_TEST_LOG") != "" {
		r.logger = slog.New(slog.NewTextHandler(t.Output(), &slog.HandlerOptions{Level: slog.LevelDebug}))
	}
	t.Cleanup(func() {
		r.crashHosts(slices.Collect(maps.Values(r.hosts)))
		r.network.Close()
		time.Sleep(time.Minute) // The clock stops with this goroutine, and a closed engine does not wait for a hung read.
	})
	return r
}

// failf names the commands so far, the record and the hosts' IDs.
func (r *scenarioRun) failf(format string, arguments ...any) {
	r.Helper()
	description := fmt.Sprintf(format, arguments...)
	if r.disk != nil {
		record, _, _ := diskrecord.Type.GetLocal(r.getObserver().config.Groups, r.disk.id)
		description += fmt.Sprintf("\nrecord: %+v", record)
	}
	for name, host := range r.hosts {
		description = strings.ReplaceAll(description, host.id.String(), "host-"+name)
	}
	r.reporter.Fatalf("%s\ncommands: %s", description, strings.Join(r.executed, "; "))
}

func (r *scenarioRun) requireSuccess(err error) {
	if r.Helper(); err != nil {
		r.failf("%v", err)
	}
}

func (r *scenarioRun) newContext(timeout time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(r.Context(), timeout)
	r.Cleanup(cancel)
	return ctx
}

func (r *scenarioRun) parseNumber(text string) int64 {
	number, err := strconv.ParseInt(text, 10, 64)
	r.requireSuccess(err)
	return number
}

func (r *scenarioRun) parseDiskID(text string) ids.VMID {
	return ids.VMID(0xd15c + r.parseNumber(text))
}

func (r *scenarioRun) parseDuration(text string) time.Duration {
	duration, err := time.ParseDuration(text)
	r.requireSuccess(err)
	return duration
}

// getHosts creates the hosts that do not exist yet, and does not start them.
func (r *scenarioRun) getHosts(names ...string) (hosts []*scenarioHost) {
	for _, name := range names {
		if r.hosts[name] == nil {
			r.hosts[name] = &scenarioHost{name: name, groupFS: vfs.NewCrashableMem(), diskFS: vfs.NewCrashableMem()}
		}
		hosts = append(hosts, r.hosts[name])
	}
	return hosts
}

func listHostIDs(hosts []*scenarioHost) (hostIDs []ids.HostID) {
	for _, host := range hosts {
		hostIDs = append(hostIDs, host.id)
	}
	return hostIDs
}

func (r *scenarioRun) startHost(host *scenarioHost) {
	var err error
	host.id, err = multiraft.LoadHostID(host.groupFS, "/groups")
	r.requireSuccess(err)
	logger, scheduler := r.logger.With("local", host.name, "local_id", host.id), linksched.New(r.parseNumber(cmp.Or(r.settings["kib-per-second"], "0"))<<10)
	peers, err := r.network.NewPacedTransport(host.id, scheduler)
	r.requireSuccess(err)
	number, err := strconv.Atoi(host.name)
	directory := r.members.Join(membership.Member{
		ID: host.id, Name: fmt.Sprintf("%3s", host.name), Zone: fmt.Sprint(number % 3), Role: membership.RoleAgent, Cordoned: err != nil,
		ExpectedNotice: r.parseDuration(cmp.Or(r.settings["expected-notice"], "0s")),
	})
	monitor := liveness.New(peers, ids.New[ids.Incarnation]())
	quorumcheck.Serve(peers, monitor)
	placement.RetentionMethod.Handle(peers, func(context.Context, ids.HostID, placement.RetentionRequest) (time.Duration, error) {
		return hoststate.View{Members: directory, Liveness: monitor}.GetState(peers.GetHost()).GetRemainingLifetime(time.Now()), nil
	})
	groups, err := multiraft.Open(multiraft.Config{
		FS: host.groupFS, Directory: "/groups", Transport: peers, Liveness: monitor, Logger: logger,
		Machines: map[ids.GroupKind]multiraft.Machine{ids.KindDisk: diskrecord.Type.GetMachine()},
		Locate:   func(context.Context, ids.GroupID) []ids.HostID { return membership.ListAgents(directory) },
	})
	r.requireSuccess(err)
	placer := &placement.Placer{Transport: peers, Members: directory}
	host.config = diskservice.Config{
		FS: hostFS{errorfs.Wrap(host.diskFS, errorfs.InjectorFunc(host.injectFault)), host.groupFS}, Directory: diskDirectory,
		CapacityBytes: r.parseNumber(cmp.Or(r.settings["capacity-extents"], "1024")) * extentBytes, JournalSegmentBytes: 32 * blockSize,
		Transport: peers, Groups: groups, Liveness: monitor, Members: directory, Logger: logger, Failpoints: &failpoint.Set{},
		CheckpointInterval: r.parseDuration(cmp.Or(r.settings["checkpoint-interval"], "1s")), ScrubInterval: r.parseDuration(cmp.Or(r.settings["scrub-interval"], "0s")),
		RankHosts: func(ctx context.Context, request placement.DiskRequest) []ids.HostID {
			return rankHosts(ctx, placer, request)
		},
	}
	if _, hasWitness := r.settings["witness"]; hasWitness {
		host.config.WitnessPath = witnessPath
	}
	if r.bucket != nil {
		objects := r.bucket.OpenStore(scheduler)
		host.config.GetObjectStore = func() *objectstore.Store { return objects }
	}
	host.service, err = diskservice.Open(host.config)
	r.requireSuccess(err)
	host.stop = func() {
		host.service.Close()
		r.requireSuccess(groups.Close())
		monitor.Close()
		peers.Close()
		scheduler.Close()
	}
}

// rankHosts prefers the zones that request.Keep does not cover, and then lower numbers.
func rankHosts(ctx context.Context, placer *placement.Placer, request placement.DiskRequest) (hosts []ids.HostID) {
	zoneCounts, members := map[string]int{}, slices.Clone(placer.Members.ListMembers())
	for _, host := range request.Keep {
		member, _ := placer.Members.GetMember(host)
		zoneCounts[member.Zone]++
	}
	slices.SortFunc(members, func(a, b membership.Member) int {
		return cmp.Or(zoneCounts[a.Zone]-zoneCounts[b.Zone], cmp.Compare(a.Name, b.Name))
	})
	for _, member := range members {
		if !member.Leaving && !member.Cordoned && !slices.Contains(slices.Concat(request.Keep, request.Excluded), member.ID) {
			hosts = append(hosts, member.ID)
		}
	}
	if len(hosts) == 0 {
		for _, member := range placer.ListOutlastingHosts(ctx, request.MinLifetime, nil, request.Excluded) {
			hosts = append(hosts, member.ID)
		}
	}
	return hosts
}

// crashHosts is one power loss of those of hosts that run. It drops a random part of their unsynced replica data.
func (r *scenarioRun) crashHosts(hosts []*scenarioHost) {
	hosts = slices.DeleteFunc(slices.Clone(hosts), func(host *scenarioHost) bool { return host.stop == nil })
	for _, host := range hosts {
		r.network.Crash(host.id)
		host.groupFS = host.groupFS.CrashClone(vfs.CrashCloneCfg{})
		host.diskFS = host.diskFS.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * r.random.IntN(3), RNG: r.random})
	}
	for _, host := range hosts {
		host.repairStorage()
		host.stop()
		host.stop = nil
	}
}

func (h *scenarioHost) repairStorage() {
	for _, fault := range []*atomic.Bool{&h.isStalled, &h.isHung, &h.isFull, &h.isUnreadable} {
		fault.Store(false)
	}
	h.syncTime.Store(0)
}

func (h *scenarioHost) injectFault(operation errorfs.Op) error {
	isRead, isSync := operation.Kind == errorfs.OpFileReadAt, operation.Kind == errorfs.OpFileSyncData
	for isSync && h.isStalled.Load() || (isSync || isRead) && h.isHung.Load() {
		time.Sleep(10 * time.Millisecond)
	}
	if isSync {
		time.Sleep(time.Duration(h.syncTime.Load()))
	}
	isBadSector := operation.Offset > 0 && operation.Offset == h.badSectorOffset.Load() && strings.Contains(operation.Path, "replica-")
	switch {
	case operation.Kind == errorfs.OpFileWriteAt && h.isFull.Load():
		return syscall.ENOSPC
	case isRead && (h.isUnreadable.Load() || isBadSector):
		return syscall.EIO
	}
	return nil
}

// hostFS keeps the file of high-water marks beside the groups.
type hostFS struct {
	vfs.FS
	groupFS vfs.FS
}

func (f hostFS) selectFS(path string) vfs.FS {
	if strings.HasPrefix(path, "/groups") {
		return f.groupFS
	}
	return f.FS
}

// OpenReadWrite fills a new data file with zeros, because MemFS extends a file one byte at a time, which is slow under the race detector.
func (f hostFS) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	_, statErr := f.selectFS(path).Stat(path)
	file, err := f.selectFS(path).OpenReadWrite(path, category, options...)
	if err == nil && statErr != nil && strings.Contains(path, "replica-") {
		_, err = file.Write(make([]byte, defaultExtentCount*(extentBytes+blockSize)))
	}
	return file, err
}

func (f hostFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	return f.selectFS(path).Open(path, options...)
}

func (f hostFS) OpenDir(path string) (vfs.File, error) { return f.selectFS(path).OpenDir(path) }
func (f hostFS) Rename(from, to string) error          { return f.selectFS(to).Rename(from, to) }
