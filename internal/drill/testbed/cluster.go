package testbed

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"evac/api/client"
	evacv1 "evac/api/evac/v1"
	"evac/internal/drill/scenario"
)

const (
	nodePort = 7400
	apiPort  = nodePort + 3
	// CredentialsFileName is the name of the admin credentials in ClusterConfig.SecretDirectory.
	CredentialsFileName = "admin-credentials.json"
	tokenFileName       = "join-token"
	// maxSeedCount is the number of addresses in a node's --join list.
	maxSeedCount = 5
	// maxConcurrentStarts bounds the nodes that are starting at one time.
	maxConcurrentStarts = 64
	startTimeout        = time.Minute
	readyTimeout        = 2 * time.Minute
)

// ClusterConfig configures the evac processes of a Cluster.
type ClusterConfig struct {
	// Executable is the evac binary. evac-guest must be beside it.
	Executable string
	// SecretDirectory receives the join token and the credentials, which must outlive the first host.
	SecretDirectory  string
	GroupSize        int
	Standby          bool
	EnableFailpoints bool
	// LogLevel is passed to the agents unless it is empty.
	LogLevel string
}

// Cluster runs evac agents and gateways on a Testbed. It is safe for concurrent use.
type Cluster struct {
	testbed     Testbed
	config      ClusterConfig
	credentials client.Credentials

	mu      sync.Mutex
	members map[string]*member
	agents  []*member
}

type member struct {
	Node
	// arguments are those that stay the same across restarts.
	arguments []string
	client    *client.Client // nil for gateways
}

func formatAddress(address netip.Addr, port uint16) string {
	return netip.AddrPortFrom(address, port).String()
}

