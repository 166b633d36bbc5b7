package main

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"connectrpc.com/connect"

	evacv1 "evac/api/evac/v1"
)

// recordFill requests more than the fleet's memory, and then more than its disk, concurrently through
// all agents. It adds up the accepted VMs itself instead of trusting the hosts' ledgers, so no VM
// may move meanwhile.
func recordFill(ctx context.Context, agents agentClients, history *historyWriter) error {
	response, err := agents.pickClient().ListHosts(ctx, &evacv1.ListHostsRequest{})
	if err != nil {
		return err
	}
	hosts := map[string]*evacv1.Host{}
	var memoryBytes, diskBytes int64
	for _, host := range response.GetHosts() {
		if host.GetRole() == "agent" && host.GetState() != evacv1.HostState_HOST_STATE_UNREACHABLE && host.GetDownTime() == nil {
			hosts[host.GetName()] = host
			memoryBytes, diskBytes = max(memoryBytes, host.GetMemoryBytes()), max(diskBytes, host.GetDiskBytes())
		}
	}
	if err := fillResource(ctx, agents, history, hosts, "memory", memoryBytes/4, 1<<20); err != nil {
		return err
	}
	return fillResource(ctx, agents, history, hosts, "disk", 4<<20, diskBytes/4)
}

func fillResource(ctx context.Context, agents agentClients, history *historyWriter, hosts map[string]*evacv1.Host, resource string, memoryBytes, diskBytes int64) error {
	names := make([]string, 5*len(hosts))
	vms, failures := make([]*evacv1.VM, len(names)), make([]error, len(names))
	var group sync.WaitGroup
	for index := range names {
		// The name omits the resource, which the error message must supply.
		names[index] = fmt.Sprintf("fill-%d-%d", time.Now().UnixMilli(), index)
		group.Go(func() {
			spec := &evacv1.VMSpec{Name: names[index], MemoryBytes: memoryBytes, DiskBytes: diskBytes}
			response, err := agents.pickClient().CreateVM(ctx, &evacv1.CreateVMRequest{Spec: spec})
			if vms[index] = response.GetVm(); err != nil {
				history.appendRecord(record{Kind: kindRefusal, VM: names[index], Name: resource, Received: formatCode(err), Error: err.Error()})
			}
			if connect.CodeOf(err) == connect.CodeResourceExhausted {
				_, err = agents.pickClient().GetVM(ctx, &evacv1.GetVMRequest{Name: names[index]})
				history.recordCall("GetVM after a refused create", "not_found", formatCode(err))
			}
		})
	}
	group.Wait()
	acceptedCount := 0
	for _, vm := range vms {
		if vm == nil {
			continue
		}
		acceptedCount++
		connection, err := waitForGuest(ctx, vm)
		history.recordCall("an accepted VM answers", "", formatError(err))
		if err == nil {
			_ = connection.socket.Close()
		}
	}
	history.recordCall("some creates past the "+resource+" capacity are accepted and some refused", "true", fmt.Sprint(acceptedCount > 0 && acceptedCount < len(vms)))
	fmt.Printf("%s: %d of %d creates accepted\n", resource, acceptedCount, len(vms))
	sleepFor(ctx, 2*time.Second) // ListVMs lags.
	err := recordPlacement(ctx, agents, history, hosts)
	for index, name := range names {
		group.Go(func() {
			if _, err := agents.pickClient().DeleteVM(ctx, &evacv1.DeleteVMRequest{Name: name}); connect.CodeOf(err) != connect.CodeNotFound {
				failures[index] = err
			}
		})
	}
	group.Wait()
	return errors.Join(append(failures, err)...)
}

func recordPlacement(ctx context.Context, agents agentClients, history *historyWriter, hosts map[string]*evacv1.Host) error {
	listed, err := agents.pickClient().ListVMs(ctx, &evacv1.ListVMsRequest{})
	if err != nil {
		return err
	}
	memoryBytes, diskBytes := map[string]int64{}, map[string]int64{}
	for _, summary := range listed.GetVms() {
		response, err := agents.pickClient().GetVM(ctx, &evacv1.GetVMRequest{Name: summary.GetSpec().GetName()})
		if err != nil {
			return err
		}
		vm := response.GetVm()
		memoryBytes[vm.GetHost()] += vm.GetSpec().GetMemoryBytes()
		for _, replica := range vm.GetDiskReplicas() {
			diskBytes[replica.GetHost()] += vm.GetSpec().GetDiskBytes()
		}
	}
	for name, host := range hosts {
		history.appendRecord(record{Kind: kindUsage, Host: name, Name: "memory", Number: memoryBytes[name], Limit: host.GetMemoryBytes()})
		history.appendRecord(record{Kind: kindUsage, Host: name, Name: "disk", Number: diskBytes[name], Limit: host.GetDiskBytes()})
	}
	return nil
}
