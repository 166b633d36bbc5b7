package drill

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/types/known/durationpb"

	"evac/api/client"
	evacv1 "evac/api/evac/v1"
	"evac/internal/testing/drill/history"
	"evac/internal/testing/drill/load"
	"evac/internal/testing/drill/scenario"
)

// createTimeout exceeds the promised 10 s, so that a late answer is seen as one.
const createTimeout = 20 * time.Second

var errLoadStartStalled = errors.New("the start of the load made no progress")

// getCallLimit bounds the concurrent API calls of one pass over the VMs.
func (r *runner) getCallLimit() int { return max(32, len(r.plan.Hosts)/2) }

// vmState is the client load of one VM. It exists from the VM's create call or first set_load.
type vmState struct {
	// mu orders the calls to the generator, and is held across them.
	mu sync.Mutex
	// changedLoad is nil until a set_load event covers the VM, or its deferredLoad is due.
	changedLoad *load.Load
	// deferredLoad is the load of an idle VM once an event affects it. It is nil for every other VM.
	deferredLoad *load.Load
	isAdded      bool
}

func (r *runner) getVMState(name string) *vmState {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.vms[name] == nil {
		r.vms[name] = &vmState{}
	}
	return r.vms[name]
}

func convertLoad(planned scenario.Load) load.Load {
	return load.Load{
		Connections: planned.ConnectionCount, ConnectionChurn: planned.ConnectionChurn,
		RequestRate: float64(planned.RequestsPerSecond), RequestSkew: planned.RequestSkew,
		PayloadMinBytes: planned.MinPayloadBytes, PayloadMaxBytes: planned.MaxPayloadBytes,
		DiskWriteRate: float64(planned.DiskWritesPerSecond),
	}
}

func (r *runner) createInitialVMs(ctx context.Context) error {
	r.progress.printLine("creating %d VMs", len(r.plan.VMs))
	r.progress.setPhase("creating VMs", time.Time{})
	return r.runUncapped(func() error {
		accepted, err := r.createVMs(ctx, r.plan.VMs)
		if err != nil && len(accepted) == 0 {
			return err
		}
		// The timeout allows for machines that write only 20 MB/s.
		timeout := time.Minute
		for _, vm := range r.plan.VMs {
			timeout += time.Duration(float64(3*vm.DiskUsedBytes+vm.MemoryBytes/16) / 20e6 / float64(r.hostMachineCount) * float64(time.Second))
		}
		r.progress.printLine("filling memory, seeding disks and opening connections")
		r.progress.setPhase("seeding", time.Time{})
		return r.seedObjectStore(ctx, timeout, func() error { return r.startLoads(ctx, accepted, timeout) })
	})
}

// createVMs creates VMs concurrently. It returns those that were accepted, and the first failure
// other than a refusal. The history has every outcome.
func (r *runner) createVMs(ctx context.Context, vms []scenario.VM) ([]load.VM, error) {
	var mu sync.Mutex
	var accepted []load.VM
	refusedCount := 0
	var group errgroup.Group
	group.SetLimit(r.getCallLimit())
	for _, vm := range vms {
		group.Go(func() error {
			initialLoad := r.planInitialLoad(vm)
			address, host, err := r.createVM(ctx, vm)
			mu.Lock()
			defer mu.Unlock()
			switch {
			case err == nil:
				accepted = append(accepted, load.VM{
					Name: vm.Name, Address: address, FirstHost: host,
					DiskBytes: vm.DiskBytes, DiskUsedBytes: vm.DiskUsedBytes, Load: initialLoad,
				})
			case connect.CodeOf(err) == connect.CodeResourceExhausted:
				refusedCount++
			default:
				return fmt.Errorf("create VM %s: %w", vm.Name, err)
			}
			return nil
		})
	}
	err := group.Wait()
	if failedCount := len(vms) - len(accepted) - refusedCount; failedCount > 0 && ctx.Err() == nil {
		r.progress.printLine("ERROR: %d creates failed, first: %v", failedCount, err)
	}
	r.progress.printLine("%d VMs created, %d refused", len(accepted), refusedCount)
	return accepted, err
}

