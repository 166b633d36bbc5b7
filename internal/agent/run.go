package agent

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"net"
	"net/http"
	"net/netip"
	"runtime"
	"time"

	"evac/internal/base/failpoint"
	"evac/internal/base/ids"
	"evac/internal/base/poller"
	"evac/internal/base/removal"
	"evac/internal/base/runtimetune"
	"evac/internal/cluster/membership"
	"evac/internal/cluster/multiraft"
	"evac/internal/control/hostcontrol"
	"evac/internal/control/notice"
	"evac/internal/control/poolcontrol/provider"
	"evac/internal/control/supervisor"
	"evac/internal/memory"
	"evac/internal/memory/migration"
	"evac/internal/memory/standby"
	"evac/internal/network/linksched"
	"evac/internal/network/pki"
	"evac/internal/network/transport"
	"evac/internal/operator/apiserver"
	"evac/internal/operator/metrics"
	"evac/internal/operator/webhook"
	"evac/internal/route/apiproxy"
	"evac/internal/route/overlay"
	"evac/internal/vm/driver"
	"evac/internal/vm/driver/cpuweight"
	"evac/internal/vm/driver/process"
	"evac/internal/vm/driver/qemu"
	"evac/internal/vm/keeper"
)

// APIPortOffset is the distance of the API's port from the node's port.
const APIPortOffset = apiproxy.PortOffset

const (
	// apiShutdownTimeout is how long a drained agent waits for running API calls.
	apiShutdownTimeout = 2 * time.Second
	// cleanupTimeout is how long a stopping agent waits for its components. One whose storage has failed
	// may never return, and none needs to: the agent must survive a power loss anyway.
	cleanupTimeout = 15 * time.Second
)

// Config holds the settings of an agent process.
type Config struct {
	// Member describes the host. Its ID comes from the data directory.
	Member        membership.Member
	DataDirectory string
	Seeds         []string
	TokenFile     string
	GuestPath     string
	// GuestUser, which replaces QEMU.User, is nil if guests run as the agent's user.
	GuestUser        *driver.User
	QEMU             qemu.Settings
	ReserveFraction  float64
	CPUOvercommit    float64
	ExpectedNotice   time.Duration
	StandbyOptions   standby.Options
	EnableFailpoints bool
	MigrationOptions migration.Options
	// KeeperArguments are keeper.Config.Arguments. If they are nil, guests end with this process.
	KeeperArguments []string
	// AllowOvercommit accepts capacities in Member that exceed those of the machine.
	AllowOvercommit bool
	// Notices is nil unless the agent polls a cloud for revocation notices.
	Notices *notice.Config
	// PoolProviders is that of NodeConfig.
	PoolProviders map[string]provider.Provider
	// Webhook and Metrics may be nil.
	Webhook *webhook.Config
	Metrics *metrics.Server
	// Drain is closed to drain the host for at most DrainTimeout and then return.
	Drain        <-chan struct{}
	DrainTimeout time.Duration
	Logger       *slog.Logger
}

// Run runs an agent until ctx ends, which kills its guests, or until it has been drained.
func Run(ctx context.Context, config Config) error {
	joinCtx, cancelJoin := newJoinContext(ctx, config)
	defer cancelJoin()
	authority, _, err := obtainAuthority(joinCtx, config.getJoinConfig(), nil)
	if errors.Is(err, context.Canceled) {
		return nil
	} else if err != nil {
		return err
	}
	var cleanup cleanupStack
	err = runComponents(ctx, config, authority, &cleanup)
	return errors.Join(err, cleanup.runWithTimeout(cleanupTimeout))
}

func (s *cleanupStack) runWithTimeout(timeout time.Duration) error {
	result := make(chan error, 1)
	go func() { result <- s.run() }()
	select {
	case err := <-result:
		return err
	case <-time.After(timeout):
		return fmt.Errorf("a component did not stop within %v", timeout)
	}
}

// newJoinContext lets a shutdown end the wait for a seed.
func newJoinContext(ctx context.Context, config Config) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		select {
		case <-config.Drain:
			cancel()
		case <-ctx.Done():
		}
	}()
	return ctx, cancel
}

func (c Config) getJoinConfig() JoinConfig {
	return JoinConfig{
		DataDirectory: c.DataDirectory, TokenFile: c.TokenFile, Seeds: c.Seeds, Source: c.Member.Address.Addr(), IsStable: c.Member.OnDemand, Logger: c.Logger,
	}
}

