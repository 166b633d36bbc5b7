package machines

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"maps"
	"net"
	"net/netip"
	"net/rpc"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"evac/api/client"
	"evac/internal/base/workqueue"
	"evac/internal/testing/drill/history"
	"evac/internal/testing/drill/scenario"
	"evac/internal/testing/drill/testbed"
)

const (
	dialTimeout   = 2 * time.Second
	redialDelay   = 200 * time.Millisecond
	finishTimeout = 5 * time.Second
	// A machine gets a call every responseCheckInterval, and is lost if that takes responseTimeout.
	responseCheckInterval, responseTimeout = 10 * time.Second, 2 * time.Minute
)

// Coordinator is the testbed.Controller and the testbed.Launcher of all machines.
type Coordinator struct {
	// ctx ends with Close.
	ctx         context.Context
	cancel      context.CancelFunc
	server      *server
	layout      layout
	connections []*rpc.Client
	watchers    sync.WaitGroup
	serverErr   chan error
	pools       poolRoutes
}

// StartCoordinator runs the part of machine 0 and returns when all machines are ready. It must be
// called inside a sandbox of package testbed. It calls onExit when a node has ended by itself, and
// onFailure when a machine is lost. The caller must call Close.
func StartCoordinator(ctx context.Context, config Config, onExit func(name string, err error), onFailure func(error)) (*Coordinator, error) {
	digest, err := config.computeDigest()
	if err != nil {
		return nil, err
	}
	s, err := startServer(ctx, config)
	if err != nil {
		return nil, err
	}
	c := &Coordinator{server: s, layout: s.service.layout, connections: make([]*rpc.Client, len(config.Peers.Addresses)), serverErr: make(chan error, 1)}
	c.pools.gateways = map[netip.Prefix]string{}
	c.ctx, c.cancel = context.WithCancel(ctx)
	go func() { c.serverErr <- s.serveCoordinator() }()
	dialCtx, cancel := context.WithTimeout(ctx, rendezvousTimeout)
	defer cancel()
	group, dialCtx := errgroup.WithContext(dialCtx)
	for index, address := range config.Peers.Addresses {
		group.Go(func() (err error) {
			if c.connections[index], err = dialMachine(dialCtx, index, s.tlsConfig); err != nil {
				return fmt.Errorf("connect to machine %d at %s, UDP port %d: %w", index, address, config.Peers.Port, err)
			}
			return c.sendMessage(dialCtx, index, "CheckDigest", digest)
		})
	}
	if err := group.Wait(); err != nil {
		c.cancel()
		_ = c.Close() // It reports only the consequences of err.
		return nil, err
	}
	for index := range c.connections {
		c.watchers.Go(func() { c.watchMachine(index, onExit, onFailure) })
		c.watchers.Go(func() { c.checkResponses(index, onFailure) })
	}
	for _, index := range c.layout.listLoadMachines()[:c.layout.gatewayMachineCount] {
		c.watchers.Go(func() {
			if err := c.relayPoolClaims(index); c.ctx.Err() == nil {
				onFailure(err)
			}
		})
	}
	return c, nil
}

// dialMachine waits for the machine to start.
func dialMachine(ctx context.Context, machineIndex int, tlsConfig *tls.Config) (*rpc.Client, error) {
	dialer := net.Dialer{Timeout: dialTimeout, KeepAliveConfig: keepAliveConfig}
	for {
		socket, err := dialer.DialContext(ctx, "tcp", formatControlAddress(machineIndex))
		if err == nil {
			connection := tls.Client(socket, tlsConfig)
			if err := completeHandshake(ctx, connection); err != nil {
				return nil, err
			}
			return rpc.NewClient(connection), nil
		}
		select {
		case <-ctx.Done():
			return nil, fmt.Errorf("no answer within %s: %w", rendezvousTimeout, err)
		case <-time.After(redialDelay):
		}
	}
}

func (c *Coordinator) watchMachine(machineIndex int, onExit func(name string, err error), onFailure func(error)) {
	for {
		exit, err := callMachine[NodeExit](c.ctx, c, machineIndex, "WaitForExit", Empty{})
		if c.ctx.Err() != nil {
			return
		}
		if err != nil {
			onFailure(fmt.Errorf("a machine was lost: %w", err))
			return
		}
		onExit(exit.Name, fmt.Errorf("machine %d: %s", machineIndex, exit.Message))
	}
}

