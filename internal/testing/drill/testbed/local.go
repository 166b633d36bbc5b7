package testbed

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// Config configures a Local testbed.
type Config struct {
	// DataDirectory receives one directory per node. Close removes it.
	DataDirectory string
	// LogDirectory receives NAME.log for each node.
	LogDirectory string
	// ZoneRTT is added to each round trip between hosts of different zones.
	ZoneRTT time.Duration
	// HasVolumes gives each node a tmpfs of its own, which scenario.ActionFillDisk needs.
	HasVolumes bool
	// GuestBinary, if set, gives each node a link of its own to that file, which scenario.ActionBreakDriver needs.
	GuestBinary string
	// ClientsUseReno overrides the machine's default TCP congestion control in the client namespace.
	ClientsUseReno bool
	// KeepsLogs appends to the files in LogDirectory instead of truncating them.
	KeepsLogs bool
	// OnExit, if set, is called when the main process of a node has ended by itself. The node has
	// then been crashed.
	OnExit func(name string, err error)
	// Span, if set, joins this testbed with those of other machines. ZoneRTT must then be 0.
	Span *Span
}

// Local is the Testbed that runs all nodes on this machine.
type Local struct {
	config Config
	fabric *namespace
	// clients is the namespace of the process.
	clients, players *namespace
	delay            *zoneDelay // nil without ZoneRTT
	// tunnels is nil without Config.Span.
	tunnels *spanTunnels
	// clientAddress is the first address of the client namespace.
	clientAddress netip.Addr
	// fabricMTU is the MTU of the nodes' links to the fabric; 0 selects the kernel's default.
	fabricMTU int
	// touchedMemory is the mapping of TouchMemory, or nil.
	touchedMemory []byte
	monitor       machineMonitor
	cpu           cpuAccount

	// mu guards the fields below and the mutable fields of nodes and process trees.
	mu                 sync.Mutex
	nodes              map[string]*localNode
	gateways           []*localNode
	lastHostAddress    netip.Addr
	lastGatewayAddress netip.Addr
	filterCount        int
}

var _ Testbed = (*Local)(nil)

type localNode struct {
	Node
	// isRemote is true for a node of another machine. It never runs here.
	isRemote bool
	// volumePath is empty without Config.HasVolumes.
	volumePath string
	// lifecycleMu serializes starts, crashes and erasures. It is acquired before Local.mu, in name order.
	lifecycleMu sync.Mutex
	// attachment and tree are nil while the node is not running.
	attachment *attachment
	tree       *processTree
	// isForwarding is true once a running gateway has routed the VM network.
	isForwarding   bool
	partitionCount int
	// rateOverrides holds the SetLink calls in force, oldest first.
	rateOverrides []*int64
	// pastCounters are the totals of earlier attachments.
	pastCounters LinkCounters
}

// NewLocal creates a testbed without nodes. It must be called once, inside a sandbox.
func NewLocal(config Config) (*Local, error) {
	clientAddresses := ListClientAddresses()
	if config.Span != nil {
		clientAddresses = listClientAddresses(config.Span.Index)
	}
	if err := configureClientNamespace(config.ClientsUseReno, clientAddresses); err != nil {
		return nil, fmt.Errorf("configure client namespace: %w", err)
	}
	if err := errors.Join(os.MkdirAll(config.DataDirectory, 0o700), os.MkdirAll(config.LogDirectory, 0o700)); err != nil {
		return nil, err
	}
	clients, err := openNamespace(threadNamespacePath)
	if err != nil {
		return nil, err
	}
	fabric, err := createFabric()
	if err != nil {
		clients.close()
		return nil, err
	}
	l := &Local{
		config: config, fabric: fabric, clients: clients, nodes: map[string]*localNode{}, clientAddress: clientAddresses[0],
		lastHostAddress: nodeNetwork.Addr(), lastGatewayAddress: gatewayNetwork.Addr(),
	}
	if config.Span != nil {
		if l.tunnels, err = createTunnels(config.Span, fabric, clients); err != nil {
			clients.close()
			fabric.close()
			return nil, err
		}
		l.fabricMTU = l.tunnels.mtu
		if err := errors.Join(l.updateClientRouteLocked(), addRemotePoolRule()); err != nil {
			return nil, errors.Join(err, l.Close())
		}
	}
	if l.players, err = createPlayerNamespace(l.clientAddress); err != nil {
		return nil, errors.Join(err, l.Close())
	}
	if config.ZoneRTT > 0 {
		l.delay = &zoneDelay{fabric: fabric, oneWay: config.ZoneRTT / 2, tables: map[string]int{}}
	}
	return l, nil
}

// formatPeerLinkName names a node's links in the fabric and client namespaces.
func formatPeerLinkName(address netip.Addr) string {
	octets := address.As4()
	return fmt.Sprintf("node%d-%d", octets[2], octets[3])
}

