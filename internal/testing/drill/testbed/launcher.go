package testbed

import (
	"cmp"
	"context"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"evac/api/client"
	"evac/internal/testing/drill/scenario"
	"evac/internal/vm/driver"
)

const (
	nodePort = 7400
	apiPort  = nodePort + 3
	// CredentialsFileName is the name of the admin credentials in ClusterConfig.SecretDirectory.
	CredentialsFileName = "admin-credentials.json"
	// TokenFileName is the name of the join token in ClusterConfig.SecretDirectory.
	TokenFileName = "join-token"
	// maxSeedCount is the number of addresses in a node's --join list.
	maxSeedCount = 5
)

// Launcher starts evac processes by node name. Its methods are safe for concurrent use.
type Launcher interface {
	AddHost(host scenario.Host) (Node, error)
	AddGateway(name string) (Node, error)
	// GetObjectStore returns the node of the S3 server, which must run before InitializeCluster.
	GetObjectStore() (node Node, exists bool)
	// InitializeCluster creates the cluster in the data directory of the named host.
	InitializeCluster(ctx context.Context, name string) (client.Credentials, error)
	// LaunchNode starts a stopped node that joins through the first few of the hosts named in
	// seeds. For a gateway, it returns once clients are routed to it.
	LaunchNode(ctx context.Context, name string, seeds []string) error
}

// ClusterConfig configures the evac processes of a Cluster.
type ClusterConfig struct {
	// Executable is the evac binary. evac-guest must be beside it.
	Executable string
	// SecretDirectory receives the join token and the credentials, which must outlive the first host.
	SecretDirectory string
	GroupSize       int
	Standby         bool
	ObjectStore     bool
	// ObjectStoreRate is the quota for downloads from the S3 server in bytes per second, or zero for none.
	ObjectStoreRate int64
	// CrossZoneBytesPerDay and ExpectedNotice are zero for the agents' defaults.
	CrossZoneBytesPerDay int64
	ExpectedNotice       time.Duration
	EnableFailpoints     bool
	// GatewayZones holds the zones of the gateways that have one. Those also get the testbed's pool hook.
	GatewayZones map[string]string
	// MaxDatagramRate is the setting of each gateway, or zero for none.
	MaxDatagramRate int
	// HasHostPool makes the on-demand hosts the controllers of PoolMachines.
	HasHostPool bool
	// LogLevel is passed to the agents unless it is empty.
	LogLevel string
}

// LocalLauncher is the Launcher for the nodes of this machine.
type LocalLauncher struct {
	testbed Testbed
	config  ClusterConfig
	// poolDirectory holds the socket of the cloud. It is nil without ClusterConfig.HasHostPool, and stays open until the process ends.
	poolDirectory *os.File

	mu    sync.Mutex
	nodes map[string]launchedNode
}

type launchedNode struct {
	Node
	// arguments are those that stay the same across restarts.
	arguments []string
	// tokenPath is empty for the cluster's first token.
	tokenPath string
}

func formatAddress(address netip.Addr, port uint16) string {
	return netip.AddrPortFrom(address, port).String()
}

// NewLocalLauncher returns a launcher whose only node, if any, is the object store.
func NewLocalLauncher(testbed Testbed, config ClusterConfig) (*LocalLauncher, error) {
	if _, err := os.Stat(filepath.Join(filepath.Dir(config.Executable), "evac-guest")); err != nil {
		return nil, fmt.Errorf("evac-guest must be beside the evac binary (go build -o DIR ./cmd/...): %w", err)
	}
	l := &LocalLauncher{testbed: testbed, config: config, nodes: map[string]launchedNode{}}
	if config.HasHostPool {
		var err error
		if l.poolDirectory, err = os.Open(config.SecretDirectory); err != nil {
			return nil, err
		}
	}
	if !config.ObjectStore {
		return l, nil
	}
	_, err := l.addNode(NodeSpec{Name: ObjectStoreName}, nil)
	return l, err
}