// checkResponses detects a machine whose connection stays open although it delivers no calls, as on a link that drops most packets.
func (c *Coordinator) checkResponses(machineIndex int, onFailure func(error)) {
	for workqueue.SleepWhileActive(c.ctx, responseCheckInterval) {
		// A context would not end a call that waits for the socket's buffer.
		timer := time.AfterFunc(responseTimeout, func() {
			onFailure(fmt.Errorf("a machine was lost: machine %d has not answered for %s", machineIndex, responseTimeout))
		})
		_, _ = callMachine[history.Time](c.ctx, c, machineIndex, "ReadClock", Empty{}) // watchMachine reports a broken connection.
		timer.Stop()
	}
}

// Close makes every machine end its nodes. The machines report a failure if the context of
// StartCoordinator has ended.
func (c *Coordinator) Close() error {
	ctx, cancel := context.WithTimeout(c.ctx, finishTimeout)
	defer cancel()
	var err error
	if ctx.Err() == nil {
		err = workqueue.RunForEach(listIndexes(len(c.connections)), func(index int) error { return c.sendMessage(ctx, index, "EndDrill", Empty{}) })
	}
	c.cancel()
	c.watchers.Wait()
	for _, connection := range c.connections {
		if connection != nil {
			_ = connection.Close() // The machine of a broken connection ends by itself.
		}
	}
	c.server.cancel()
	if serverErr := <-c.serverErr; c.server.service.hasEnded.Load() {
		err = errors.Join(err, serverErr)
	}
	return err
}

// GetHostMachineCount returns the number of machines that run hosts.
func (c *Coordinator) GetHostMachineCount() int { return c.layout.hostMachineCount }

// callMachine calls a method of the machine's Service. If ctx ends first, the method continues.
func callMachine[Reply any](ctx context.Context, c *Coordinator, machineIndex int, method string, request any) (Reply, error) {
	var reply, zero Reply
	select {
	case call := <-c.connections[machineIndex].Go(serviceName+"."+method, request, &reply, make(chan *rpc.Call, 1)).Done:
		if call.Error != nil {
			return zero, fmt.Errorf("machine %d: %w", machineIndex, call.Error)
		}
		return reply, nil
	case <-ctx.Done():
		return zero, fmt.Errorf("machine %d: %s: %w", machineIndex, method, ctx.Err())
	}
}

func (c *Coordinator) sendMessage(ctx context.Context, machineIndex int, method string, request any) error {
	_, err := callMachine[Empty](ctx, c, machineIndex, method, request)
	return err
}

func listIndexes(count int) []int {
	indexes := make([]int, count)
	for index := range indexes {
		indexes[index] = index
	}
	return indexes
}

// forEachOwner calls function concurrently for each machine that owns some of names, with those names.
func forEachOwner(names []string, getOwner func(name string) int, function func(machineIndex int, names []string) error) error {
	groups := map[int][]string{}
	for _, name := range names {
		owner := getOwner(name)
		groups[owner] = append(groups[owner], name)
	}
	return workqueue.RunForEach(slices.Sorted(maps.Keys(groups)), func(machineIndex int) error { return function(machineIndex, groups[machineIndex]) })
}

func (c *Coordinator) getNodeMachine(name string) int { return c.layout.nodeMachines[name] }

func (c *Coordinator) getNode(name string) (testbed.Node, error) {
	node, exists := c.server.service.nodes[name]
	if !exists {
		return node, fmt.Errorf("the plan has no node %q", name)
	}
	return node, nil
}

// AddHost implements testbed.Launcher. The machines have added all nodes of the plan already.
func (c *Coordinator) AddHost(host scenario.Host) (testbed.Node, error) { return c.getNode(host.Name) }

// AddGateway implements testbed.Launcher.
func (c *Coordinator) AddGateway(name string) (testbed.Node, error) { return c.getNode(name) }

// GetObjectStore implements testbed.Launcher.
func (c *Coordinator) GetObjectStore() (testbed.Node, bool) {
	return c.server.service.launcher.GetObjectStore()
}

