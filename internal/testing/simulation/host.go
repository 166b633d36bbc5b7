package simulation

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"evac/internal/agent"
	"evac/internal/agent/datadir"
	"evac/internal/base/failpoint"
	"evac/internal/base/ids"
	"evac/internal/base/removal"
	"evac/internal/cluster/clusterversion"
	"evac/internal/cluster/membership"
	"evac/internal/cluster/multiraft"
	"evac/internal/cluster/placement"
	"evac/internal/format/version"
	"evac/internal/memory"
	"evac/internal/network/linksched"
	"evac/internal/network/transport"
	"evac/internal/vm/driver"
)

const (
	dataDirectory       = "/data"
	driverName          = "simulated"
	journalSegmentBytes = 128 << 10
	// gossipTimeout is how long membership shows a crashed host as alive.
	gossipTimeout = 14 * time.Second
	// scrubInterval lets the scrub find damage within ConvergenceTimeout.
	scrubInterval = 20 * time.Second
)

// Host is one machine. Its name and zone outlast restarts; its ID follows its data directory.
type Host struct {
	Name, Zone string
	cluster    *Cluster
	// poolInstance is agent.NodeConfig.PoolInstance.
	poolInstance string
	// process is nil while the host is down.
	process atomic.Pointer[process]
	// files is replaced under mu, at each crash.
	files atomic.Pointer[vfs.MemFS]
	// isForwarding stands for a gateway that has not acknowledged a redirect.
	isForwarding atomic.Bool
	isTerminated atomic.Bool

	// mu serializes starts and crashes, neither of which waits for the clock.
	mu sync.Mutex
	id ids.HostID
	// orphans are the guests that wait for an agent. The oracle's mutex guards it.
	orphans   []*keptGuest
	keptData  []*[]byte
	keptWords []uint64
}

// process is one start of a host's agent.
type process struct {
	host       *Host
	cluster    *Cluster
	id         ids.HostID
	node       *agent.Node
	link       *linksched.Scheduler
	failpoints failpoint.Set
	// ctx ends at the crash. The node then shuts down without any effect on the cluster.
	ctx          context.Context
	crash        context.CancelFunc
	storageFault atomic.Pointer[StorageFault]
	// hasLogError is set when storageFault has failed an operation on the Raft log.
	hasLogError atomic.Bool
	// lastStepTime is in Unix nanoseconds. simultaneousStepCount counts the steps at that time.
	lastStepTime, simultaneousStepCount atomic.Int64
	// newRegions passes a region to the Driver.Start that follows OnGuestMemory. Its capacity of one
	// keeps concurrent starts from exchanging their regions.
	newRegions chan *memory.Region
	// keptGuests is guarded by the oracle's mutex.
	keptGuests []*keptGuest
	keptData   []*[]byte
	keptWords  []uint64

	mu sync.Mutex
	// regions holds the size of each region by its Released channel.
	regions map[<-chan struct{}]int64
	ports   map[*port]struct{}
	// removedIndexes names the index files of the disk replicas whose removal has been authorized.
	removedIndexes []string
}

// AddHost starts a new host in the next zone.
func (c *Cluster) AddHost() *Host { return c.AddHostInZone("") }

// AddHostInZone starts a new host in zone, or in the next one if zone is empty.
func (c *Cluster) AddHostInZone(zone string) *Host { return c.addHost(zone, "") }

func (c *Cluster) addHost(zone, poolInstance string) *Host {
	c.mu.Lock()
	index := c.addedHostCount
	c.addedHostCount++
	h := &Host{Name: fmt.Sprintf("host-%d", index), Zone: cmp.Or(zone, fmt.Sprintf("zone-%d", index%c.options.ZoneCount)), cluster: c, poolInstance: poolInstance}
	h.files.Store(vfs.NewCrashableMem())
	c.hosts = append(c.hosts, h)
	c.mu.Unlock()
	if index == 0 {
		_, err := datadir.CreateCluster(h.files.Load(), dataDirectory, c.network.GetAuthority())
		c.RequireNoError(err)
		c.RequireNoError(clusterversion.SaveVersion(h.files.Load(), dataDirectory, c.options.ClusterVersion))
	}
	h.Start()
	return h
}

// Terminate crashes the host, destroys its data and takes it out of ListHosts.
func (h *Host) Terminate() {
	h.isTerminated.Store(true)
	h.EraseData()
	c := h.cluster
	c.mu.Lock()
	defer c.mu.Unlock()
	c.hosts = slices.DeleteFunc(c.hosts, func(other *Host) bool { return other == h })
}

// IsRunning reports whether the host is up.
func (h *Host) IsRunning() bool { return h.process.Load() != nil }

// GetID returns the identity of the host's latest start.
func (h *Host) GetID() ids.HostID {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.id
}

// GetNode returns the agent of a running host.
func (h *Host) GetNode() *agent.Node { return h.process.Load().node }

