// Package agent wires the components of one host together. It holds no protocol logic.
//
// Node is the part that reaches the outside world only through its configuration, so that a
// simulation can run it. Run gives it real sockets, files and guests.
package agent

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"evac/internal/agent/datadir"
	"evac/internal/base/failpoint"
	"evac/internal/base/ids"
	"evac/internal/base/removal"
	"evac/internal/base/workqueue"
	"evac/internal/cluster/catalog"
	"evac/internal/cluster/clusterversion"
	"evac/internal/cluster/hoststate"
	"evac/internal/cluster/keysync"
	"evac/internal/cluster/liveness"
	"evac/internal/cluster/membership"
	"evac/internal/cluster/multiraft"
	"evac/internal/cluster/ownership/addressrecord"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/cluster/ownership/quorumcheck"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/cluster/placement"
	"evac/internal/control/backup"
	"evac/internal/control/evacuation"
	"evac/internal/control/health"
	"evac/internal/control/hostcontrol"
	"evac/internal/control/poolcontrol"
	"evac/internal/control/poolcontrol/provider"
	"evac/internal/control/provision"
	"evac/internal/control/reconciler"
	"evac/internal/control/recovery"
	"evac/internal/control/rolloutstep"
	"evac/internal/control/supervisor"
	"evac/internal/disk/diskservice"
	"evac/internal/disk/image"
	"evac/internal/disk/objectstore"
	"evac/internal/memory"
	"evac/internal/memory/bulkbudget"
	"evac/internal/memory/migration"
	"evac/internal/memory/standby"
	"evac/internal/network/pki"
	"evac/internal/network/transport"
	"evac/internal/operator/apiserver"
	"evac/internal/operator/clusterstate"
	"evac/internal/operator/cost"
	"evac/internal/operator/metrics"
	"evac/internal/operator/problems"
	"evac/internal/operator/webhook"
	"evac/internal/route/overlay"
	"evac/internal/vm/driver"
	"evac/internal/vm/driver/cpuweight"
)

// Network is a host's end of the overlay.
type Network interface {
	health.Overlay
	OpenPort(vm ids.VMID, address netip.Addr, epoch ids.Epoch) supervisor.Port
	IsForwarding() bool
	Close() error
}

// NodeConfig holds what a Node needs from its environment.
type NodeConfig struct {
	// FS holds DataDirectory, which datadir.Open must have accepted.
	FS            vfs.FS
	DataDirectory string
	Authority     *pki.Authority
	Transport     *transport.Transport
	// Members must have an entry for the transport's host, with the host's capacities.
	Members      membership.Directory
	Drivers      map[string]driver.Driver
	NewRegion    func(name string, sizeBytes int64) (*memory.Region, error)
	StartNetwork func(*multiraft.Node) (Network, error)
	// Keeper is nil if guests end with the agent.
	Keeper supervisor.Keeper
	// OnGuestMemory is supervisor.Config.OnGuestMemory, for drivers whose guests map no file.
	OnGuestMemory func(*memory.Region)
	// Announce, unless it is nil, makes the host known to others. It is the last step of the start that can fail.
	Announce func() error
	// ReserveFraction is the part of the host's memory that only displaced VMs may use.
	ReserveFraction float64
	// BulkSlotCount is the size of the bulk budget, or zero for no limit.
	BulkSlotCount int
	// MeasureCPURate is hostcontrol.Config.MeasureCPURate.
	MeasureCPURate func() float64
	// GuestWeights is nil if guests get no scheduling groups.
	GuestWeights cpuweight.Controller
	// CPUCapacity is the number of virtual CPUs up to which the host accepts new VMs, or zero for any.
	CPUCapacity    int
	ExpectedNotice time.Duration
	// DowngradeWindow overrides the default of clusterversion.Coordinator if it is not zero.
	DowngradeWindow time.Duration
	// JournalSegmentBytes and the intervals override the defaults of diskservice.Config if they are not zero.
	JournalSegmentBytes               int64
	ScrubInterval, CheckpointInterval time.Duration
	MigrationOptions                  migration.Options
	StandbyOptions                    standby.Options
	Failpoints                        *failpoint.Set
	// OpenBucket replaces the S3 client unless it is nil.
	OpenBucket objectstore.OpenBucketFunc
	// Removals authorizes every removal of a disk replica or a Raft replica.
	Removals removal.Gate
	// Keys needs no Transport and no Members. The caller runs Node.Keys.
	Keys keysync.Config
	// Webhook is nil unless events are posted to a receiver.
	Webhook *webhook.Config
	Logger  *slog.Logger
	// PoolProviders, unless it is empty, makes the agent a controller of the host pools.
	PoolProviders map[string]provider.Provider
	// PoolInstance is the result of poolcontrol.JoinPool, or empty for a host of no pool.
	PoolInstance string
	// HasNoticeSource and ReadBoot are those of hostcontrol.Config.
	HasNoticeSource bool
	ReadBoot        func() hostcontrol.Boot
}

