package supervisor

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"evac/internal/base/failpoint"
	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/cluster/ownership/addressrecord"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/disk/blockstore"
	"evac/internal/memory"
	"evac/internal/memory/migration"
	"evac/internal/memory/standby"
	"evac/internal/vm/driver"
)

type instanceState uint8

const (
	// stateStarting lasts until the guest has booted or has been resumed on a target.
	stateStarting instanceState = iota
	stateRunning
	// stateParked lasts from the pause of a source until the migration commits or aborts.
	stateParked
	// stateDeparted is a source after the commit. It only serves pages and forwards packets.
	stateDeparted
)

// stopReason ends an instance that may still own its epoch. Other causes of an instance's context
// mean that it does not, or that the agent is shutting down.
type stopReason struct {
	cause   vmrecord.Cause
	message string
}

func (r *stopReason) Error() string { return r.message }

var (
	errSuperseded = errors.New("a later epoch has been committed")
	errDeparted   = errors.New("the VM has migrated")
	errNotOwner   = errors.New("the instance never became the owner")
)

// instance is driven by its run goroutine. Other goroutines only read it, send it a migration
// request or cancel its context.
type instance struct {
	*Supervisor
	key    migration.Key
	name   string
	logger *slog.Logger
	// ctx ends with the cause of the instance's end.
	ctx  context.Context
	stop context.CancelCauseFunc
	// watchers holds the goroutines that end with ctx.
	watchers sync.WaitGroup
	requests chan *outgoingMigration
	// committed is closed when the migration that created the instance has committed. It is nil
	// for an instance that boots.
	committed chan struct{}

	// The run goroutine sets these before the guest runs.
	region *memory.Region
	port   Port
	disk   *lazyDisk
	guest  driver.Instance

	mu     sync.Mutex
	record vmrecord.Record
	// confirmTime is when the VM group last showed that the instance's epoch is current.
	confirmTime time.Time
	state       instanceState
	// superseded is set when a later epoch is known. A parked source acts on it only after it
	// has resolved its migration, because the later epoch may be its target's.
	superseded bool
	pid        int
	incoming   *incomingMigration
	outgoing   *outgoingMigration
	// standbyCopy is set by the run goroutine when the guest runs.
	standbyCopy *standby.Copy
}

func newInstance(s *Supervisor, key migration.Key, record vmrecord.Record, incoming *incomingMigration) *instance {
	i := &instance{
		Supervisor: s, key: key, name: record.Spec.Name, record: record, incoming: incoming,
		logger:   s.Logger.With("vm", record.Spec.Name, "epoch", key.Epoch),
		requests: make(chan *outgoingMigration, 1), disk: newLazyDisk(), confirmTime: time.Now(),
	}
	if incoming != nil {
		i.committed = make(chan struct{})
	}
	i.ctx, i.stop = context.WithCancelCause(s.ctx)
	return i
}

func (i *instance) run(releaseMemory func()) {
	i.stop(i.startAndServe())
	cause := context.Cause(i.ctx)
	i.logger.Info("instance ending", "reason", cause)

	i.mu.Lock()
	i.pid = 0
	departed := i.state == stateDeparted
	i.mu.Unlock()
	// A departed guest is parked for good, so the host is no longer needed. Killing a large
	// guest takes up to a second, and freeing its memory several more.
	if departed {
		i.removeInstance(i.key)
	}
	i.closeGuest()
	if i.standbyCopy != nil {
		i.standbyCopy.Close(departed)
	}
	var freeing sync.WaitGroup
	freeing.Go(func() {
		if i.region != nil {
			_ = i.region.Close()
			<-i.region.Released()
		}
		releaseMemory()
	})
	if reason, ok := errors.AsType[*stopReason](cause); ok && !departed {
		i.releaseEpoch(i.key.VM, i.key.Epoch, reason)
	}
	i.removeInstance(i.key)
	freeing.Wait()
}

// releaseEpoch gives up an epoch whose guest has ended. A rejection means that it is over already.
func (s *Supervisor) releaseEpoch(vm ids.VMID, epoch ids.Epoch, reason *stopReason) {
	_, _ = s.proposeUntilDecided(s.ctx, vm, vmrecord.Release(epoch, reason.cause, reason.message))
}

func (i *instance) startAndServe() error {
	var err error
	if incoming := i.incoming; incoming != nil {
		err = i.receiveGuest(incoming)
	} else if err = i.bootGuest(); err != nil && !errors.Is(err, vmrecord.ErrConflict) {
		err = &stopReason{cause: vmrecord.CauseStartFailure, message: err.Error()}
	}
	for err == nil {
		i.OnChange()
		select {
		case outgoing := <-i.requests:
			err = i.sendGuest(outgoing)
		case <-i.ctx.Done():
			err = context.Cause(i.ctx)
		}
	}
	return err
}