// AddNode implements Testbed.
func (l *Local) AddNode(spec NodeSpec) (Node, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.nodes[spec.Name] != nil {
		return Node{}, fmt.Errorf("node %s already exists", spec.Name)
	}
	lastAddress := &l.lastHostAddress
	if spec.IsGateway {
		lastAddress = &l.lastGatewayAddress
	}
	address := lastAddress.Next()
	if gatewayNetwork.Contains(address) != spec.IsGateway {
		return Node{}, fmt.Errorf("no address is left for node %s", spec.Name)
	}
	*lastAddress = address
	node := &localNode{Node: Node{
		NodeSpec: spec, Address: address,
		DataDirectory: filepath.Join(l.config.DataDirectory, spec.Name),
		LogPath:       filepath.Join(l.config.LogDirectory, spec.Name+".log"),
	}}
	if span := l.config.Span; span != nil && span.NodeMachines[spec.Name] != span.Index {
		node.isRemote = true
		l.nodes[spec.Name] = node
		return node.Node, l.tunnels.routeNode(address, span.NodeMachines[spec.Name])
	}
	err := l.createDirectories(node)
	if err == nil && !l.config.KeepsLogs {
		err = os.WriteFile(node.LogPath, nil, 0o600)
	}
	if err != nil {
		return Node{}, err
	}
	if spec.IsGateway {
		l.gateways = append(l.gateways, node)
	} else if l.delay != nil && spec.Zone != "" {
		if err := l.delay.addHost(node.Node); err != nil {
			return Node{}, err
		}
	}
	l.nodes[spec.Name] = node
	return node.Node, nil
}

func (l *Local) getNode(name string) (*localNode, error) {
	nodes, err := l.getNodes([]string{name})
	if err != nil {
		return nil, err
	}
	return nodes[0], nil
}

// getNodes returns the named nodes in name order, without duplicates.
func (l *Local) getNodes(names []string) ([]*localNode, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	var nodes []*localNode
	for _, name := range slices.Compact(slices.Sorted(slices.Values(names))) {
		if l.nodes[name] == nil {
			return nil, fmt.Errorf("the testbed has no node %q", name)
		}
		nodes = append(nodes, l.nodes[name])
	}
	return nodes, nil
}

// Start implements Testbed.
func (l *Local) Start(ctx context.Context, name string, command []string) error {
	node, err := l.getNode(name)
	if err != nil {
		return err
	}
	tree, err := l.startNode(node, command)
	if err != nil {
		return fmt.Errorf("start node %s: %w", name, err)
	}
	go l.watchExit(node, tree)
	for node.IsGateway {
		l.mu.Lock()
		isForwarding := node.tree == tree && node.attachment.isVMNetworkRouted()
		if isForwarding {
			node.isForwarding = true
			err = l.updateClientRouteLocked()
		}
		l.mu.Unlock()
		if isForwarding {
			return err
		}
		select {
		case <-tree.exited:
			return describeExit(node.Node, tree)
		case <-ctx.Done():
			return fmt.Errorf("wait for gateway %s to route %s: %w", name, VMNetwork, context.Cause(ctx))
		case <-time.After(20 * time.Millisecond):
		}
	}
	return nil
}