// SetFailpoint arms a failpoint of a running host, or releases it if rule is nil.
func (h *Host) SetFailpoint(name failpoint.Name, rule *failpoint.Rule) {
	h.cluster.RequireNoError(h.process.Load().failpoints.Configure(name, rule))
}

// Start starts the host on its data directory, unless it is running or terminated.
func (h *Host) Start() {
	h.waitForKilledAgent()
	h.mu.Lock()
	defer h.mu.Unlock()
	if !h.isTerminated.Load() {
		h.startLocked()
	}
}

// TryStart is Start for a data directory that the agent may refuse, with datadir.ErrRefused. The host
// then stays down.
func (h *Host) TryStart() error {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.tryStartLocked()
}

// Crash cuts the host's power: its traffic stops, its guests end and unsynced data is lost.
func (h *Host) Crash() {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.crashLocked()
}

// CopyData returns the synced content of the data directory, for ReplaceData.
func (h *Host) CopyData() *vfs.MemFS {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.files.Load().CrashClone(vfs.CrashCloneCfg{})
}

// ReplaceData crashes the host and replaces its data directory by a copy of data.
func (h *Host) ReplaceData(data *vfs.MemFS) { h.replaceFiles(data, h.cluster.oracle.recordDataFault) }

func (h *Host) replaceFiles(data *vfs.MemFS, recordFault func(*Host)) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.crashLocked()
	h.cluster.Logf("replace the data of %s", h.Name)
	recordFault(h)
	h.files.Store(data.CrashClone(vfs.CrashCloneCfg{}))
}

// EraseData crashes the host and empties its data directory.
func (h *Host) EraseData() { h.replaceFiles(vfs.NewCrashableMem(), h.cluster.oracle.recordErasure) }

func (h *Host) crashLocked() {
	c := h.cluster
	c.oracle.recordOrphanFault(h, true)
	if p := h.process.Swap(nil); p != nil {
		c.Logf("crash %s", h.Name)
		h.stopProcessLocked(p, 50*int(c.options.Seed%3), c.oracle.recordCrash)
	}
}

// stopProcessLocked keeps keptPercent of the unsynced data. recordEnd calls captureFiles with the oracle's mutex held,
// before it ends p: the files then have every write that a guest saw acknowledged, and no reaction of p to its own end.
func (h *Host) stopProcessLocked(p *process, keptPercent int, recordEnd func(p *process, captureFiles func())) {
	c := h.cluster
	c.network.Crash(p.id)
	recordEnd(p, func() {
		h.files.Store(h.files.Load().CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: keptPercent, RNG: c.NewRandom(uint64(time.Now().UnixNano()))}))
	})
	startCount := c.oracle.getStartCount(p.id)
	c.tasks.Go(func() {
		if c.sleepUnlessClosed(gossipTimeout) && c.oracle.getStartCount(p.id) == startCount {
			c.members.SetAlive(p.id, false)
			c.notifyFleetChange()
		}
	})
}

func (h *Host) startLocked() {
	if err := h.tryStartLocked(); err != nil {
		h.cluster.reportViolation("start %s: %v", h.Name, err)
	}
}

func (h *Host) tryStartLocked() error {
	select {
	case <-h.cluster.closed:
		return nil
	default:
	}
	if h.IsRunning() {
		return nil
	}
	return h.startProcessLocked()
}

