package testbed

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	evacv1 "evac/api/evac/v1"
	"evac/internal/control/poolcontrol/provider"
	"evac/internal/control/poolcontrol/provider/local"
	"evac/internal/operator/apiserver"
	"evac/internal/testing/drill/scenario"
)

const poolSocketName = "provider.sock"

// getPoolSocketPath names the socket by a descriptor of directory, because the path of a socket is limited to 108 bytes.
func getPoolSocketPath(directory *os.File) string {
	return fmt.Sprintf("/proc/%d/fd/%d/%s", os.Getpid(), directory.Fd(), poolSocketName)
}

// PoolMachines runs the instances of a local.Cloud as hosts of a Cluster, named by their instance IDs.
type PoolMachines struct {
	cluster  *Cluster
	launcher *LocalLauncher
	template scenario.Host
	// OnError receives the failures of machines.
	OnError func(error)
}

// NewPoolMachines returns machines with the sizes of template. The cluster must be on this machine.
func (c *Cluster) NewPoolMachines(template scenario.Host, onError func(error)) (*PoolMachines, error) {
	launcher, isLocal := c.launcher.(*LocalLauncher)
	if !isLocal || launcher.poolDirectory == nil {
		return nil, errors.New("a host pool needs a cluster on one machine, with ClusterConfig.HasHostPool")
	}
	return &PoolMachines{cluster: c, launcher: launcher, template: template, OnError: onError}, nil
}

// GetHost describes the machine of instance.
func (m *PoolMachines) GetHost(id, zone string) scenario.Host {
	host := m.template
	host.Name, host.Zone = id, zone
	return host
}

// CreateMachine implements local.Machines.
func (m *PoolMachines) CreateMachine(id string, offering provider.Offering) (netip.Addr, error) {
	node, err := m.launcher.AddHost(m.GetHost(id, offering.Zone))
	if err == nil {
		err = m.cluster.registerHost(node)
	}
	return node.Address, err
}

// StartAgent returns when the API of the instance's agent answers. The agent has only what request has.
func (m *PoolMachines) StartAgent(ctx context.Context, id string, request provider.LaunchRequest) error {
	tokenPath := filepath.Join(m.launcher.config.SecretDirectory, id+"-"+TokenFileName)
	if err := os.WriteFile(tokenPath, []byte(request.JoinToken), 0o600); err != nil {
		return err
	}
	m.launcher.mu.Lock()
	node := m.launcher.nodes[id]
	node.arguments, node.tokenPath = append(slices.Clip(node.arguments), "--join", strings.Join(request.Seeds, ",")), tokenPath
	m.launcher.nodes[id] = node
	m.launcher.mu.Unlock()
	return m.cluster.StartNode(ctx, id, nil)
}

// BootMachine implements local.Machines.
func (m *PoolMachines) BootMachine(ctx context.Context, instance provider.Instance, request provider.LaunchRequest) {
	if err := m.StartAgent(ctx, instance.ID, request); err != nil && ctx.Err() == nil {
		m.OnError(err)
	}
}

// RevokeMachine implements local.Machines.
func (m *PoolMachines) RevokeMachine(ctx context.Context, id string, deadline time.Time) {
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	// A host that does not answer until its deadline is destroyed without a notice.
	_ = retryUntilSuccess(ctx, func(ctx context.Context) error {
		_, err := m.cluster.GetClient(id).RevokeHost(ctx, &evacv1.RevokeHostRequest{Name: id, Notice: durationpb.New(time.Until(deadline))})
		return err
	})
}

// DestroyMachine implements local.Machines.
func (m *PoolMachines) DestroyMachine(id string, _ bool) {
	if err := errors.Join(m.launcher.testbed.Crash(id), m.launcher.testbed.EraseData(id)); err != nil {
		m.OnError(err)
	}
}

// StartCloud serves a cloud to the cluster's controllers and creates the pool. config needs only Machines, which are m or
// use it, Seed and OnLaunch. stop ends the cloud.
func (m *PoolMachines) StartCloud(ctx context.Context, pool scenario.HostPool, controllers []scenario.Host, config local.Config) (cloud *local.Cloud, stop func(), err error) {
	listener, err := net.Listen("unix", getPoolSocketPath(m.launcher.poolDirectory))
	if err != nil {
		return nil, nil, err
	}
	config.Zones = ListZones(controllers)
	config.Types = []local.InstanceType{{Name: scenario.PoolInstanceType, MemoryBytes: pool.Host.MemoryBytes, DiskBytes: pool.Host.DiskBytes}}
	config.Faults = local.Faults{LaunchDelay: pool.LaunchDelay, ListDelay: pool.ListDelay, LostResponseFraction: pool.LostResponseFraction, FailedBootFraction: pool.FailedBootFraction}
	cloud = local.NewCloud(config)
	serveCtx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	var server sync.WaitGroup
	server.Go(func() { provider.ServeSocket(serveCtx, cloud, listener) })
	stop = func() {
		cancel()
		server.Wait()
		cloud.Close()
	}
	if err = m.createPool(ctx, pool, controllers[0].Name); err != nil {
		stop()
	}
	return cloud, stop, err
}

// createPool returns when every running host sees the pool's min_hosts.
func (m *PoolMachines) createPool(ctx context.Context, pool scenario.HostPool, controller string) error {
	ctx, cancel := context.WithTimeout(ctx, readyTimeout+pool.LaunchDelay+pool.Spec.Timing.JoinTimeout)
	defer cancel()
	api := m.cluster.GetClient(controller)
	if _, err := api.PutHostPool(ctx, &evacv1.PutHostPoolRequest{Pool: apiserver.ConvertHostPoolSpec(pool.Spec)}); err != nil {
		return fmt.Errorf("create the host pool: %w", err)
	}
	var hosts []scenario.Host
	err := retryUntilSuccess(ctx, func(ctx context.Context) error {
		response, err := api.ListHostPools(ctx, &evacv1.ListHostPoolsRequest{})
		if err != nil {
			return err
		} else if len(response.Pools) == 0 || int(response.Pools[0].ReadyHostCount) < pool.Spec.Limits.MinHosts {
			return fmt.Errorf("the host pool has fewer than %d hosts: %v", pool.Spec.Limits.MinHosts, response)
		}
		listing, err := api.ListHosts(ctx, &evacv1.ListHostsRequest{})
		hosts = nil
		for _, host := range listing.GetHosts() {
			if host.Role == "agent" {
				hosts = append(hosts, scenario.Host{Name: host.Name})
			}
		}
		return err
	})
	if err != nil {
		return err
	}
	return m.cluster.waitUntilReady(ctx, hosts, 0)
}
