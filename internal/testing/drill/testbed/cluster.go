package testbed

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"evac/api/client"
	evacv1 "evac/api/evac/v1"
	"evac/internal/testing/drill/scenario"
)

const (
	// maxConcurrentStarts bounds the nodes that are starting at one time.
	maxConcurrentStarts = 64
	// maxReadinessSamples bounds the hosts that are asked whether the cluster is ready.
	maxReadinessSamples = 16
	startTimeout        = time.Minute
	readyTimeout        = 2 * time.Minute
)

// Cluster runs evac agents and gateways through a Launcher. It is safe for concurrent use.
type Cluster struct {
	launcher    Launcher
	credentials client.Credentials

	mu      sync.Mutex
	members map[string]*member
	agents  []*member
}

type member struct {
	Node
	client *client.Client // nil for gateways and the object store
}

// StartCluster is LaunchCluster with a LocalLauncher.
func StartCluster(ctx context.Context, testbed Testbed, config ClusterConfig, hosts []scenario.Host, gateways []string) (*Cluster, error) {
	launcher, err := NewLocalLauncher(testbed, config)
	if err != nil {
		return nil, err
	}
	return LaunchCluster(ctx, launcher, hosts, gateways)
}

// LaunchCluster creates a cluster and returns when it is ready for VMs. hosts must not be empty.
func LaunchCluster(ctx context.Context, launcher Launcher, hosts []scenario.Host, gateways []string) (*Cluster, error) {
	c := &Cluster{launcher: launcher, members: map[string]*member{}}
	if store, exists := launcher.GetObjectStore(); exists {
		c.members[store.Name] = &member{Node: store}
		if err := c.StartNode(ctx, store.Name, nil); err != nil {
			return nil, err
		}
	}
	first, err := launcher.AddHost(hosts[0])
	if err != nil {
		return nil, err
	}
	if c.credentials, err = launcher.InitializeCluster(ctx, first.Name); err != nil {
		return nil, err
	}
	if err := c.registerHost(first); err != nil {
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
			node, err := launcher.AddGateway(name)
			if err != nil {
				return err
			}
			c.mu.Lock()
			c.members[name] = &member{Node: node}
			c.mu.Unlock()
			return c.StartNode(groupCtx, name, seeds)
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return c, c.waitUntilReady(ctx, hosts, len(gateways))
}

func (c *Cluster) registerHost(node Node) error {
	apiClient, err := client.New(client.Config{Servers: []string{formatAddress(node.Address, apiPort)}, Credentials: c.credentials})
	if err != nil {
		return err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.members[node.Name] = &member{Node: node, client: apiClient}
	c.agents = append(c.agents, c.members[node.Name])
	return nil
}

// AddHosts starts new hosts that join through seeds, and returns when their APIs answer.
func (c *Cluster) AddHosts(ctx context.Context, hosts []scenario.Host, seeds []string) error {
	for _, host := range hosts {
		node, err := c.launcher.AddHost(host)
		if err != nil {
			return err
		}
		if err := c.registerHost(node); err != nil {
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
	if err := c.launcher.LaunchNode(ctx, name, seeds); err != nil || node.client == nil {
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

// waitUntilReady waits until the hosts see the whole cluster, because any of them may be asked to
// place a VM. A large cluster is sampled: each question makes its host connect to all others.
func (c *Cluster) waitUntilReady(ctx context.Context, hosts []scenario.Host, gatewayCount int) error {
	ctx, cancel := context.WithTimeout(ctx, readyTimeout)
	defer cancel()
	var group errgroup.Group
	group.SetLimit(8)
	sampleCount := min(len(hosts), maxReadinessSamples)
	for sample := range sampleCount {
		host := hosts[(sample+1)*len(hosts)/sampleCount-1]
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