// AddHost implements Launcher.
func (l *LocalLauncher) AddHost(host scenario.Host) (Node, error) {
	arguments := []string{
		"agent", "--zone", host.Zone, "--allow-overcommit", "--notice-source", "none",
		"--memory", strconv.FormatInt(host.MemoryBytes, 10),
		"--disk", strconv.FormatInt(host.DiskBytes, 10),
		"--link", fmt.Sprintf("%dbit", host.LinkBytesPerSecond*8),
	}
	if driver.CheckUserPrivileges() != nil { // The sandbox of a drill without root has one user.
		arguments = append(arguments, "--guest-user", "self")
	}
	if host.OnDemand {
		arguments = append(arguments, "--lifecycle", "on-demand")
	}
	if host.OnDemand && l.poolDirectory != nil {
		arguments = append(arguments, "--pool-provider", scenario.PoolProvider+"=unix:"+getPoolSocketPath(l.poolDirectory))
	}
	if l.config.ExpectedNotice != 0 {
		arguments = append(arguments, "--expected-notice", l.config.ExpectedNotice.String())
	}
	if l.config.CrossZoneBytesPerDay != 0 {
		arguments = append(arguments, "--standby-cross-zone-budget", strconv.FormatInt(l.config.CrossZoneBytesPerDay, 10))
	}
	if !l.config.Standby {
		arguments = append(arguments, "--no-standby")
	}
	if l.config.EnableFailpoints {
		arguments = append(arguments, "--enable-failpoints")
	}
	if l.config.LogLevel != "" {
		arguments = append(arguments, "--log-level", l.config.LogLevel)
	}
	return l.addNode(NodeSpec{Name: host.Name, Zone: host.Zone, LinkBytesPerSecond: host.LinkBytesPerSecond}, arguments)
}

// AddGateway implements Launcher.
func (l *LocalLauncher) AddGateway(name string) (Node, error) {
	// A testbed also runs in containers without CAP_BPF. The status then reports the missing filter.
	arguments := []string{"gateway", "--allow-missing-expiry-filter"}
	if l.config.MaxDatagramRate != 0 {
		arguments = append(arguments, "--max-datagram-rate", strconv.Itoa(l.config.MaxDatagramRate))
	}
	if zone := l.config.GatewayZones[name]; zone != "" {
		hook, err := l.testbed.GetPoolHook()
		if err != nil {
			return Node{}, err
		}
		arguments = append(arguments, "--zone", zone, "--pool-hook", hook)
	}
	return l.addNode(NodeSpec{Name: name, IsGateway: true}, arguments)
}

func (l *LocalLauncher) addNode(spec NodeSpec, arguments []string) (Node, error) {
	node, err := l.testbed.AddNode(spec)
	if err != nil {
		return Node{}, err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.nodes[spec.Name] = launchedNode{Node: node, arguments: arguments}
	return node, nil
}

func (l *LocalLauncher) getNode(name string) (launchedNode, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	node, exists := l.nodes[name]
	if !exists {
		return node, fmt.Errorf("the cluster has no node %.80q", name)
	}
	return node, nil
}

// InitializeCluster implements Launcher. It copies the secrets to ClusterConfig.SecretDirectory.
func (l *LocalLauncher) InitializeCluster(ctx context.Context, name string) (client.Credentials, error) {
	first, err := l.getNode(name)
	if err != nil {
		return client.Credentials{}, err
	}
	storeArguments, environment := l.getObjectStoreOptions()
	command := exec.CommandContext(ctx, l.config.Executable, "init", "--data-dir", first.DataDirectory, "--accept-disk-risk",
		"--vm-network", VMNetwork.String(), "--group-size", strconv.Itoa(l.config.GroupSize))
	command.Args, command.Env = append(command.Args, storeArguments...), environment
	output, err := command.CombinedOutput()
	if err != nil {
		return client.Credentials{}, fmt.Errorf("evac init: %w: %s", err, strings.TrimSpace(string(output)))
	}
	for _, name := range []string{TokenFileName, CredentialsFileName} {
		if err := copySparseFile(filepath.Join(first.DataDirectory, name), filepath.Join(l.config.SecretDirectory, name)); err != nil {
			return client.Credentials{}, err
		}
	}
	return client.LoadCredentials(filepath.Join(l.config.SecretDirectory, CredentialsFileName))
}

// LaunchNode implements Launcher.
func (l *LocalLauncher) LaunchNode(ctx context.Context, name string, seeds []string) error {
	node, err := l.getNode(name)
	if err != nil {
		return err
	} else if name == ObjectStoreName {
		return l.launchObjectStore(ctx, node.Node)
	}
	command := slices.Concat([]string{l.config.Executable}, node.arguments,
		[]string{"--name", name, "--data-dir", node.DataDirectory, "--listen", formatAddress(node.Address, nodePort)})
	if node.GuestPath != "" && !node.IsGateway {
		command = append(command, "--guest-path", node.GuestPath)
	}
	var seedAddresses []string
	for _, seedName := range seeds {
		if seedName == name || len(seedAddresses) == maxSeedCount {
			continue
		}
		seed, err := l.getNode(seedName)
		if err != nil {
			return err
		}
		seedAddresses = append(seedAddresses, formatAddress(seed.Address, nodePort))
	}
	if len(seedAddresses) > 0 {
		command = append(command, "--join", strings.Join(seedAddresses, ","))
	}
	// The first node needs the token too, to restart after its release.
	command = append(command, "--token-file", cmp.Or(node.tokenPath, filepath.Join(l.config.SecretDirectory, TokenFileName)))
	return l.testbed.Start(ctx, name, command)
}