func (l *Local) startNode(node *localNode, command []string) (*processTree, error) {
	node.lifecycleMu.Lock()
	defer node.lifecycleMu.Unlock()
	if node.isRemote {
		return nil, errors.New("it belongs to another machine")
	}
	if node.tree != nil {
		return nil, errors.New("it is already running")
	}
	attachment, err := l.attachNode(node.Node)
	if err != nil {
		return nil, err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	node.attachment = attachment
	if err = l.applyRateLocked(node); err == nil {
		node.tree, err = startProcessTree(attachment.namespace, command, node.LogPath)
	}
	if err != nil {
		node.attachment = nil
		return nil, errors.Join(err, attachment.deleteLinks(l.fabric))
	}
	if node.IsGateway {
		raisePriority(node.tree.rootPID)
	}
	return node.tree, nil
}

func (l *Local) watchExit(node *localNode, tree *processTree) {
	<-tree.exited
	node.lifecycleMu.Lock()
	l.mu.Lock()
	isUnexpected := node.tree == tree && !tree.isRootKilled
	l.mu.Unlock()
	var err error
	if isUnexpected {
		err = errors.Join(describeExit(node.Node, tree), l.crashLockedNodes([]*localNode{node}))
	}
	node.lifecycleMu.Unlock()
	if isUnexpected && l.config.OnExit != nil {
		l.config.OnExit(node.Name, err)
	}
}

// describeExit quotes the first panic in the node's log, or else its last line.
func describeExit(node Node, tree *processTree) error {
	log, _ := os.ReadFile(node.LogPath) // the message is useful without the quotation
	lines := strings.Split(strings.TrimSpace(string(log)), "\n")
	index := slices.IndexFunc(lines, func(line string) bool {
		return strings.HasPrefix(line, "panic:") || strings.HasPrefix(line, "fatal error:")
	})
	if index < 0 {
		index = len(lines) - 1
	}
	return fmt.Errorf("node %s ended with %w; %s says: %.300s", node.Name, tree.exitErr, node.LogPath, lines[index])
}

// Crash implements Testbed.
func (l *Local) Crash(names ...string) error {
	nodes, err := l.getNodes(names)
	if err != nil {
		return err
	}
	for _, node := range nodes {
		node.lifecycleMu.Lock()
		defer node.lifecycleMu.Unlock()
	}
	return l.crashLockedNodes(nodes)
}

// crashLockedNodes crashes the running ones of nodes. The caller must hold their lifecycleMu.
func (l *Local) crashLockedNodes(nodes []*localNode) error {
	var trees []*processTree
	var attachments []*attachment
	var errs []error
	l.mu.Lock()
	nodes = slices.DeleteFunc(slices.Clone(nodes), func(node *localNode) bool { return node.tree == nil })
	// Taking a link down takes milliseconds, so all nodes stop first to fail at the same time.
	for _, node := range nodes {
		node.tree.stopGroup()
	}
	for _, node := range nodes {
		counters, err := node.attachment.readCounters(l.fabric)
		node.pastCounters = node.pastCounters.addCounters(counters)
		errs = append(errs, err)
		trees, attachments = append(trees, node.tree), append(attachments, node.attachment)
		node.tree, node.attachment, node.isForwarding = nil, nil, false
	}
	errs = append(errs, l.updateClientRouteLocked())
	l.mu.Unlock()
	for _, attachment := range attachments {
		errs = append(errs, l.fabric.runInside(func() error { return netlink.LinkSetDown(attachment.fabricLink) }))
	}
	// The management link stays until the processes are dead, so the drill's own calls fail at once.
	errs = append(errs, killProcessTrees(trees))
	for _, attachment := range attachments {
		errs = append(errs, attachment.deleteLinks(l.fabric))
	}
	return errors.Join(errs...)
}

// GetLinkCounters returns the totals of the node's link.
func (l *Local) GetLinkCounters(name string) (LinkCounters, error) {
	node, err := l.getNode(name)
	if err != nil {
		return LinkCounters{}, err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if node.attachment == nil {
		return node.pastCounters, nil
	}
	counters, err := node.attachment.readCounters(l.fabric)
	return node.pastCounters.addCounters(counters), err
}

// ListGuests returns the guest processes of all nodes, from the operating system.
func (l *Local) ListGuests() ([]Guest, error) { return listGuests(l.getProcessTrees()) }

// listGuests takes trees by node name.
func listGuests(trees map[string]*processTree) ([]Guest, error) {
	processes, err := listProcesses()
	if err != nil {
		return nil, err
	}
	var guests []Guest
	for name, tree := range trees {
		guests = append(guests, tree.listGuests(name, processes)...)
	}
	slices.SortFunc(guests, func(a, b Guest) int { return a.PID - b.PID })
	return guests, nil
}

func (l *Local) getProcessTrees() map[string]*processTree {
	l.mu.Lock()
	defer l.mu.Unlock()
	trees := map[string]*processTree{}
	for name, node := range l.nodes {
		if node.tree != nil {
			trees[name] = node.tree
		}
	}
	return trees
}

// IsZoneRTTApplied implements Testbed.
func (l *Local) IsZoneRTTApplied() bool { return l.delay != nil }

// Close kills all nodes and removes their data. Logs stay. It leaves the links to the kernel, which
// deletes them in one batch.
func (l *Local) Close() error {
	var names []string
	for name := range l.getProcessTrees() {
		names = append(names, name)
	}
	nodes, err := l.getNodes(names)
	var trees []*processTree
	for _, node := range nodes {
		node.lifecycleMu.Lock()
		l.mu.Lock()
		if node.tree != nil {
			trees = append(trees, node.tree)
			node.attachment.namespace.close()
			node.tree, node.attachment, node.isForwarding = nil, nil, false
		}
		l.mu.Unlock()
		node.lifecycleMu.Unlock()
	}
	err = errors.Join(err, killProcessTrees(trees))
	if l.delay != nil {
		l.delay.close()
	}
	l.fabric.close()
	l.clients.close()
	if l.players != nil {
		l.players.close()
	}
	if l.touchedMemory != nil {
		err, l.touchedMemory = errors.Join(err, unix.Munmap(l.touchedMemory)), nil
	}
	return errors.Join(err, l.unmountVolumes(), os.RemoveAll(l.config.DataDirectory))
}
