package membership

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/netip"
	"path/filepath"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/hashicorp/memberlist"

	"evac/internal/base/durable"
	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/format/version"
	"evac/internal/network/linksched"
	"evac/internal/network/pki"
)

const (
	// maxLabelBytes limits Name and Zone, which keeps metadata under memberlist's 512 bytes.
	maxLabelBytes   = 128
	maxReleaseBytes = 32
	// maintenanceInterval is the period of state exchanges, rejoin attempts and cache writes.
	maintenanceInterval = 500 * time.Millisecond
	// exchangeRoundCount is the number of full state exchanges after the last change of the
	// number of members. Broadcasts alone need tens of seconds when hundreds join together.
	exchangeRoundCount = 3
	// RecentDeathAge separates members that are probably partitioned from those probably gone.
	RecentDeathAge = 5 * time.Minute
	// slowRetryRoundCount is the number of rounds between attempts on addresses probably gone.
	slowRetryRoundCount = 10
	exchangeTimeout     = 3 * time.Second
	leaveTimeout        = time.Second
)

// Config configures a Gossip.
type Config struct {
	Local Member
	// Seeds are node addresses (HOST:PORT, without GossipPortOffset). They are retried forever.
	Seeds     []string
	Authority *pki.Authority
	// DataDirectory holds the member cache. Empty disables the cache.
	DataDirectory string
	// FS holds DataDirectory. It defaults to vfs.Default.
	FS vfs.FS
	// Scheduler is optional.
	Scheduler *linksched.Scheduler
	Logger    *slog.Logger
}

// Gossip is the Directory of a running node.
type Gossip struct {
	config   Config
	seeds    []seed
	nodeName string
	table    *table
	list     *memberlist.Memberlist
	keyring  *memberlist.Keyring
	ctx      context.Context
	cancel   context.CancelFunc
	workers  sync.WaitGroup

	localChanged chan struct{}
	cacheDirty   atomic.Bool
	// subscribers has keys of type *func(ids.HostID).
	subscribers sync.Map
	// pendingExchanges holds the addresses, as strings, with an exchange in progress.
	pendingExchanges sync.Map
	// claimTargets maps an ids.HostID to its netip.AddrPort during callTargets.
	claimTargets sync.Map
	shutdownOnce sync.Once
}

// Start is New followed by Join.
func Start(config Config) (*Gossip, error) {
	g, err := New(config)
	if err != nil {
		return nil, err
	}
	if err := g.Join(); err != nil {
		g.Close()
		return nil, err
	}
	return g, nil
}

// New returns a Gossip that knows the cached members and is invisible to other nodes until Join. The
// caller must call Close or Leave.
func New(config Config) (*Gossip, error) {
	local := config.Local
	local.Versions, local.Release = cmp.Or(local.Versions, version.Supported), local.Release[:min(len(local.Release), maxReleaseBytes)]
	local.LacksSigningKeys = config.Authority != nil && !config.Authority.IsSigner()
	if local.ID == 0 || !local.Address.IsValid() || local.Address.Addr().IsUnspecified() {
		return nil, fmt.Errorf("local member needs a non-zero ID and a specific address, got %s and %s", local.ID, local.Address)
	}
	if len(local.Name) > maxLabelBytes || len(local.Zone) > maxLabelBytes {
		return nil, fmt.Errorf("name %q or zone %q is longer than %d bytes", local.Name, local.Zone, maxLabelBytes)
	}
	seeds, err := parseSeeds(config.Seeds)
	if err != nil {
		return nil, err
	}
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	config.FS = cmp.Or(config.FS, vfs.Default)
	g := &Gossip{
		seeds:        seeds,
		config:       config,
		nodeName:     strconv.FormatUint(ids.New[uint64](), 36),
		table:        newTable(metadata{Member: local, Generation: time.Now().UnixNano()}),
		localChanged: make(chan struct{}, 1),
	}
	if config.Authority != nil {
		g.table.isRemoved = config.Authority.IsHostRemoved
	}
	if config.DataDirectory != "" {
		if err := durable.CreateDirectory(config.FS, config.DataDirectory); err != nil {
			return nil, err
		}
		if err := g.table.loadCache(config.FS, filepath.Join(config.DataDirectory, cacheFileName)); err != nil {
			config.Logger.Warn("ignoring the member cache", "error", err)
		}
	}
	g.ctx, g.cancel = context.WithCancel(context.Background())
	return g, nil
}