// Node is a running agent without its listeners.
type Node struct {
	Liveness   *liveness.Monitor
	Groups     *multiraft.Node
	Objects    *objectstore.Follower
	Disks      *diskservice.Service
	Standby    *standby.Manager
	Supervisor *supervisor.Supervisor
	Reconciler *reconciler.Reconciler
	Controller *hostcontrol.Controller
	Health     *health.Monitor
	API        *apiserver.Server
	Keys       *keysync.Service
	Metrics    metrics.Agent
	// VersionRefusal receives an error if the node does not support the cluster version and must stop.
	VersionRefusal chan error

	cleanup cleanupStack
}

// cleanupStack closes components in the reverse order of their start.
type cleanupStack []func() error

func (s *cleanupStack) pushCloser(closeComponent func()) {
	s.pushFallible(func() error {
		closeComponent()
		return nil
	})
}

func (s *cleanupStack) pushFallible(closeComponent func() error) { *s = append(*s, closeComponent) }

func (s *cleanupStack) run() (err error) {
	for _, closeComponent := range slices.Backward(*s) {
		err = errors.Join(err, closeComponent())
	}
	*s = nil
	return err
}

// StartNode starts every component. The caller keeps ownership of the transport.
func StartNode(config NodeConfig) (*Node, error) {
	member, _ := config.Members.GetMember(config.Transport.GetHost())
	fresh := vmrecord.Owner{Host: member.ID, Incarnation: ids.New[ids.Incarnation](), Name: member.Name}
	local := supervisor.SelectOwner(config.Keeper, fresh)
	node := &Node{Liveness: liveness.NewStopped(config.Transport, fresh.Incarnation)}
	node.cleanup.pushCloser(node.Liveness.Close)
	hostcontrol.AnnounceSavedDeparture(hostcontrol.Config{FS: config.FS, DataDirectory: config.DataDirectory, ReadBoot: config.ReadBoot, Liveness: node.Liveness})
	finishStart := coverSlowStart(node.Liveness, local != fresh)
	err := node.startComponents(config, member, local)
	if err == nil && config.Announce != nil {
		err = config.Announce()
	}
	if err != nil {
		finishStart(false)
		return nil, errors.Join(err, node.Close())
	}
	config.Transport.SetStarting(false)
	finishStart(true)
	node.Supervisor.AdoptOrphans()
	return node, nil
}

// Close stops the node as a power loss would: its guests are killed and nothing is handed over.
func (n *Node) Close() error { return n.cleanup.run() }

