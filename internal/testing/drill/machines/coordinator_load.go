package machines

import (
	"context"
	"errors"
	"io"
	"os"
	"slices"
	"sync"

	"evac/internal/base/workqueue"
	"evac/internal/testing/drill/history"
	"evac/internal/testing/drill/load"
	"evac/internal/testing/drill/scenario"
)

// clockSampleCount is the number of round trips of which the shortest is a clock sample.
const clockSampleCount = 32

// distributedLoad is the load.Driver that spreads the VMs over the machines with clients.
type distributedLoad struct {
	*Coordinator
	history *history.Writer
	// machineIndexes lists the machines with a generator, and clientMachineIndexes those that drive VMs.
	machineIndexes, clientMachineIndexes []int
	// clocks is indexed by machine.
	clocks []history.Clock
	// clientMachines maps the name of each added VM to the index of its clients' machine.
	clientMachines sync.Map
}

// StartLoad starts the clients. Their records reach writer in Finish.
func (c *Coordinator) StartLoad(ctx context.Context, writer *history.Writer) (load.Driver, error) {
	d := &distributedLoad{Coordinator: c, history: writer, clocks: make([]history.Clock, len(c.connections))}
	d.machineIndexes, d.clientMachineIndexes = c.layout.listLoadMachines(), c.layout.listClientMachines()
	return d, workqueue.RunForEach(d.machineIndexes, func(index int) (err error) {
		d.clocks[index].MachineIndex = index
		if d.clocks[index].First, err = d.sampleClock(ctx, index); err != nil {
			return err
		}
		return d.sendMessage(ctx, index, "StartLoad", Empty{})
	})
}

func (d *distributedLoad) sampleClock(ctx context.Context, machineIndex int) (best history.ClockSample, err error) {
	for attempt := range clockSampleCount {
		sendTime := history.Now()
		remote, err := callMachine[history.Time](ctx, d.Coordinator, machineIndex, "ReadClock", Empty{})
		if err != nil {
			return best, err
		}
		if now := history.Now(); attempt == 0 || now.Sub(sendTime) < best.RoundTrip {
			best = history.ClockSample{Remote: remote, Local: now, RoundTrip: now.Sub(sendTime)}
		}
	}
	return best, nil
}

// getClientMachine returns the first for a VM that was not added, whose name that machine will not know.
func (d *distributedLoad) getClientMachine(vm string) int {
	if machineIndex, isAdded := d.clientMachines.Load(vm); isAdded {
		return machineIndex.(int)
	}
	return d.clientMachineIndexes[0]
}

func (d *distributedLoad) AddVM(ctx context.Context, vm load.VM) error {
	hostIndex := slices.IndexFunc(d.layout.hosts, func(host scenario.Host) bool { return host.Name == vm.FirstHost })
	candidates := d.clientMachineIndexes
	if gateway := d.pools.findGateway(vm.Address.Addr()); gateway != "" {
		candidates = d.layout.listNearestClientMachines(d.getNodeMachine(gateway))
	}
	d.clientMachines.Store(vm.Name, candidates[max(hostIndex, 0)%len(candidates)])
	return d.sendMessage(ctx, d.getClientMachine(vm.Name), "AddVM", vm)
}

func (d *distributedLoad) SetLoad(ctx context.Context, name string, changed load.Load) error {
	return d.sendMessage(ctx, d.getClientMachine(name), "SetLoad", SetLoadRequest{name, changed})
}

func (d *distributedLoad) StartProbes(ctx context.Context, names ...string) error {
	return forEachOwner(names, d.getClientMachine, func(index int, names []string) error { return d.sendMessage(ctx, index, "StartProbes", names) })
}

func (d *distributedLoad) WaitForProbeReply(ctx context.Context, name string) error {
	return d.sendMessage(ctx, d.getClientMachine(name), "WaitForProbeReply", name)
}

func (d *distributedLoad) StopProbes(names ...string) {
	// The only failure is the loss of a machine, which aborts the drill.
	_ = forEachOwner(names, d.getClientMachine, func(index int, names []string) error { return d.sendMessage(d.ctx, index, "StopProbes", names) })
}

// Finish ends the clients first, so that the captures see the packets of their final checks.
func (d *distributedLoad) Finish(ctx context.Context) error {
	d.pools.writeRecords(d.history)
	finishMachine := func(index int) error {
		return errors.Join(d.sendMessage(ctx, index, "FinishLoad", Empty{}), d.mergeHistory(ctx, index))
	}
	err := workqueue.RunForEach(d.clientMachineIndexes, finishMachine)
	return errors.Join(err, workqueue.RunForEach(d.machineIndexes[:len(d.machineIndexes)-len(d.clientMachineIndexes)], finishMachine))
}

// Close does nothing: each machine ends its clients with its nodes.
func (d *distributedLoad) Close() {}

// mergeHistory appends a machine's records to the history. It first copies them to a file, so that
// the transfers run in parallel and a failed one leaves the history readable.
func (d *distributedLoad) mergeHistory(ctx context.Context, machineIndex int) (err error) {
	clock := d.clocks[machineIndex]
	if clock.Last, err = d.sampleClock(ctx, machineIndex); err != nil {
		return err
	}
	recordCount, err := callMachine[int64](ctx, d.Coordinator, machineIndex, "ConvertHistory", clock)
	if err != nil {
		return err
	}
	segment, err := os.CreateTemp(d.server.service.config.Testbed.DataDirectory, "received-segment-")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, segment.Close(), os.Remove(segment.Name())) }()
	for offset := int64(0); ; {
		chunk, err := callMachine[[]byte](ctx, d.Coordinator, machineIndex, "ReadSegment", offset)
		if err != nil {
			return err
		}
		if len(chunk) == 0 {
			d.history.Append(clock)
			d.history.AppendSegment(io.NewSectionReader(segment, 0, offset), recordCount)
			return nil
		}
		if _, err := segment.Write(chunk); err != nil {
			return err
		}
		offset += int64(len(chunk))
	}
}