// Join binds the gossip port and joins the cluster in the background.
func (g *Gossip) Join() (err error) {
	g.cacheDirty.Store(true) // The generation is stored before any peer learns it.
	g.saveCacheIfDirty()
	g.keyring, _ = memberlist.NewKeyring(nil, nil) // Only a key can be invalid.
	g.updateKeys()
	if g.list, err = g.createMemberlist(); err != nil {
		return fmt.Errorf("start gossip on %s: %w", getGossipAddress(g.config.Local.Address), err)
	}
	g.workers.Go(func() { g.runMaintenance(g.seeds) })
	// A slow sync must not delay announcements.
	g.workers.Go(func() {
		for workqueue.Sleep(g.ctx, maintenanceInterval) == nil {
			g.saveCacheIfDirty()
		}
	})
	return nil
}

// seed is a configured node address.
type seed struct {
	// node is invalid if the seed is a DNS name.
	node          netip.AddrPort
	gossipAddress string
}

func parseSeeds(addresses []string) ([]seed, error) {
	var seeds []seed
	for _, address := range addresses {
		host, portText, splitErr := net.SplitHostPort(address)
		port, portErr := strconv.ParseUint(portText, 10, 16)
		if splitErr != nil || portErr != nil || host == "" {
			return nil, fmt.Errorf("seed %q does not have the form HOST:PORT", address)
		}
		node, _ := netip.ParseAddrPort(address)
		seeds = append(seeds, seed{node, net.JoinHostPort(host, strconv.FormatUint(port+GossipPortOffset, 10))})
	}
	return seeds, nil
}

func (g *Gossip) createMemberlist() (*memberlist.Memberlist, error) {
	address := getGossipAddress(g.config.Local.Address)
	logger := slog.NewLogLogger(g.config.Logger.Handler(), slog.LevelDebug)
	network, err := memberlist.NewNetTransport(&memberlist.NetTransportConfig{
		BindAddrs: []string{address.Addr().String()}, BindPort: int(address.Port()), Logger: logger,
	})
	if err != nil {
		return nil, err
	}
	config := memberlist.DefaultLANConfig()
	config.Name = g.nodeName
	config.Transport = gossipTransport{network, g}
	config.BindPort = int(address.Port())
	config.AdvertiseAddr, config.AdvertisePort = address.Addr().String(), int(address.Port())
	config.Keyring = g.keyring
	config.Delegate, config.Events = delegate{g}, delegate{g}
	config.Logger = logger
	config.TCPTimeout = exchangeTimeout
	config.EnableCompression = false // LZW initializes a 64 KiB table for every datagram.
	config.SuspicionMaxTimeoutMult = 3
	config.RetransmitMult = 3
	config.PushPullInterval = 10 * time.Second
	list, err := memberlist.Create(config)
	if err != nil {
		_ = network.Shutdown()
	}
	return list, err
}

// GetMember implements Directory.
func (g *Gossip) GetMember(id ids.HostID) (Member, bool) { return g.table.getMember(id) }

// ListMembers implements Directory.
func (g *Gossip) ListMembers() []Member { return g.table.listAliveMembers() }

// UpdateLocal implements Directory.
func (g *Gossip) UpdateLocal(update func(*Member)) {
	if id, changed := g.table.updateLocal(update); changed {
		g.publishChange(id)
	}
}

// Resolve returns the last known node address of a member, alive or dead.
func (g *Gossip) Resolve(id ids.HostID) (netip.AddrPort, bool) {
	if address, ok := g.claimTargets.Load(id); ok {
		return address.(netip.AddrPort), true
	}
	member, ok := g.table.getMember(id)
	return member.Address, ok
}

// Subscribe calls callback after a member is added or changes. The callback must not block; it may
// call the Directory.
func (g *Gossip) Subscribe(callback func(ids.HostID)) (cancel func()) {
	g.subscribers.Store(&callback, nil)
	return func() { g.subscribers.Delete(&callback) }
}

// Leave announces that the local node is leaving, waits at most one second, and closes g.
func (g *Gossip) Leave() { g.shutDown(true) }

// Close stops gossip. To other nodes it is indistinguishable from a crash.
func (g *Gossip) Close() { g.shutDown(false) }

func (g *Gossip) shutDown(announce bool) {
	g.shutdownOnce.Do(func() {
		g.cancel()
		g.workers.Wait()
		g.saveCacheIfDirty()
		if g.list == nil {
			return
		}
		if announce {
			if err := g.list.Leave(leaveTimeout); err != nil {
				g.config.Logger.Debug("leave announcement is incomplete", "error", err)
			}
		}
		_ = g.list.Shutdown() // It always returns nil.
	})
}

