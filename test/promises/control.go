package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"sync"
	"time"

	"evac/api/client"
	evacv1 "evac/api/evac/v1"
)

// agentClients has one client per server, which prefers that server.
type agentClients []*client.Client

func connectAgents() (agentClients, error) {
	credentials, err := client.LoadCredentials(os.Getenv("EVAC_CREDENTIALS"))
	if err != nil {
		return nil, err
	}
	servers := strings.Split(os.Getenv("EVAC_SERVER"), ",")
	var agents agentClients
	for index := range servers {
		rotated := append(append([]string{}, servers[index:]...), servers[:index]...)
		agent, err := client.New(client.Config{Servers: rotated, Credentials: credentials})
		if err != nil {
			agents.closeClients()
			return nil, err
		}
		agents = append(agents, agent)
	}
	return agents, nil
}

func (a agentClients) pickClient() *client.Client { return a[rand.IntN(len(a))] }

func (a agentClients) closeClients() {
	for _, agent := range a {
		agent.Close()
	}
}

// waitForGuest connects to a VM that may still be booting.
func waitForGuest(ctx context.Context, vm *evacv1.VM) (*guestConnection, error) {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	for {
		connection, err := dialGuest(ctx, vm.GetSpec().GetName(), vm.GetAddress())
		if err == nil || !sleepFor(ctx, 100*time.Millisecond) {
			return connection, err
		}
	}
}

// prepareLoad creates a VM unless it exists. Recorder 0 also fills its disk.
func prepareLoad(ctx context.Context, agent *client.Client, history *historyWriter, config loadConfig, index int) (*vmLoad, error) {
	name := fmt.Sprint("load-", index)
	response, err := agent.CreateVM(ctx, &evacv1.CreateVMRequest{Spec: &evacv1.VMSpec{
		Name: name, MemoryBytes: config.memoryMiB << 20, DiskBytes: getRangeStart(config.rangeCount) * blockBytes,
		DriverOptions: map[string]string{"dirty_rate": config.dirtyRate, "write_size": config.writeSize, "seed": fmt.Sprint(index + 1)},
	}})
	if err != nil {
		return nil, fmt.Errorf("create %s: %w", name, err)
	}
	connection, err := waitForGuest(ctx, response.GetVm())
	if err != nil {
		return nil, err
	}
	load := &vmLoad{name: name, address: response.GetVm().GetAddress(), history: history}
	if config.clientIndex == 0 {
		_, err = connection.callCommand("DISK.FILL", fmt.Sprint(staticFirstBlock), fmt.Sprint(staticBlockCount), fmt.Sprint(index+1))
		if config.rangeCount > 0 {
			load.ranges = &rangeWriter{load: load, rangeCount: config.rangeCount}
			err = errors.Join(err, load.ranges.visitRanges(connection, load.ranges.writeRange))
		}
	}
	err = errors.Join(err, load.exchangeCommand(connection, kindHash, "DISK.HASH", fmt.Sprint(staticFirstBlock), fmt.Sprint(staticBlockCount)))
	if err = errors.Join(err, connection.socket.Close()); err != nil {
		return nil, fmt.Errorf("fill the disk of %s: %w", name, err)
	}
	return load, nil
}

// setFailpoint sends request to every agent.
func (a agentClients) setFailpoint(ctx context.Context, request *evacv1.SetFailpointRequest) error {
	failures := make([]error, len(a))
	for index, agent := range a {
		_, failures[index] = agent.SetFailpoint(ctx, request)
	}
	return errors.Join(failures...)
}

// recordLoad records until ctx ends. Recorder 0 must have printed "ready" before another one starts.
func recordLoad(ctx context.Context, agents agentClients, history *historyWriter, config loadConfig) error {
	loads, failures := make([]*vmLoad, config.vmCount), make([]error, config.vmCount)
	var group sync.WaitGroup
	for index := range loads {
		group.Go(func() { loads[index], failures[index] = prepareLoad(ctx, agents.pickClient(), history, config, index) })
	}
	group.Wait()
	if err := errors.Join(failures...); err != nil {
		return err
	}
	for _, load := range loads {
		history.appendRecord(record{Kind: kindVM, VM: load.name, Received: load.address})
		group.Go(func() { load.runClients(ctx, config) })
	}
	fmt.Println("ready")
	for config.clientIndex == 0 && sleepFor(ctx, 500*time.Millisecond) {
		recordUsage(ctx, agents.pickClient(), history)
	}
	group.Wait()
	if config.clientIndex != 0 {
		return nil
	}
	return recordEvents(context.WithoutCancel(ctx), agents.pickClient(), history)
}

// recordUsage records the ledger and the guest processes of each host that answers.
func recordUsage(ctx context.Context, agent *client.Client, history *historyWriter) {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	hosts, _ := agent.ListHosts(ctx, &evacv1.ListHostsRequest{})
	for _, listed := range hosts.GetHosts() {
		if listed.GetRole() != "agent" || listed.GetState() == evacv1.HostState_HOST_STATE_UNREACHABLE || listed.GetDownTime() != nil {
			continue
		}
		response, err := agent.GetHost(ctx, &evacv1.GetHostRequest{Name: listed.GetName()})
		if err != nil {
			continue
		}
		host, guestBytes := response.GetHost(), int64(0)
		for _, instance := range response.GetDetail().GetInstances() {
			guestBytes += instance.GetMemoryBytes()
		}
		history.appendRecord(record{Kind: kindUsage, Host: host.GetName(), Name: "memory", Number: max(guestBytes, host.GetMemoryUsedBytes()), Limit: host.GetMemoryBytes()})
		history.appendRecord(record{Kind: kindUsage, Host: host.GetName(), Name: "disk", Number: host.GetDiskUsedBytes(), Limit: host.GetDiskBytes()})
	}
}

func recordEvents(ctx context.Context, agent *client.Client, history *historyWriter) error {
	ctx, cancel := context.WithTimeout(ctx, 30*time.Second)
	defer cancel()
	response, err := agent.ListEvents(ctx, &evacv1.ListEventsRequest{})
	for _, event := range response.GetEvents() {
		history.appendRecord(record{
			Kind: kindEvent, Start: event.GetTime().AsTime().UnixMicro(), VM: event.GetVm(), Name: event.GetType(), Host: event.GetHost(),
			BootID: event.GetBootId(), Epoch: int64(event.GetEpoch()), Received: event.GetCause(), Sent: event.GetMessage(),
		})
	}
	return err
}