func (h *Host) startProcessLocked() error {
	c := h.cluster
	opened, err := datadir.Open(h.files.Load(), dataDirectory, c.network.GetAuthority())
	if err != nil {
		return err
	}
	defer opened.Close() // A simulated file system has no mounts and no other processes.
	id := opened.Host
	c.Logf("start %s with ID %s", h.Name, id)
	if c.findProcess(h.id) == nil { // Another host may have been started on the former directory.
		c.members.SetAlive(h.id, false)
	}
	h.id = id
	member := membership.Member{
		ID: id, Name: h.Name, Zone: h.Zone, ExpectedNotice: 30 * time.Second, Versions: version.Supported, ClusterVersion: c.options.ClusterVersion,
		MemoryBytes: c.options.MemoryBytes, DiskBytes: c.options.DiskBytes, LinkBytesPerSecond: c.options.LinkBytesPerSecond,
	}
	if c.options.ConfigureMember != nil {
		c.options.ConfigureMember(&member)
	}
	link := linksched.New(member.LinkBytesPerSecond)
	peers, err := c.network.NewPacedTransport(id, link, func(config *transport.Config) { config.Versions = version.NewTracker(member.Versions) })
	if err != nil {
		return err
	}
	p := &process{host: h, cluster: c, id: id, link: link, newRegions: make(chan *memory.Region, 1), ports: map[*port]struct{}{}, regions: map[<-chan struct{}]int64{}}
	p.storageFault.Store(&StorageFault{})
	p.ctx, p.crash = context.WithCancel(context.Background())
	c.oracle.recordStart(id)
	directory := c.members.Join(member)
	config := agent.NodeConfig{
		FS: errorfs.Wrap(h.files.Load(), errorfs.InjectorFunc(p.observeFileOperation)), DataDirectory: dataDirectory,
		Authority: c.network.GetAuthority(), Transport: peers, Members: gossipDirectory{directory, p},
		Drivers: map[string]driver.Driver{driverName: guestDriver{p}}, NewRegion: p.createRegion, Keeper: newGuestKeeper(p),
		PoolInstance:    h.poolInstance,
		OnGuestMemory:   func(region *memory.Region) { p.newRegions <- region },
		StartNetwork:    func(groups *multiraft.Node) (agent.Network, error) { return p.startEndpoint(peers, groups), nil },
		ReserveFraction: placement.DefaultReserveFraction, ExpectedNotice: member.ExpectedNotice, JournalSegmentBytes: journalSegmentBytes,
		OpenBucket: c.bucket.Open, CheckpointInterval: checkpointInterval,
		ScrubInterval: scrubInterval, Removals: removal.Gate{Observer: p.checkRemoval}, Failpoints: &p.failpoints, Logger: c.logger.With("host", h.Name),
	}
	if c.options.ConfigureNode != nil {
		c.options.ConfigureNode(h, &config)
	}
	if p.node, err = agent.StartNode(config); err != nil {
		c.network.Crash(id)
		c.oracle.recordCrash(p, func() {})
		c.members.SetAlive(id, false)
		peers.Close()
		link.Close()
		return err
	}
	if c.areRelaysDisabled.Load() {
		peers.EnableRelays(listNoRelays)
	}
	h.process.Store(p)
	c.notifyFleetChange()
	c.tasks.Go(func() {
		p.waitUntilStopped()
		if count := p.node.Groups.GetStats().DisabledCount; count > 0 {
			c.reportViolation("%s disabled %d Raft replicas", h.Name, count)
		}
		if err := p.node.Close(); err != nil && (!p.hasLogError.Load() || !errors.Is(err, syscall.ENOSPC)) {
			c.reportViolation("close %s: %v", h.Name, err)
		}
		peers.Close()
		link.Close()
	})
	return nil
}

// findProcess returns the running agent with id, or nil.
func (c *Cluster) findProcess(id ids.HostID) *process {
	for _, host := range c.ListHosts() {
		if p := host.process.Load(); p != nil && p.id == id {
			return p
		}
	}
	return nil
}

// waitUntilStopped crashes a host whose consensus node fails, as agent.Run would exit.
func (p *process) waitUntilStopped() {
	select {
	case <-p.ctx.Done():
		return
	case <-p.node.Groups.Failed():
	}
	h := p.host
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.process.Load() != p {
		return
	}
	if p.hasLogError.Load() {
		p.cluster.Logf("the agent of %s exits: %v", h.Name, p.node.Groups.Err())
	} else {
		p.cluster.reportViolation("the consensus node of %s failed: %v", h.Name, p.node.Groups.Err())
	}
	h.crashLocked()
}

// createRegion checks the host's memory independently of its ledger.
func (p *process) createRegion(_ string, sizeBytes int64) (*memory.Region, error) {
	region := memory.NewSimulatedRegion(sizeBytes)
	p.mu.Lock()
	p.regions[region.Released()] = sizeBytes
	p.mu.Unlock()
	if usedBytes, capacity := p.getRegionBytes(), p.cluster.options.MemoryBytes; usedBytes > capacity {
		p.cluster.reportViolation("%s holds %d bytes of guest memory and resident copies, more than its capacity of %d", p.host.Name, usedBytes, capacity)
	}
	return region, nil
}

// getRegionBytes returns the size of the regions that have not been freed.
func (p *process) getRegionBytes() (byteCount int64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for released, sizeBytes := range p.regions {
		select {
		case <-released:
			delete(p.regions, released)
		default:
			byteCount += sizeBytes
		}
	}
	return byteCount
}

// monitorDiskCapacity samples each host's replicas, with the sizes that the guests were given.
func (c *Cluster) monitorDiskCapacity() {
	for c.sleepUnlessClosed(250 * time.Millisecond) {
		for _, host := range c.ListHosts() {
			p := host.process.Load()
			if p == nil {
				continue
			}
			usage := p.node.Disks.GetUsage()
			if usedBytes := max(usage.UsedBytes, c.oracle.sumDiskBytes(usage.Replicas)); usedBytes > c.options.DiskBytes {
				c.reportViolation("%s holds %d bytes of disks, more than its capacity of %d", host.Name, usedBytes, c.options.DiskBytes)
			}
		}
	}
}

// gossipDirectory tells the other hosts of updates, and drops those of a crashed process.
type gossipDirectory struct {
	membership.Directory
	process *process
}

func (d gossipDirectory) UpdateLocal(update func(*membership.Member)) {
	if d.process.ctx.Err() == nil {
		d.Directory.UpdateLocal(update)
		d.process.cluster.notifyFleetChange()
	}
}

func (c *Cluster) notifyFleetChange() {
	for _, host := range c.ListHosts() {
		if p := host.process.Load(); p != nil {
			p.node.Reconciler.NoteFleetChange()
		}
	}
}