// handleEvent runs under the node lock of memberlist.
func (g *Gossip) handleEvent(node *memberlist.Node, reachable bool) {
	if node.Name == g.nodeName {
		return
	}
	reported, err := decodeMetadata(node.Meta)
	if err != nil {
		g.config.Logger.Warn("ignoring a gossip member", "address", node.Address(), "error", err)
		return
	}
	for _, id := range g.table.applyEvent(reported, reachable) {
		g.publishChange(id)
	}
	if local, other := g.table.getLocal().Member, reported.Member; reachable && !isCompatible(local, other) {
		g.config.Logger.Error("refusing a node that does not support the cluster version", "name", other.Name, "address", other.Address,
			"its_versions", other.Versions, "local_versions", local.Versions, "cluster_version", local.ClusterVersion)
	}
}

func (g *Gossip) publishChange(id ids.HostID) {
	if id == g.config.Local.ID {
		workqueue.Notify(g.localChanged)
	} else {
		g.cacheDirty.Store(true)
	}
	for callback := range g.subscribers.Range {
		(*callback.(*func(ids.HostID)))(id)
	}
}

func (g *Gossip) runMaintenance(seeds []seed) {
	memberCount, remainingExchangeCount := 0, 0
	for round := 0; ; round++ {
		g.updateKeys()
		for _, id := range g.table.applyRemovals() {
			g.publishChange(id)
		}
		members := g.ListMembers()
		if len(members) > memberCount {
			remainingExchangeCount = exchangeRoundCount
		}
		memberCount = len(members)
		if remainingExchangeCount > 0 && memberCount > 1 {
			remainingExchangeCount--
			g.exchangeWithRandomMember(members)
		}
		isSlowRound := round%slowRetryRoundCount == 0
		g.rejoin(seeds, memberCount == 1, isSlowRound)
		if isSlowRound {
			g.table.removeExpiredMembers()
		}
		nextRound := time.After(workqueue.AlignDelay(maintenanceInterval))
		for isWaiting := true; isWaiting; {
			select {
			case <-g.ctx.Done():
				return
			case <-g.localChanged:
				// The only error is the timeout, after which the broadcast continues.
				_ = g.list.UpdateNode(time.Nanosecond)
			case <-nextRound:
				isWaiting = false
			}
		}
	}
}

func (g *Gossip) exchangeWithRandomMember(members []Member) {
	index := rand.IntN(len(members))
	if members[index].ID == g.config.Local.ID {
		index = (index + 1) % len(members)
	}
	g.startExchange(getGossipAddress(members[index].Address).String())
}

// rejoin contacts seeds and dead members. Without it, the sides of a partition that have declared
// each other dead would never merge.
func (g *Gossip) rejoin(seeds []seed, isAlone, isSlowRound bool) {
	for _, seed := range seeds {
		if isAlone && seed.node != g.config.Local.Address || isSlowRound && !g.table.isAddressAlive(seed.node) {
			g.startExchange(seed.gossipAddress)
		}
	}
	maxAge, attemptCount := RecentDeathAge, 1
	if isSlowRound {
		maxAge = DeadMemberRetention
	}
	if isAlone {
		attemptCount = 4
	}
	addresses := g.table.listDeadAddresses(maxAge)
	for range min(attemptCount, len(addresses)) {
		g.startExchange(getGossipAddress(addresses[rand.IntN(len(addresses))]).String())
	}
}

// startExchange exchanges the full member list with gossipAddress in the background.
func (g *Gossip) startExchange(gossipAddress string) {
	if _, isPending := g.pendingExchanges.LoadOrStore(gossipAddress, nil); isPending {
		return
	}
	g.workers.Go(func() {
		defer g.pendingExchanges.Delete(gossipAddress)
		if _, err := g.list.Join([]string{gossipAddress}); err != nil {
			g.config.Logger.Debug("gossip exchange failed", "address", gossipAddress, "error", err)
		}
	})
}

func (g *Gossip) saveCacheIfDirty() {
	if g.config.DataDirectory == "" || !g.cacheDirty.Swap(false) {
		return
	}
	if err := g.table.saveCache(g.config.FS, filepath.Join(g.config.DataDirectory, cacheFileName)); err != nil {
		g.config.Logger.Warn("cannot write the member cache", "error", err)
	}
}