// createGuest starts the guest process, paused, with its input held.
func (i *instance) createGuest() (err error) {
	record := i.getRecord()
	guestDriver, ok := i.Drivers[record.Spec.Driver]
	if !ok {
		return fmt.Errorf("host %s has no driver %q", i.Local.Name, record.Spec.Driver)
	}
	if i.region, err = i.NewRegion(i.name, record.Spec.MemoryBytes); err != nil {
		return err
	}
	i.port = i.OpenPort(i.key.VM, record.Address, i.key.Epoch)
	guest, err := guestDriver.Start(i.ctx, driver.Config{
		Name: i.name, HostName: i.Local.Name, Address: record.Address, Epoch: i.key.Epoch,
		Memory: i.region.GetFile(), MemoryBytes: record.Spec.MemoryBytes,
		Disk: i.disk, DiskBytes: record.Spec.DiskBytes,
		SendPackets: i.port.SendPackets, Options: record.Spec.DriverOptions, IsMigrationTarget: i.committed != nil,
	})
	if err != nil {
		return err
	}
	i.guest = guest
	mapping := guest.GetMapping()
	// See attachStreamedMemory for the exception.
	if !i.isStreamed() || i.committed == nil {
		if err := i.region.Attach(mapping); err != nil {
			return err
		}
	}
	i.mu.Lock()
	i.pid = mapping.PID
	i.mu.Unlock()
	i.watchSignal(guest.Done(), func() {
		// A departed source still has pages to serve, which do not depend on its guest.
		if i.getState() != stateDeparted {
			i.stop(&stopReason{cause: vmrecord.CauseGuestExit, message: fmt.Sprint(guest.Err())})
		}
	})
	i.watchSignal(i.port.Stale(), i.markSuperseded)
	return nil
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
		i.port.Close()
	}
	i.disk.close()
	i.watchers.Wait()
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

// attachDisk takes the disk over. The instance's epoch must have been committed.
func (i *instance) attachDisk() *blockstore.Device {
	device := i.Disks.Attach(i.key.VM, i.getRecord().Spec.DiskBytes, i.key.Epoch)
	i.disk.setDevice(device)
	i.watchSignal(device.Failed(), func() {
		if err := device.Err(); errors.Is(err, blockstore.ErrDiskLost) && i.getState() != stateDeparted {
			i.stop(&stopReason{cause: vmrecord.CauseDiskFailure, message: err.Error()})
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

// bootGuest starts the guest on empty memory, once no earlier instance can write or send.
func (i *instance) bootGuest() error {
	// If this record is of a later epoch, the Boot command is rejected.
	assigned := i.getRecord()
	// fenceTime is no earlier than the start of the last route lease of an earlier epoch.
	fenceTime := time.Now().Add(-assigned.FenceAge)
	device := i.attachDisk()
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
	if err := i.createGuest(); err != nil {
		return err
	}
	if err := device.WaitUntilReady(i.ctx); err != nil {
		if errors.Is(err, blockstore.ErrDiskLost) {
			i.stop(&stopReason{cause: vmrecord.CauseDiskFailure, message: err.Error()})
		}
		return fmt.Errorf("attach the disk: %w", err)
	}
	if err := workqueue.Sleep(i.ctx, time.Until(leaseExpiry)); err != nil {
		return err
	}
	bootID := ids.New[ids.BootID]()
	record, err := i.proposeUntilDecided(i.ctx, i.key.VM, vmrecord.Boot(i.key.Epoch, bootID))
	if err != nil {
		return err
	}
	i.updateRecord(record)
	if err := i.guest.Boot(i.ctx, bootID); err != nil {
		return err
	}
	i.startDelivery()
	i.startStandby(nil)
	i.logger.Info("guest booted", "boot_id", bootID)
	return nil
}

// startDelivery follows Boot or Resume.
func (i *instance) startDelivery() {
	i.port.Deliver(i.guest.DeliverPackets)
	i.mu.Lock()
	i.state = stateRunning
	superseded := i.superseded
	i.mu.Unlock()
	if superseded {
		i.stop(errSuperseded)
	}
}

// markSuperseded ends an instance that has learned of a later epoch.
func (i *instance) markSuperseded() {
	i.mu.Lock()
	defer i.mu.Unlock()
	if i.superseded || i.ctx.Err() != nil {
		return
	}
	i.superseded = true
	if i.state == stateParked || i.state == stateDeparted {
		return
	}
	// The supervisor's counter is positive here, because run has not returned before ctx ends.
	i.group.Go(func() {
		i.Failpoints.Hold(i.ctx, failpoint.StaleInstance, i.name, "", func(bool) {})
		i.stop(errSuperseded)
	})
}

// updateRecord takes a committed, but possibly old, record into account.
func (i *instance) updateRecord(record vmrecord.Record) {
	i.mu.Lock()
	if record.Revision > i.record.Revision || record.LastEpoch > i.record.LastEpoch {
		if !record.Spec.Equal(i.record.Spec) {
			i.Ledger.UpdateAllocations(GetDemand(record, false))
			i.OnChange()
		}
		i.record = record
	}
	i.confirmTime = time.Now()
	i.mu.Unlock()
	switch {
	case record.Epoch > i.key.Epoch, record.Epoch == i.key.Epoch && record.Owner != i.Local:
		i.markSuperseded()
	case record.Epoch < i.key.Epoch:
		if record.LastEpoch >= i.key.Epoch && !record.IsMigratingTo(i.key.Epoch) {
			i.stop(errNotOwner)
		}
	case record.Intent != vmrecord.IntentRunning:
		i.stop(&stopReason{message: "a stop was requested"})
	}
}

func (i *instance) getRecord() vmrecord.Record {
	i.mu.Lock()
	defer i.mu.Unlock()
	return i.record
}

func (i *instance) getState() instanceState {
	i.mu.Lock()
	defer i.mu.Unlock()
	return i.state
}

func (i *instance) isMovableLocked() bool {
	return i.state == stateRunning && (i.incoming == nil || i.incoming.phase == PhasePostcopy && !i.isStreamed()) && i.outgoing == nil && !i.superseded && i.ctx.Err() == nil
}