// runComponents starts the agent and returns when it must stop. The caller runs cleanup.
func runComponents(ctx context.Context, config Config, authority *pki.Authority, cleanup *cleanupStack) error {
	directory, err := openDataDirectory(config, authority)
	if err != nil {
		return err
	}
	cleanup.pushFallible(directory.Close)
	member, files, logger := config.Member, directory.GetFS(), config.Logger
	member.ExpectedNotice = config.ExpectedNotice
	member.ID = directory.Host
	if !config.AllowOvercommit {
		if err := fitCapacities(&member, config.DataDirectory, logger); err != nil {
			return err
		}
	}
	pool, err := loadPoolMembership(files, config.getJoinConfig())
	if err != nil {
		return err
	}
	joinCtx, cancelJoin := newJoinContext(ctx, config)
	defer cancelJoin()
	authorityPath := files.PathJoin(config.DataDirectory, pki.AgentFile)
	if err := obtainSecrets(joinCtx, config.getJoinConfig(), authority, member.ID, files, authorityPath); joinCtx.Err() != nil {
		return nil
	} else if err != nil {
		return err
	}
	link := linksched.New(member.LinkBytesPerSecond)
	link.SetIdleMeter(new(runtimetune.IdleMeter).GetIdleFraction)
	cleanup.pushCloser(link.Close)
	gossip, err := membership.New(membership.Config{
		Local: member, Seeds: config.Seeds, Authority: authority, FS: files, DataDirectory: config.DataDirectory, Scheduler: link, Logger: logger,
	})
	if err != nil {
		return err
	}
	cleanup.pushCloser(gossip.Close)
	t, err := transport.New(transport.Config{Host: member.ID, Address: member.Address, Authority: authority, Scheduler: link, Resolve: gossip.Resolve, IsStarting: true, Logger: logger})
	if err != nil {
		return err
	}
	cleanup.pushFallible(t.Close)
	if err := claimIdentity(ctx, files, config.DataDirectory, gossip, t); ctx.Err() != nil {
		return nil
	} else if err != nil {
		return err
	}
	if err := pool.joinPool(joinCtx, config, gossip, t); err != nil && joinCtx.Err() != nil {
		return nil
	} else if err != nil {
		return err
	}

	config.QEMU.User = config.GuestUser
	var endpoint *overlay.Endpoint
	var listener net.Listener
	nodeConfig := NodeConfig{
		FS: files, DataDirectory: config.DataDirectory, Authority: authority, Transport: t, Members: gossip,
		Drivers: map[string]driver.Driver{"process": process.NewWithUser(config.GuestPath, config.GuestUser), "qemu": qemu.New(config.QEMU)}, NewRegion: memory.NewRegion,
		StartNetwork: func(groups *multiraft.Node) (_ Network, err error) {
			shared, err := poller.GetShared()
			if err != nil {
				return nil, err
			}
			endpoint, err = overlay.Start(overlay.Config{Address: member.Address, Authority: authority, Transport: t, Groups: groups, Members: gossip, Poller: shared})
			return overlayNetwork{endpoint}, err
		},
		Announce: func() (err error) {
			if listener, err = net.Listen("tcp", apiproxy.GetAddress(member.Address).String()); err != nil {
				return err
			}
			cleanup.pushCloser(func() { _ = listener.Close() })
			return gossip.Join()
		},
		PoolInstance: pool.Instance, PoolProviders: config.PoolProviders,
		BulkSlotCount: countBulkSlots(), GuestWeights: cpuweight.Open(logger), MeasureCPURate: measureCPURate,
		StandbyOptions:  config.StandbyOptions,
		CPUCapacity:     int(math.Ceil(config.CPUOvercommit * float64(runtime.NumCPU()))),
		ReserveFraction: config.ReserveFraction, ExpectedNotice: config.ExpectedNotice, MigrationOptions: config.MigrationOptions, Logger: logger,
		Keys:    config.getJoinConfig().NewKeysConfig(authority, files, authorityPath),
		Webhook: config.Webhook, Removals: removal.Gate{Logger: logger}, ReadBoot: hostcontrol.ReadBoot, HasNoticeSource: config.Notices != nil,
	}
	if config.EnableFailpoints {
		nodeConfig.Failpoints = &failpoint.Set{}
		nodeConfig.FS = nodeConfig.Failpoints.WrapFS(files)
	}
	if config.KeeperArguments != nil {
		guests := supervisor.OpenKeeper(keeper.Config{Name: member.ID.String(), Arguments: config.KeeperArguments, Logger: logger})
		cleanup.pushCloser(guests.Close)
		nodeConfig.Keeper, nodeConfig.NewRegion = guests, guests.NewRegion
	}
	node, err := StartNode(nodeConfig)
	if err != nil {
		return err
	}
	cleanup.pushFallible(node.Close)
	defer node.Liveness.Close()  // The failover must not wait for cleanup.
	if !config.AllowOvercommit { // Hosts that share a machine do not own its CPUs.
		cleanup.pushCloser(startTask(ctx, func(ctx context.Context) { reportGuestCPUUse(ctx, node.Supervisor) }))
	}
	keysResult := make(chan error, 1)
	cleanup.pushCloser(startTask(ctx, func(ctx context.Context) { keysResult <- node.Keys.Run(ctx) }))
	cleanup.pushCloser(gossip.Subscribe(func(ids.HostID) { node.Reconciler.NoteFleetChange() }))
	if config.Notices != nil {
		notices := *config.Notices
		notices.OnPoll = node.Health.RecordNoticePoll
		cleanup.pushCloser(startTask(ctx, func(ctx context.Context) {
			notice.Watch(ctx, notices, logger, func(current notice.Notice) { node.Controller.ApplyChange(hostcontrol.Change{Cloud: &current}) })
		}))
	}

	server := newHTTPServer(node, authority, logger)
	cleanup.pushCloser(apiserver.TrackConnections(server))
	cleanup.pushFallible(server.Close)
	failures, identityLoss := make(chan error, 1), make(chan error, 1)
	go func() { failures <- server.ServeTLS(listener, "", "") }()
	cleanup.pushCloser(startTask(ctx, func(ctx context.Context) { identityLoss <- watchIdentity(ctx, directory, gossip, t) }))
	if config.Metrics != nil {
		node.Metrics.Overlay = endpoint
		cleanup.pushCloser(config.Metrics.SetSource(node.Metrics))
	}
	logger.Info("agent started", "id", member.ID, "cluster", authority.GetClusterID(), "api", listener.Addr().String())

	drainHost := func(timeout time.Duration) error {
		if err := node.Controller.DrainForShutdown(ctx, timeout); err != nil {
			return err
		}
		shutdownCtx, cancel := context.WithTimeout(ctx, apiShutdownTimeout)
		defer cancel()
		_ = server.Shutdown(shutdownCtx) // Close ends the calls that are still running.
		gossip.Leave()
		logger.Info("drained")
		return nil
	}
	select {
	case <-ctx.Done():
		return nil
	case <-config.Drain:
		logger.Info("draining before exit; a second signal exits at once and kills the guests", "timeout", config.DrainTimeout)
		return drainHost(config.DrainTimeout)
	case err := <-identityLoss:
		// Two processes with one host ID must not vote or store writes even for the time of a drain.
		if err != nil && !errors.Is(err, membership.ErrDuplicateID) {
			logger.Error("draining before exit", "cause", err)
			err = errors.Join(err, drainHost(min(config.DrainTimeout, config.ExpectedNotice)))
		}
		gossip.Leave()
		return err
	case err := <-keysResult:
		return err
	case err := <-node.VersionRefusal:
		return err
	case <-node.Groups.Failed():
		return node.Groups.Err()
	case err := <-failures:
		return err
	}
}

func newHTTPServer(node *Node, authority *pki.Authority, logger *slog.Logger) *http.Server {
	mux := http.NewServeMux()
	mux.Handle(node.API.NewHandler())
	node.API.AddDiscoveryHandlers(mux)
	return &http.Server{
		Handler: mux, TLSConfig: authority.GetAPIServerTLSConfig(), ReadHeaderTimeout: 10 * time.Second, IdleTimeout: 5 * time.Minute,
		ErrorLog: slog.NewLogLogger(logger.Handler(), slog.LevelDebug), HTTP2: apiserver.NewHTTP2Config(),
	}
}

// startTask runs task in the background. stop cancels its context and waits for it.
func startTask(ctx context.Context, task func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		task(ctx)
	}()
	return func() {
		cancel()
		<-stopped
	}
}

type overlayNetwork struct{ *overlay.Endpoint }

func (n overlayNetwork) OpenPort(vm ids.VMID, address netip.Addr, epoch ids.Epoch) supervisor.Port {
	return n.Endpoint.OpenPort(vm, address, epoch)
}
