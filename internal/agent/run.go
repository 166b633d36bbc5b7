package agent

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"evac/internal/base/failpoint"
	"evac/internal/base/ids"
	"evac/internal/cluster/membership"
	"evac/internal/cluster/multiraft"
	"evac/internal/control/hostcontrol"
	"evac/internal/control/notice"
	"evac/internal/control/supervisor"
	"evac/internal/memory"
	"evac/internal/memory/migration"
	"evac/internal/memory/standby"
	"evac/internal/network/linksched"
	"evac/internal/network/pki"
	"evac/internal/network/transport"
	"evac/internal/operator/metrics"
	"evac/internal/operator/webhook"
	"evac/internal/route/overlay"
	"evac/internal/vm/driver"
	"evac/internal/vm/driver/process"
	"evac/internal/vm/driver/qemu"
)

// APIPortOffset is the distance of the API's port from the node's port.
const APIPortOffset = 3

// apiShutdownTimeout is how long a drained agent waits for running API calls.
const apiShutdownTimeout = 2 * time.Second

// Config holds the settings of an agent process.
type Config struct {
	// Member describes the host. Its ID comes from the data directory.
	Member           membership.Member
	DataDirectory    string
	Seeds            []string
	TokenFile        string
	GuestPath        string
	QEMU             qemu.Settings
	ReserveFraction  float64
	ExpectedNotice   time.Duration
	StandbyOptions   standby.Options
	EnableFailpoints bool
	MigrationOptions migration.Options
	// AllowOvercommit accepts capacities in Member that exceed those of the machine.
	AllowOvercommit bool
	// Notices is nil unless the agent polls a cloud for revocation notices.
	Notices *notice.Config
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
	authority, err := joinUnlessDrained(ctx, config)
	if errors.Is(err, context.Canceled) {
		return nil
	} else if err != nil {
		return err
	}
	lock, err := lockDataDirectory(config.DataDirectory)
	if err != nil {
		return err
	}
	defer lock.Close()
	if !config.AllowOvercommit {
		if err := validateCapacities(config.Member, config.DataDirectory); err != nil {
			return err
		}
	}
	for {
		if err := removeDisposableFiles(config.DataDirectory); err != nil {
			return err
		}
		err := runIdentity(ctx, config, authority)
		if !errors.Is(err, multiraft.ErrRolledBack) {
			return err
		}
		config.Logger.Error("the data directory is older than what this host has acknowledged; erasing it and rejoining as a new host", "error", err)
		if err := discardIdentity(config.DataDirectory); err != nil {
			return err
		}
	}
}

// joinUnlessDrained lets a shutdown end the wait for a seed.
func joinUnlessDrained(ctx context.Context, config Config) (*pki.Authority, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		select {
		case <-config.Drain:
			cancel()
		case <-ctx.Done():
		}
	}()
	return JoinCluster(ctx, config.DataDirectory, config.TokenFile, config.Seeds, config.Logger)
}

// runIdentity runs the agent under the host ID that the data directory has now.
func runIdentity(ctx context.Context, config Config, authority *pki.Authority) (err error) {
	var cleanup cleanupStack
	defer func() { err = errors.Join(err, cleanup.run()) }()
	member, logger := config.Member, config.Logger
	if member.ID, err = LoadHostID(vfs.Default, config.DataDirectory); err != nil {
		return err
	}
	if err := recordAddress(ctx, config.DataDirectory, authority, member.ID, member.Address); err != nil {
		return err
	}
	link := linksched.New(member.LinkBytesPerSecond)
	cleanup.pushCloser(link.Close)
	gossip, err := membership.Start(membership.Config{
		Local: member, Seeds: config.Seeds, Authority: authority, DataDirectory: config.DataDirectory, Scheduler: link, Logger: logger,
	})
	if err != nil {
		return err
	}
	cleanup.pushCloser(gossip.Close)
	t, err := transport.New(transport.Config{Host: member.ID, Address: member.Address, Authority: authority, Scheduler: link, Resolve: gossip.Resolve, Logger: logger})
	if err != nil {
		return err
	}
	cleanup.pushFallible(t.Close)

	var endpoint *overlay.Endpoint
	nodeConfig := NodeConfig{
		FS: vfs.Default, DataDirectory: config.DataDirectory, Authority: authority, Transport: t, Members: gossip,
		Drivers: map[string]driver.Driver{"process": process.New(config.GuestPath), "qemu": qemu.New(config.QEMU)}, NewRegion: memory.NewRegion,
		StartNetwork: func(groups *multiraft.Node) (_ Network, err error) {
			endpoint, err = overlay.Start(overlay.Config{Address: member.Address, Authority: authority, Transport: t, Groups: groups, Members: gossip, Logger: logger})
			return overlayNetwork{endpoint}, err
		},
		StandbyOptions:  config.StandbyOptions,
		ReserveFraction: config.ReserveFraction, ExpectedNotice: config.ExpectedNotice, MigrationOptions: config.MigrationOptions, Logger: logger,
		Webhook: config.Webhook,
	}
	if config.EnableFailpoints {
		nodeConfig.Failpoints = &failpoint.Set{}
	}
	node, err := StartNode(nodeConfig)
	if err != nil {
		return err
	}
	cleanup.pushFallible(node.Close)
	cleanup.pushCloser(gossip.Subscribe(func(ids.HostID) { node.Reconciler.NoteFleetChange() }))
	if config.Notices != nil {
		cleanup.pushCloser(startTask(ctx, func(ctx context.Context) {
			notice.Watch(ctx, *config.Notices, logger, func(current notice.Notice) { node.Controller.ApplyChange(hostcontrol.Change{Cloud: &current}) })
		}))
	}

	listener, err := net.Listen("tcp", netip.AddrPortFrom(member.Address.Addr(), member.Address.Port()+APIPortOffset).String())
	if err != nil {
		return err
	}
	server := newHTTPServer(node, authority, logger)
	cleanup.pushFallible(server.Close)
	failures := make(chan error, 2)
	go func() { failures <- server.ServeTLS(listener, "", "") }()
	cleanup.pushCloser(startTask(ctx, func(ctx context.Context) { failures <- watchName(ctx, gossip, authority, logger) }))
	if config.Metrics != nil {
		node.Metrics.Overlay = endpoint
		cleanup.pushCloser(config.Metrics.SetSource(node.Metrics))
	}
	logger.Info("agent started", "id", member.ID, "cluster", authority.GetClusterID(), "api", listener.Addr().String())

	select {
	case <-ctx.Done():
		return nil
	case <-config.Drain:
		logger.Info("draining before exit; a second signal exits at once and kills the guests", "timeout", config.DrainTimeout)
		if err := node.Controller.DrainForShutdown(ctx, config.DrainTimeout); err != nil {
			return err
		}
		shutdownCtx, cancel := context.WithTimeout(ctx, apiShutdownTimeout)
		defer cancel()
		_ = server.Shutdown(shutdownCtx) // Close ends the calls that are still running.
		gossip.Leave()
		logger.Info("drained")
		return nil
	case <-node.Groups.Failed():
		return node.Groups.Err()
	case err := <-failures:
		return err
	}
}

func newHTTPServer(node *Node, authority *pki.Authority, logger *slog.Logger) *http.Server {
	mux := http.NewServeMux()
	mux.Handle(node.API.NewHandler())
	return &http.Server{
		Handler: mux, TLSConfig: authority.GetAPIServerTLSConfig(), ReadHeaderTimeout: 10 * time.Second, IdleTimeout: 5 * time.Minute,
		ErrorLog: slog.NewLogLogger(logger.Handler(), slog.LevelDebug),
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