func (r *runner) createVM(ctx context.Context, vm scenario.VM) (address netip.AddrPort, host string, err error) {
	record := history.Create{
		Start: history.Now(), VM: vm.Name, Group: vm.Group, MemoryBytes: vm.MemoryBytes, DiskBytes: vm.DiskBytes, Outcome: history.CreateAccepted,
	}
	var published []string
	if r.plan.PublicClients {
		published = []string{fmt.Sprint("tcp/", load.ServicePort)}
	}
	response, err := callCluster(ctx, r, createTimeout, (*client.Client).CreateVM, &evacv1.CreateVMRequest{Spec: &evacv1.VMSpec{
		Name: vm.Name, MemoryBytes: vm.MemoryBytes, DiskBytes: vm.DiskBytes, Priority: vm.Priority, FailoverTimeout: durationpb.New(vm.FailoverTimeout),
		Labels: map[string]string{"group": vm.Group}, DriverOptions: vm.GetDriverOptions(), Publish: published,
	}})
	record.End = history.Now()
	if err == nil {
		address, err = getServiceAddress(response.Vm)
	}
	if err != nil {
		record.Outcome, record.Message = history.CreateFailed, err.Error()
		if connect.CodeOf(err) == connect.CodeResourceExhausted {
			record.Outcome = history.CreateRefused
		}
	}
	r.history.Append(record)
	return address, response.GetVm().GetHost(), err
}

// getServiceAddress returns the endpoint of vm if it has published its service.
func getServiceAddress(vm *evacv1.VM) (netip.AddrPort, error) {
	if len(vm.Spec.Publish) == 0 {
		return netip.ParseAddrPort(fmt.Sprintf("%s:%d", vm.Address, load.ServicePort))
	} else if len(vm.Endpoints) == 0 {
		return netip.AddrPort{}, errors.New("the VM has no endpoint for its published port")
	}
	return netip.ParseAddrPort(fmt.Sprintf("%s:%d", vm.Endpoints[0].Address, vm.Endpoints[0].Port))
}

// startLoads puts vms under load and returns when all are. It waits for a slow machine, and returns
// errLoadStartStalled only if no VM has become ready for stallTimeout.
func (r *runner) startLoads(ctx context.Context, vms []load.VM, stallTimeout time.Duration) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	stallTimer := time.AfterFunc(stallTimeout, func() { cancel(errLoadStartStalled) })
	defer stallTimer.Stop()
	var readyCount atomic.Int64
	var group errgroup.Group
	for _, vm := range vms {
		group.Go(func() error {
			err := r.generator.AddVM(ctx, vm)
			state := r.getVMState(vm.Name)
			state.mu.Lock()
			defer state.mu.Unlock()
			state.isAdded = true
			if err == nil && state.changedLoad != nil {
				err = r.generator.SetLoad(ctx, vm.Name, *state.changedLoad)
			}
			if err != nil {
				return fmt.Errorf("start the load on VM %s at %s: %w", vm.Name, vm.Address, err)
			}
			readyCount.Add(1)
			stallTimer.Reset(stallTimeout)
			return nil
		})
	}
	err := group.Wait()
	if errors.Is(err, context.Canceled) && errors.Is(context.Cause(ctx), errLoadStartStalled) {
		return fmt.Errorf("%w for %s with %d of %d VMs ready: %w", errLoadStartStalled, stallTimeout.Round(time.Second), readyCount.Load(), len(vms), err)
	}
	return err
}

// changeLoads applies a set_load event. A VM that is still being created gets its new load afterwards.
func (r *runner) changeLoads(ctx context.Context, vms []scenario.VM) error {
	if len(vms) == 0 {
		return errors.New("the group has no VMs")
	}
	var errs []error
	for _, vm := range vms {
		changedLoad := convertLoad(vm.Load)
		changedLoad.Workload = vm.Load.GetWorkloadOptions()
		state := r.getVMState(vm.Name)
		state.mu.Lock()
		state.changedLoad, state.deferredLoad = &changedLoad, nil
		if state.isAdded {
			errs = append(errs, r.generator.SetLoad(ctx, vm.Name, changedLoad))
		}
		state.mu.Unlock()
	}
	return errors.Join(errs...)
}