// StartCluster creates a cluster and returns when it is ready for VMs. hosts must not be empty.
func StartCluster(ctx context.Context, testbed Testbed, config ClusterConfig, hosts []scenario.Host, gateways []string) (*Cluster, error) {
	if _, err := os.Stat(filepath.Join(filepath.Dir(config.Executable), "evac-guest")); err != nil {
		return nil, fmt.Errorf("evac-guest must be beside the evac binary (go build -o DIR ./cmd/...): %w", err)
	}
	c := &Cluster{testbed: testbed, config: config, members: map[string]*member{}}
	first, err := c.addHostNode(hosts[0])
	if err != nil {
		return nil, err
	}
	if err := c.initializeCluster(ctx, first); err != nil {
		return nil, err
	}
	if err := c.registerHost(first, hosts[0]); err != nil {
		return nil, err
	}
	if err := c.StartNode(ctx, first.Name, nil); err != nil {
		return nil, err
	}
	seeds := []string{first.Name}
	group, groupCtx := errgroup.WithContext(ctx)
	group.Go(func() error { return c.AddHosts(groupCtx, hosts[1:], seeds) })
	for _, name := range gateways {
		group.Go(func() error {
			node, err := testbed.AddNode(NodeSpec{Name: name, IsGateway: true})
			if err != nil {
				return err
			}
			c.mu.Lock()
			c.members[name] = &member{Node: node, arguments: []string{"gateway"}}
			c.mu.Unlock()
			return c.StartNode(groupCtx, name, seeds)
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return c, c.waitUntilReady(ctx, hosts, len(gateways))
}

func (c *Cluster) initializeCluster(ctx context.Context, first Node) error {
	output, err := exec.CommandContext(ctx, c.config.Executable, "init", "--data-dir", first.DataDirectory,
		"--vm-network", VMNetwork.String(), "--group-size", strconv.Itoa(c.config.GroupSize)).CombinedOutput()
	if err != nil {
		return fmt.Errorf("evac init: %w: %s", err, strings.TrimSpace(string(output)))
	}
	for _, name := range []string{tokenFileName, CredentialsFileName} {
		if err := copySparseFile(filepath.Join(first.DataDirectory, name), filepath.Join(c.config.SecretDirectory, name)); err != nil {
			return err
		}
	}
	c.credentials, err = client.LoadCredentials(filepath.Join(c.config.SecretDirectory, CredentialsFileName))
	return err
}

func (c *Cluster) addHostNode(host scenario.Host) (Node, error) {
	return c.testbed.AddNode(NodeSpec{Name: host.Name, Zone: host.Zone, LinkBytesPerSecond: host.LinkBytesPerSecond})
}

func (c *Cluster) registerHost(node Node, host scenario.Host) error {
	apiClient, err := client.New(client.Config{Servers: []string{formatAddress(node.Address, apiPort)}, Credentials: c.credentials})
	if err != nil {
		return err
	}
	arguments := []string{
		"agent", "--zone", host.Zone,
		"--memory", strconv.FormatInt(host.MemoryBytes, 10),
		"--disk", strconv.FormatInt(host.DiskBytes, 10),
		"--link", fmt.Sprintf("%dbit", host.LinkBytesPerSecond*8),
	}
	if host.OnDemand {
		arguments = append(arguments, "--lifecycle", "on-demand")
	}
	if !c.config.Standby {
		arguments = append(arguments, "--no-standby")
	}
	if c.config.EnableFailpoints {
		arguments = append(arguments, "--enable-failpoints")
	}
	if c.config.LogLevel != "" {
		arguments = append(arguments, "--log-level", c.config.LogLevel)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.members[host.Name] = &member{Node: node, arguments: arguments, client: apiClient}
	c.agents = append(c.agents, c.members[host.Name])
	return nil
}

// AddHosts starts new hosts that join through seeds, and returns when their APIs answer.
func (c *Cluster) AddHosts(ctx context.Context, hosts []scenario.Host, seeds []string) error {
	for _, host := range hosts {
		node, err := c.addHostNode(host)
		if err != nil {
			return err
		}
		if err := c.registerHost(node, host); err != nil {
			return err
		}
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentStarts)
	for _, host := range hosts {
		group.Go(func() error { return c.StartNode(ctx, host.Name, seeds) })
	}
	return group.Wait()
}

func (c *Cluster) getMember(name string) *member {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.members[name]
}

// StartNode starts a stopped member that joins through the first few of the hosts named in seeds.
// It returns when the member's API answers or, for a gateway, when clients are routed to it.
func (c *Cluster) StartNode(ctx context.Context, name string, seeds []string) error {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	node := c.getMember(name)
	command := append([]string{c.config.Executable}, node.arguments...)
	command = append(command, "--name", name, "--data-dir", node.DataDirectory, "--listen", formatAddress(node.Address, nodePort))
	var seedAddresses []string
	for _, seed := range seeds {
		if seed != name && len(seedAddresses) < maxSeedCount {
			seedAddresses = append(seedAddresses, formatAddress(c.getMember(seed).Address, nodePort))
		}
	}
	if len(seedAddresses) > 0 {
		command = append(command, "--join", strings.Join(seedAddresses, ","), "--token-file", filepath.Join(c.config.SecretDirectory, tokenFileName))
	}
	if err := c.testbed.Start(ctx, name, command); err != nil || node.IsGateway {
		return err
	}
	err := retryUntilSuccess(ctx, func(ctx context.Context) error {
		_, err := node.client.GetHost(ctx, &evacv1.GetHostRequest{})
		return err
	})
	if err != nil {
		return fmt.Errorf("wait for the API of host %s (see %s): %w", name, node.LogPath, err)
	}
	return nil
}

// retryUntilSuccess repeats attempt until it succeeds or ctx ends.
func retryUntilSuccess(ctx context.Context, attempt func(context.Context) error) error {
	var lastErr error
	for {
		attemptCtx, cancel := context.WithTimeout(ctx, 5*time.Second)
		err := attempt(attemptCtx)
		cancel()
		if err == nil {
			return nil
		}
		if ctx.Err() == nil {
			lastErr = err
		}
		select {
		case <-ctx.Done():
			return errors.Join(context.Cause(ctx), lastErr)
		case <-time.After(100 * time.Millisecond):
		}
	}
}

// waitUntilReady waits until every host sees the whole cluster, because any of them may be asked
// to place a VM.
func (c *Cluster) waitUntilReady(ctx context.Context, hosts []scenario.Host, gatewayCount int) error {
	ctx, cancel := context.WithTimeout(ctx, readyTimeout)
	defer cancel()
	var group errgroup.Group
	group.SetLimit(8)
	for _, host := range hosts {
		group.Go(func() error {
			return retryUntilSuccess(ctx, func(ctx context.Context) error {
				status, err := c.GetClient(host.Name).GetStatus(ctx, &evacv1.GetStatusRequest{})
				if err != nil {
					return fmt.Errorf("get status from host %s: %w", host.Name, err)
				}
				readyCount := int(status.HostCounts["ready"])
				if readyCount < len(hosts) || int(status.GatewayCount) < gatewayCount || status.CatalogShardCount == 0 ||
					status.AvailableCatalogShardCount < status.CatalogShardCount || status.DegradedCatalogShardCount > 0 {
					return fmt.Errorf("host %s sees %d of %d hosts, %d of %d gateways, and %d of %d catalog shards, of which %d are degraded",
						host.Name, readyCount, len(hosts), status.GatewayCount, gatewayCount,
						status.AvailableCatalogShardCount, status.CatalogShardCount, status.DegradedCatalogShardCount)
				}
				return nil
			})
		})
	}
	if err := group.Wait(); err != nil {
		return fmt.Errorf("wait for the cluster to become ready: %w", err)
	}
	return nil
}

// GetClient returns a client that calls only the named host, which must have been added.
func (c *Cluster) GetClient(name string) *client.Client { return c.getMember(name).client }

// ListAPIAddresses returns the API address of every host.
func (c *Cluster) ListAPIAddresses() []string {
	c.mu.Lock()
	defer c.mu.Unlock()
	addresses := make([]string, len(c.agents))
	for index, agent := range c.agents {
		addresses[index] = formatAddress(agent.Address, apiPort)
	}
	return addresses
}