func (n *Node) startComponents(config NodeConfig, member membership.Member, local vmrecord.Owner) (err error) {
	t, logger, settings, monitor := config.Transport, config.Logger, config.Authority.GetSettings(), n.Liveness

	versions := clusterversion.Follower{Tracker: t.GetVersions(), Members: config.Members, FS: config.FS, DataDirectory: config.DataDirectory, Logger: logger}
	directoryState, err := clusterversion.LoadDirectoryState(config.FS, config.DataDirectory, t.GetVersions().GetSupportedRange())
	if err != nil {
		return err
	}
	if err := versions.RestoreVersion(); err != nil {
		return err
	}
	n.VersionRefusal = make(chan error, 1)
	n.cleanup.pushCloser(startTask(context.Background(), func(ctx context.Context) { n.VersionRefusal <- versions.FollowVersion(ctx) }))

	if directoryState.ConvertedFrom != 0 {
		logger.Info("converting the data directory", "former_version", directoryState.ConvertedFrom)
		monitor.SetFirstContactTimeout(clusterversion.ConversionFailoverTimeout)
	}
	quorumcheck.Serve(t, monitor)
	t.EnableRelays(func(peer ids.HostID) []ids.HostID {
		return hoststate.View{Members: config.Members, Liveness: monitor}.ListRelays(member.ID, peer)
	})
	raftDirectory, diskDirectory := datadir.Raft.GetPath(config.FS, config.DataDirectory), datadir.Disks.GetPath(config.FS, config.DataDirectory)
	ballast, err := health.OpenBallast(config.FS, raftDirectory)
	if err != nil {
		return err
	}
	n.cleanup.pushFallible(ballast.Close)
	var keptWords []uint64
	if config.Keeper != nil {
		if keptWords, err = config.Keeper.GetHostWords(multiraft.KeptWordCount); err != nil {
			return fmt.Errorf("share the progress of the consensus store with the keeper: %w", err)
		}
	}
	n.Groups, err = multiraft.Open(multiraft.Config{
		FS: ballast.WrapFS(config.FS), Directory: raftDirectory, Transport: t, Liveness: monitor, Logger: logger, KeptWords: keptWords,
		Removals: config.Removals, ListAgents: func() []ids.HostID { return membership.ListAgents(config.Members) },
		Machines: map[ids.GroupKind]multiraft.Machine{
			ids.KindVM: vmrecord.Type.GetMachine(), ids.KindDisk: diskrecord.Type.GetMachine(),
			ids.KindAddress: addressrecord.Type.GetMachine(), ids.KindCatalog: catalog.Machine{},
		},
		GetGenerationBound: func(group ids.GroupID) multiraft.Generation { return catalog.GetGenerationBound(config.Members, group) },
		ListFenceArchives:  func() []ids.HostID { return membership.ListGateways(config.Members) },
		Locate: func(ctx context.Context, group ids.GroupID) []ids.HostID {
			return catalog.LocateGroup(ctx, config.Transport, config.Members, group)
		},
	})
	if err != nil {
		return err
	}
	n.cleanup.pushFallible(n.Groups.Close)
	catalogClient := &catalog.Client{Groups: n.Groups, Transport: t, Members: config.Members, Network: settings.VMNetwork}
	catalogClient.FS, catalogClient.SettingsPath = config.FS, config.FS.PathJoin(datadir.Raft.GetPath(config.FS, config.DataDirectory), datadir.SettingsFile)
	catalogClient.ServeLocations(t)
	catalogClient.ServeBatches(t)
	catalogClient.ServeViews()
	n.cleanup.pushCloser(catalogClient.FollowSettings())
	n.cleanup.pushCloser(catalogClient.ForwardEvents(logger))
	coordinator := clusterversion.Coordinator{Catalog: catalogClient, DowngradeWindow: config.DowngradeWindow, Logger: logger}
	n.cleanup.pushCloser(startTask(context.Background(), coordinator.CoordinateUpgrades))

	n.Objects = objectstore.NewFollower(objectstore.FollowerConfig{Catalog: catalogClient, Scheduler: t.GetScheduler(), Authority: config.Authority, OpenBucket: config.OpenBucket})
	waves, stopWaveDetector := hoststate.StartWaveDetector(hoststate.View{Members: config.Members, Liveness: monitor})
	n.cleanup.pushCloser(stopWaveDetector)
	placer := &placement.Placer{Transport: t, Members: config.Members, GetAddressPools: catalogClient.GetAddressPools, Waves: waves}
	n.Disks, err = diskservice.Open(diskservice.Config{
		FS: config.FS, Directory: diskDirectory, CapacityBytes: member.DiskBytes,
		WitnessFS: ballast.WrapFS(config.FS), WitnessPath: config.FS.PathJoin(raftDirectory, datadir.DiskProgressFile),
		Transport: t, Groups: n.Groups, Liveness: monitor, Members: config.Members, Logger: logger,
		ReserveFraction: config.ReserveFraction, Removals: config.Removals, ScrubInterval: config.ScrubInterval, ReportDamage: newDamageReporter(catalogClient, member.Name, logger),
		GetObjectStore: n.Objects.GetStore, CheckpointInterval: config.CheckpointInterval,
		RankHosts: placer.RankDiskHosts, JournalSegmentBytes: config.JournalSegmentBytes, Failpoints: config.Failpoints,
	})
	if err != nil {
		return err
	}
	n.cleanup.pushCloser(n.Disks.Close)
	network, err := config.StartNetwork(n.Groups)
	if err != nil {
		return err
	}
	n.cleanup.pushFallible(network.Close)
	n.Health = health.New(health.Config{
		FS: config.FS, DataDirectory: config.DataDirectory, RaftDirectory: raftDirectory, DiskDirectory: diskDirectory, Ballast: ballast,
		Transport: t, Members: config.Members, Liveness: monitor, Overlay: network, Drivers: config.Drivers, Logger: logger,
	})
	n.cleanup.pushCloser(n.Health.Close)

	ledger := placement.NewLedger(member.MemoryBytes, config.ReserveFraction)
	if provider, ok := config.Drivers["qemu"].(driver.PlatformProvider); ok {
		ledger.SetCPUs(config.CPUCapacity, provider.GetPlatform)
	}
	bulkBudget := bulkbudget.New(config.BulkSlotCount)
	n.Standby, err = standby.Start(standby.Config{
		Options: config.StandbyOptions, FS: config.FS, Directory: datadir.Standby.GetPath(config.FS, config.DataDirectory),
		Transport: t, Members: config.Members, Ledger: ledger, NewRegion: config.NewRegion, Disks: n.Disks, GetObjectStore: n.Objects.GetStore, Logger: logger,
		GetAddressPools: catalogClient.GetAddressPools, BulkBudget: bulkBudget, Keeper: config.Keeper, Waves: waves, Removals: config.Removals,
	})
	if err != nil {
		return err
	}
	n.cleanup.pushCloser(n.Standby.Close)
	instancesChanged := make(chan struct{}, 1)
	n.Metrics.Migrations = metrics.NewMigrations()
	n.Supervisor = supervisor.Start(supervisor.Config{
		Local: local, Transport: t, Groups: n.Groups, Members: config.Members, Liveness: monitor, Ledger: ledger, Standby: n.Standby,
		AttachDisk: func(vm ids.VMID, sizeBytes int64, epoch ids.Epoch, handoff diskrecord.Handoff) supervisor.Disk {
			return n.Disks.AttachAfterHandoff(vm, sizeBytes, epoch, handoff)
		},
		Migrations: migration.NewEngine(migration.Config{Transport: t, Logger: logger, Options: config.MigrationOptions, BulkBudget: bulkBudget}),
		Drivers:    config.Drivers, OnGuestMemory: config.OnGuestMemory, OpenPort: network.OpenPort, TakeoverDelay: overlay.TakeoverDelay,
		Failpoints: config.Failpoints, OnChange: func() { workqueue.Notify(instancesChanged) }, Logger: logger,
		OnMigrationEnd: n.Metrics.Migrations.RecordResult, OnGuestStart: n.Health.RecordGuestStart, Keeper: config.Keeper,
		VMNetwork: settings.VMNetwork, GuestWeights: config.GuestWeights,
	})
	updatePools := func() { n.Supervisor.SetAddressPools(catalogClient.GetPoolCopy()) }
	catalogClient.OnSettingsChange(updatePools)
	updatePools()
	catalogClient.ServeInventory(func() (records []vmrecord.Record) {
		for _, instance := range n.Supervisor.ListInstances() {
			records = append(records, instance.Record)
		}
		return records
	})
	provisioner := &provision.Provisioner{
		Groups: n.Groups, Catalog: catalogClient, Disks: n.Disks, Placer: placer, Images: &image.Registry{Catalog: catalogClient, Objects: n.Objects},
		InitialGroupSize: settings.GroupSize, InitiallyAcceptsDiskRisk: settings.AcceptsDiskRisk,
	}
	provisioner.ServeAdmissions()
	evacuator := evacuation.Start(evacuation.Config{
		Supervisor: n.Supervisor, Placer: placer, Groups: n.Groups, Catalog: catalogClient, Liveness: monitor, Transport: t, Link: t.GetScheduler(),
		IsRebalancingPaused: provisioner.IsRebalancingPaused, WakeSignal: instancesChanged, Logger: logger,
	})
	evacuator.StartZoneRepair(provisioner.Catalog)
	// The evacuator waits for its migrations, which a parked one ends only with its instance.
	n.cleanup.pushCloser(evacuator.Close)
	n.cleanup.pushCloser(n.Supervisor.Close)
	config.Keys.Transport, config.Keys.Members = t, config.Members
	n.Keys = keysync.New(config.Keys)
	backups := backup.Start(backup.Config{Transport: t, Liveness: monitor, Provisioner: provisioner, Objects: n.Objects, Logger: logger})
	n.cleanup.pushCloser(backups.Close)
	n.cleanup.pushCloser(rolloutstep.Start(backups, logger).Close)
	n.Controller = hostcontrol.Start(hostcontrol.Config{
		GetBackupFailure: backups.GetFailure, HasNoticeSource: config.HasNoticeSource, MeasureCPURate: config.MeasureCPURate,
		FS: config.FS, DataDirectory: config.DataDirectory, SetDiscarded: n.Keys.SetDiscarded, WaitForKeys: n.Keys.WaitUntilSaved, CanRestart: t.GetAuthority().CanRestart, ReadBoot: config.ReadBoot,
		Name: member.Name, ExpectedNotice: config.ExpectedNotice, Transport: t, Members: config.Members, Liveness: monitor,
		Groups: n.Groups, Catalog: catalogClient, Ledger: ledger, Placer: placer, Disks: n.Disks, Objects: n.Objects,
		Standby: n.Standby, Supervisor: n.Supervisor, Evacuator: evacuator, Health: n.Health, IsForwarding: network.IsForwarding, Logger: logger,
	})
	n.cleanup.pushCloser(n.Controller.Close)
	n.Groups.OnStoreFailure(n.Controller.EvacuateAfterStoreFailure)
	n.Health.Start(n.Controller.ApplyConditions)
	placement.Serve(t, local, ledger, n.Controller.GetLoad)

	n.Reconciler = reconciler.Start(reconciler.Config{
		Transport: t, Groups: n.Groups, Liveness: monitor, Placer: placer, Catalog: catalogClient,
		Provisioner: provisioner, ListUnconfirmedVMs: n.Supervisor.ListUnconfirmedVMs, Logger: logger,
	})
	n.cleanup.pushCloser(n.Reconciler.Close)
	poolReporter := poolcontrol.StartReporter(n.Controller, config.PoolInstance)
	if len(config.PoolProviders) > 0 {
		n.Metrics.Pools = poolcontrol.NewController(poolcontrol.Config{
			Providers: config.PoolProviders, Transport: t, Liveness: monitor, Members: config.Members, Catalog: catalogClient, Authority: config.Authority, Logger: logger,
			IsExemptFromDiskRisk: provisioner.IsExemptFromDiskRisk,
		})
		n.cleanup.pushCloser(startTask(context.Background(), n.Metrics.Pools.Run))
	}
	collector := clusterstate.Start(clusterstate.Config{
		Transport: t, Members: config.Members, Liveness: monitor, Groups: n.Groups, Catalog: catalogClient, GetGroupSize: provisioner.GetGroupSize,
		HasObjectStore: n.Disks.HasObjectStore, IsDiskRiskAccepted: provisioner.IsDiskRiskAccepted,
	})
	n.cleanup.pushCloser(collector.Close)
	n.Metrics.Host, n.Metrics.Problems = n.Controller, problems.NewSummarizer(collector)
	if config.Webhook != nil {
		n.Metrics.Webhook = webhook.Start(*config.Webhook, config.Authority.GetClusterID(), catalogClient, logger)
		n.cleanup.pushCloser(n.Metrics.Webhook.Close)
	}
	n.Metrics.Meter = cost.NewMeter(t, config.Members, n.Objects)
	apiserver.ServeClock(t)
	n.API = apiserver.New(apiserver.Config{
		Authority: config.Authority, Transport: t, Members: config.Members, Groups: n.Groups, Catalog: catalogClient,
		Provisioner: provisioner, Objects: n.Objects, Cluster: collector, Drivers: config.Drivers, Failpoints: config.Failpoints,
		Backups: backups, Meter: n.Metrics.Meter, Keys: n.Keys, PoolReporter: poolReporter, Logger: logger,
		IsSlow:    func() bool { return hoststate.FromHeartbeats(monitor.GetStatus(member.ID)).IsSlow() },
		Recoverer: &recovery.Recoverer{Groups: n.Groups, Catalog: catalogClient, Placer: placer, Objects: n.Objects, Disks: n.Disks},
	})
	n.cleanup.pushCloser(n.API.Close)
	return nil
}
