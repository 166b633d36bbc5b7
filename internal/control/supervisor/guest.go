package supervisor

import (
	"context"
	"errors"
	"fmt"
	"time"

	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/cluster/ownership/addressrecord"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/control/lifecycle"
	"evac/internal/disk/diskprotocol"
	"evac/internal/memory/standby"
	"evac/internal/route/directory"
	"evac/internal/route/firewall"
	"evac/internal/vm/driver"
)

// driverTimeout bounds the start of a guest process, its boot and the load of its device state. Each
// takes milliseconds on an idle host.
const driverTimeout = 30 * time.Second

// runStartStep calls the driver. After a failure, placement prefers other hosts for the VM.
func (i *instance) runStartStep(ctx context.Context, callDriver func(context.Context) error) error {
	stepCtx, cancel := context.WithTimeoutCause(ctx, driverTimeout, fmt.Errorf("the driver has not answered for %v", driverTimeout))
	defer cancel()
	err := callDriver(stepCtx)
	if err != nil && ctx.Err() == nil {
		i.Ledger.RecordStartFailure(i.key.VM)
	}
	return err
}

// createGuest starts the guest process, paused, with its input held.
func (i *instance) createGuest(ctx context.Context) (err error) {
	record := i.getRecord()
	guestDriver, ok := i.Drivers[record.Spec.Driver]
	if !ok {
		return fmt.Errorf("host %s has no driver %q", i.Local.Name, record.Spec.Driver)
	}
	request := standby.MemoryRequest{VM: i.key.VM, Name: i.name, SizeBytes: record.Spec.MemoryBytes, CanAdopt: i.incoming != nil && i.incoming.canAdopt}
	if i.guestMemory, err = i.Standby.ProvideMemory(ctx, request); err != nil {
		return err
	}
	if i.region = i.guestMemory.Region; i.OnGuestMemory != nil {
		i.OnGuestMemory(i.region)
	}
	i.port = i.OpenPort(i.key.VM, record.Address, i.key.Epoch)
	config := i.buildDriverConfig(record)
	config.Memory = i.region.GetFile()
	guest, err := guestDriver.Start(ctx, config)
	if i.OnGuestStart != nil && !errors.Is(ctx.Err(), context.Canceled) {
		i.OnGuestStart(record.Spec.Driver, i.key.VM, err)
	}
	if err != nil {
		return err
	}
	i.guest = guest
	if platform := i.getPlatform(); !record.Platform.CanRunOn(platform) {
		return fmt.Errorf("the guest runs under %v, and host %s has %v", record.Platform, i.Local.Name, platform)
	}
	// See attachStreamedMemory for the exception.
	if !i.isStreamed() || i.incoming == nil {
		if err := i.region.Attach(guest.GetMapping()); err != nil {
			return err
		}
	}
	if err := i.keepGuest(); err != nil {
		return fmt.Errorf("pass the guest to the keeper: %w", err)
	}
	i.startFirewall()
	i.superviseGuest()
	return nil
}

// getPlatform follows a successful start of the guest.
func (i *instance) getPlatform() vmrecord.Platform {
	if provider, ok := i.Drivers[i.getRecord().Spec.Driver].(driver.PlatformProvider); ok {
		return provider.GetPlatform().Platform
	}
	return vmrecord.Platform{}
}

// buildDriverConfig omits the memory.
func (i *instance) buildDriverConfig(record vmrecord.Record) driver.Config {
	config := driver.Config{
		Name: i.name, HostName: i.Local.Name, Address: record.Address, Epoch: i.key.Epoch, MemoryBytes: record.Spec.MemoryBytes,
		Disk: i.disk, DiskBytes: record.Spec.DiskBytes,
		SendPackets: i.sendPackets, Options: record.Spec.DriverOptions, IsMigrationTarget: i.continuesGuest(), Boot: record.Spec.Boot,
		NeedsOwnSession: i.GuestWeights != nil, IsResumption: i.savedState != nil,
		VM: record.ID, HardwareRevision: record.SelectHardware().Revision, InstanceID: record.GetCloudInitInstanceID(),
	}
	config.Boot.DNSServers = directory.ListAnnouncedServers(i.VMNetwork, config.Boot.DNSServers)
	return config
}

// superviseGuest starts the checks that end the instance.
func (i *instance) superviseGuest() {
	guest := i.guest
	i.mu.Lock()
	i.pid = guest.GetMapping().PID
	i.powerButton, _ = guest.(driver.PowerButton)
	i.mu.Unlock()
	i.activity.watchCPUTime(guest)
	i.watchSignal(guest.Done(), i.handleGuestExit)
	i.watchSignal(i.port.Stale(), i.markSuperseded)
	if checker, ok := guest.(driver.HealthChecker); ok {
		i.watchers.Go(func() { i.superviseProcess(checker) })
	}
	if checker, ok := guest.(driver.BootChecker); ok {
		i.watchers.Go(func() { i.superviseBoot(checker) })
	} else {
		i.hasBooted.Store(true)
	}
	if !i.continuesGuest() && i.adoption.orphan == nil {
		i.clients.ImportClients(firewall.Clients{})
	}
	i.watchers.Go(i.superviseDrain)
	i.startWeighting()
	i.watchers.Go(i.superviseProbe)
	i.watchers.Go(i.serveWarnings)
}