// InitializeCluster implements testbed.Launcher. It leaves a copy of the credentials on machine 0.
func (c *Coordinator) InitializeCluster(ctx context.Context, name string) (client.Credentials, error) {
	secrets, err := callMachine[Secrets](ctx, c, c.getNodeMachine(name), "InitializeCluster", name)
	if err != nil {
		return client.Credentials{}, err
	}
	return secrets.Credentials, errors.Join(
		secrets.Credentials.Save(c.server.service.getDataPath(testbed.CredentialsFileName)),
		workqueue.RunForEach(listIndexes(len(c.connections)), func(index int) error { return c.sendMessage(ctx, index, "SaveJoinToken", secrets.JoinToken) }),
	)
}

// LaunchNode implements testbed.Launcher.
func (c *Coordinator) LaunchNode(ctx context.Context, name string, seeds []string) error {
	return c.sendMessage(ctx, c.getNodeMachine(name), "LaunchNode", LaunchRequest{name, seeds})
}

// Crash implements testbed.Controller.
func (c *Coordinator) Crash(names ...string) error {
	return forEachOwner(names, c.getNodeMachine, func(index int, names []string) error { return c.sendMessage(c.ctx, index, "CrashNodes", names) })
}

// Pause implements testbed.Controller.
func (c *Coordinator) Pause(names ...string) (func() error, error) {
	return c.startFault("PauseNodes", FaultRequest{Names: names})
}

// Partition implements testbed.Controller. Every packet of a node passes its own machine's fabric,
// so the other machines need not know.
func (c *Coordinator) Partition(names []string, oneWay bool) (func() error, error) {
	return c.startFault("PartitionNodes", FaultRequest{Names: names, OneWay: oneWay})
}

// SetLink implements testbed.Controller.
func (c *Coordinator) SetLink(names []string, bytesPerSecond int64) (func() error, error) {
	return c.startFault("SetLinks", FaultRequest{Names: names, BytesPerSecond: bytesPerSecond})
}

// InjectFault implements testbed.Controller.
func (c *Coordinator) InjectFault(names []string, fault testbed.PartialFault) (func() error, error) {
	return c.startFault("InjectFault", FaultRequest{Names: names, Partial: fault})
}

func (c *Coordinator) startFault(method string, request FaultRequest) (func() error, error) {
	var mu sync.Mutex
	faults := map[int]FaultID{}
	err := forEachOwner(request.Names, c.getNodeMachine, func(index int, _ []string) error {
		id, err := callMachine[FaultID](c.ctx, c, index, method, request)
		if err == nil {
			mu.Lock()
			defer mu.Unlock()
			faults[index] = id
		}
		return err
	})
	endFault := func() error {
		return workqueue.RunForEach(slices.Collect(maps.Keys(faults)), func(index int) error { return c.sendMessage(c.ctx, index, "EndFault", faults[index]) })
	}
	if err != nil {
		return nil, errors.Join(err, endFault())
	}
	return endFault, nil
}

// SaveData implements testbed.Controller. The reported freeze spans the whole copy.
func (c *Coordinator) SaveData(name string, onFreeze func(frozen bool)) error {
	onFreeze(true)
	defer onFreeze(false)
	return c.sendMessage(c.ctx, c.getNodeMachine(name), "SaveData", name)
}

// RestoreData implements testbed.Controller.
func (c *Coordinator) RestoreData(name string) error {
	return c.sendMessage(c.ctx, c.getNodeMachine(name), "RestoreData", name)
}

// EraseData implements testbed.Controller.
func (c *Coordinator) EraseData(name string) error {
	return c.sendMessage(c.ctx, c.getNodeMachine(name), "EraseData", name)
}

// GetUsages implements testbed.Controller. The time of a usage is that of its arrival.
func (c *Coordinator) GetUsages(names []string) ([]history.HostUsage, error) {
	var mu sync.Mutex
	var all []history.HostUsage
	err := forEachOwner(names, c.getNodeMachine, func(index int, names []string) error {
		usages, err := callMachine[[]history.HostUsage](c.ctx, c, index, "GetUsages", names)
		mu.Lock()
		defer mu.Unlock()
		for _, usage := range usages {
			usage.Time = history.Now()
			all = append(all, usage)
		}
		return err
	})
	return all, err
}

// IsZoneRTTApplied implements testbed.Controller. The machines' own network provides the delays.
func (c *Coordinator) IsZoneRTTApplied() bool { return false }