func (i *instance) handleGuestExit() {
	if i.getState().Guest == lifecycle.GuestStarting {
		i.Ledger.RecordStartFailure(i.key.VM)
	}
	i.requestStop(i.getExitReason(i.guest.Err()))
}

func (i *instance) closeGuest() {
	if i.port != nil {
		i.port.Hold()
	}
	if i.guest != nil {
		if err := i.guest.Close(); err != nil {
			i.logger.Warn("closing the guest failed", "error", err)
		}
	}
	if i.port != nil {
		// After a release, the next owner waits for no route lease.
		i.port.RevokePermits()
		i.port.Close()
	}
	i.disk.close()
	i.watchers.Wait()
	if i.weightGroup != nil {
		_ = i.weightGroup.Close() // The next agent removes what is left.
	}
}

func (i *instance) watchSignal(signal <-chan struct{}, react func()) {
	i.watchers.Go(func() {
		select {
		case <-signal:
			react()
		case <-i.ctx.Done():
		}
	})
}

// attachDisk takes the disk over. The instance's epoch must have been committed. handoff is zero unless the guest has migrated.
func (i *instance) attachDisk(handoff diskrecord.Handoff) Disk {
	device := i.AttachDisk(i.key.VM, i.getRecord().Spec.DiskBytes, i.key.Epoch, handoff)
	i.disk.setDevice(device)
	i.watchSignal(device.Failed(), func() {
		if err := device.Err(); errors.Is(err, diskprotocol.ErrDiskLost) {
			i.requestStop(&stopReason{cause: vmrecord.CauseDiskFailure, message: err.Error()})
		} else if errors.Is(err, diskprotocol.ErrPartialImport) {
			i.requestStop(&stopReason{cause: vmrecord.CauseStartFailure, message: err.Error()})
		} else {
			i.markSuperseded()
		}
	})
	return device
}

func (i *instance) claimAddress(ctx context.Context) error {
	_, err := retryUntilDecided(ctx, func(ctx context.Context) (addressrecord.Record, error) {
		return addressrecord.Type.Propose(ctx, i.Groups, i.key.VM, addressrecord.SetOwner(i.Local.Host, i.key.Epoch))
	})
	return err
}

// bootGuest starts the guest on empty memory, or on that of its saved state, once no earlier instance can write or send.
func (i *instance) bootGuest() error {
	// If this record is of a later epoch, the Boot command is rejected.
	assigned := i.getRecord()
	// fenceTime is no earlier than the start of the last route lease of an earlier epoch.
	fenceTime := time.Now().Add(-assigned.FenceAge)
	device := i.attachDisk(diskrecord.Handoff{})
	if err := i.claimAddress(i.ctx); err != nil {
		return fmt.Errorf("claim the address: %w", err)
	}
	if assigned.FenceAge == 0 {
		fenceTime = time.Now()
	}
	var leaseExpiry time.Time
	if assigned.Unfenced {
		leaseExpiry = fenceTime.Add(i.TakeoverDelay)
	}
	if err := i.runStartStep(i.ctx, i.createGuest); err != nil {
		return err
	}
	bootID, load := ids.New[ids.BootID](), (*standby.Load)(nil)
	command, runGuest := vmrecord.Boot(i.key.Epoch, bootID), func(ctx context.Context) error { return i.guest.Boot(ctx, bootID) }
	command.Platform, command.Hardware, command.AwaitsProbe = i.getPlatform(), assigned.SelectHardware(), assigned.Spec.Probe.Port != 0
	if i.savedState != nil {
		var err error
		if runGuest, load, err = i.loadSavedGuest(*i.savedState); err != nil {
			return err
		}
		command = vmrecord.Resume(i.key.Epoch, *i.savedState)
	}
	if err := device.WaitUntilReady(i.ctx); err != nil {
		if errors.Is(err, diskprotocol.ErrDiskLost) {
			i.stop(&stopReason{cause: vmrecord.CauseDiskFailure, message: err.Error()})
		}
		return fmt.Errorf("attach the disk: %w", err)
	}
	if err := workqueue.Sleep(i.ctx, time.Until(leaseExpiry)); err != nil {
		return err
	}
	if i.savedState != nil {
		if err := i.validateHostStays(); err != nil {
			return err
		}
	}
	command.Time = time.Now()
	record, err := i.proposeUntilDecided(i.ctx, i.key.VM, command)
	if err != nil {
		return err
	}
	i.updateRecord(record)
	if err := i.runStartStep(i.ctx, runGuest); err != nil {
		return err
	}
	i.port.Deliver(i.deliverPackets)
	i.startStandby(load)
	i.dispatchEvent(lifecycle.Event{Kind: lifecycle.Booted})
	i.watchers.Go(func() { i.Standby.PaceAllocation(i.ctx, i.holdGuest) })
	i.logger.Info("guest booted", "boot_id", record.BootID, "resumed", i.savedState != nil)
	return nil
}
