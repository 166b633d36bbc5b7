package supervisor

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"evac/internal/base/workqueue"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/control/lifecycle"
	"evac/internal/memory"
	"evac/internal/memory/migration"
	"evac/internal/memory/standby"
	"evac/internal/route/firewall"
	"evac/internal/route/firewall/nat"
	"evac/internal/vm/driver"
	"evac/internal/vm/driver/cpuweight"
	"evac/internal/vm/guestcheck"
)

// stopReason ends an instance that may still own its epoch. Other causes of an instance's context
// mean that it does not, or that the agent is shutting down.
type stopReason struct {
	cause   vmrecord.Cause
	message string
	// failedHost is set if cause happened to another host.
	failedHost string
	shutdown   vmrecord.Shutdown
}

func (r *stopReason) Error() string { return r.message }

// instance holds the resources of one guest. Its lifecycle.State decides what is done with them.
type instance struct {
	*Supervisor
	key    migration.Key
	name   string
	logger *slog.Logger
	// ctx ends with the cause of the instance's end.
	ctx  context.Context
	stop context.CancelCauseFunc
	// operations and watchers hold goroutines that end with ctx. The guest outlives the operations.
	operations, watchers sync.WaitGroup
	// intentChanged wakes superviseShutdown.
	intentChanged workqueue.Signal
	// drainChanged wakes superviseDrain.
	drainChanged workqueue.Signal
	clients      firewall.ClientTable
	// weightChanged wakes followWeightClass.
	weightChanged workqueue.Signal
	// incoming is the migration that created the instance, or nil for an instance that boots.
	incoming *incomingMigration
	// savedState is nil unless the instance resumes a suspended guest.
	savedState     *vmrecord.SavedState
	prober         *guestcheck.Prober
	firewall       firewall.Firewall
	translator     nat.Translator
	ingressChanged workqueue.Signal
	requests       guestcheck.RequestTracker
	activity       activity
	packetBytes    atomic.Int64
	// zeroByteCount estimates the populated memory that is zero, for a streamed guest that has arrived.
	zeroByteCount atomic.Int64
	// bootFailure says why the guest counts as not booted, or is nil.
	bootFailure atomic.Pointer[string]
	// hasBooted is set once the driver has confirmed the boot, or cannot.
	hasBooted atomic.Bool
	// passedProbe is the probe whose latest attempt has passed, or nil.
	passedProbe atomic.Pointer[vmrecord.Probe]
	// hasProbeFailed is set if the latest attempt of the current probe has failed.
	hasProbeFailed atomic.Bool
	// isReportingProbe is set while reportPassedProbe has a proposal in flight.
	isReportingProbe atomic.Bool
	// startedProbeHash is the hashProbe of the probe that has passed since the boot and its last change, or zero.
	startedProbeHash atomic.Uint64
	throttles        throttles

	// createGuest sets these before the guest runs.
	guestMemory *standby.GuestMemory
	region      *memory.Region
	port        Port
	disk        *lazyDisk
	guest       driver.Instance
	// weightGroup is nil if the guest has no scheduling group.
	weightGroup cpuweight.Group
	// kept is nil without a Keeper. unshareMissingSet is set by shareMissingSet.
	kept              KeptGuest
	unshareMissingSet func()
	// adoption is zero unless an earlier agent has started the guest.
	adoption adoption

	mu     sync.Mutex
	state  lifecycle.State
	record vmrecord.Record
	// confirmTime is when the VM group last showed that the instance's epoch is current.
	confirmTime time.Time
	// interferenceTime is when state last had an interference.
	interferenceTime time.Time
	// hasMigrated is set once the target may run the guest. It stays set after state has ended.
	hasMigrated bool
	pid         int
	// powerButton is nil if the guest has none. It was last pressed with shutdownDeadline.
	powerButton      driver.PowerButton
	shutdownDeadline time.Time
	warning          Warning
	// expectedShutdownEnd is the latest end time of expectShutdownLocked, also under earlier agents.
	expectedShutdownEnd time.Time
	// warningEndTime is the latest time at which the guest can have read a warning that no longer stands, also on an
	// earlier host or under an earlier agent.
	warningEndTime time.Time
	// restartPressTime is the time of ShutDownForRestart.
	restartPressTime time.Time
	// isShutdownCounted is set once deadlineShutdownCount includes the guest.
	isShutdownCounted bool
	// restartProbe makes superviseProbe read the spec again.
	restartProbe context.CancelFunc
	// outgoing is the migration in progress, or the one that ended together with the instance.
	outgoing *outgoingMigration
	// standbyCopy is set before state shows that the guest runs.
	standbyCopy *standby.Copy
}

func newInstance(s *Supervisor, key migration.Key, record vmrecord.Record, arrival *prepareRequest) *instance {
	i := &instance{
		Supervisor: s, key: key, name: record.Spec.Name, record: record, state: lifecycle.State{Guest: lifecycle.GuestStarting},
		logger:        s.Logger.With("vm", record.Spec.Name, "epoch", key.Epoch),
		intentChanged: workqueue.NewSignal(), ingressChanged: workqueue.NewSignal(), confirmTime: time.Now(), prober: guestcheck.NewProber(record.Address), restartProbe: func() {},
		warningEndTime: time.Now(), drainChanged: workqueue.NewSignal(),
		weightChanged: workqueue.NewSignal(),
	}
	i.disk = newLazyDisk(&i.requests, &i.activity)
	i.ctx, i.stop = context.WithCancelCause(s.ctx)
	if arrival != nil {
		i.incoming = i.newIncomingMigration(record.Owner)
		i.incoming.canAdopt = arrival.CanAdopt
		i.startedProbeHash.Store(arrival.StartedProbeHash)
		i.activity.inheritCounters(arrival.Counters)
	} else {
		i.savedState = record.SavedState
	}
	return i
}

// continuesGuest reports whether the guest has run before, on another host.
func (i *instance) continuesGuest() bool { return i.incoming != nil || i.savedState != nil }

// startGuest ends the instance if it fails.
func (i *instance) startGuest() {
	var err error
	cause := vmrecord.CauseStartFailure
	if i.adoption.orphan != nil {
		cause, err = vmrecord.CauseAgentRestart, i.adoptGuest()
	}
	i.watchers.Go(i.superviseShutdown)
	switch {
	case i.adoption.orphan != nil:
	case i.incoming != nil:
		i.dispatchEvent(lifecycle.Event{Kind: lifecycle.ArrivalRequested})
	default:
		err = i.bootGuest()
	}
	if _, isReason := errors.AsType[*stopReason](err); isReason || errors.Is(err, vmrecord.ErrConflict) || errors.Is(err, lifecycle.ErrNotOwner) {
		i.stop(err)
	} else if err != nil {
		i.stop(&stopReason{cause: cause, message: err.Error()})
	}
}

func (i *instance) run(releaseMemory func()) {
	i.startGuest()
	<-i.ctx.Done()
	cause := context.Cause(i.ctx)
	i.logger.Info("instance ending", "reason", cause)
	i.dispatchEvent(lifecycle.Event{Kind: lifecycle.Ended, Err: cause})
	// No effect follows, so the fields that effects set need no lock any more.
	i.operations.Wait()
	i.closeTransfers()

	// A migrated guest is parked for good, so the host is no longer needed. Killing a large
	// guest takes up to a second, and freeing its memory several more.
	if i.hasMigrated {
		i.removeInstance(i.key)
	}
	i.closeGuest()
	if i.standbyCopy != nil {
		i.standbyCopy.Close(i.hasMigrated)
	}
	var freeing sync.WaitGroup
	freeing.Go(func() {
		i.discardKeptGuest()
		if i.guestMemory != nil {
			i.guestMemory.Release()
		}
		releaseMemory()
	})
	if reason, ok := errors.AsType[*stopReason](cause); ok && !i.hasMigrated {
		if i.isMemoryNeededNext(reason) {
			freeing.Wait()
		}
		i.releaseEpoch(reason)
	}
	i.removeInstance(i.key)
	freeing.Wait()
}

// isMemoryNeededNext reports whether the placement that follows the end of the epoch may need the guest's memory, and
// would be refused while that is being freed. A requested stop can be followed by any start or create.
func (i *instance) isMemoryNeededNext(reason *stopReason) bool {
	load, record := i.Ledger.GetMemoryLoad(), i.getRecord()
	return load.ClosedReason == "" &&
		(reason.cause == "" || reason.cause.IsGuestFailure() && load.GetAvailableBytes(true) < record.GetDesiredSpec().MemoryBytes)
}

// releaseEpoch gives up an epoch whose guest has ended. A rejection means that it is over already.
func (i *instance) releaseEpoch(reason *stopReason) {
	command := vmrecord.Release(i.key.Epoch, reason.cause, reason.message)
	command.FailedHost, command.Shutdown = reason.failedHost, reason.shutdown
	command.KeepsFormerSpec = true
	_, _ = i.proposeUntilDecided(i.Supervisor.ctx, i.key.VM, command)
}

func (i *instance) requestStop(reason *stopReason) {
	i.dispatchEvent(lifecycle.Event{Kind: lifecycle.StopRequested, Err: reason})
}

func (i *instance) markSuperseded() { i.dispatchEvent(lifecycle.Event{Kind: lifecycle.Superseded}) }

// updateRecord takes a committed, but possibly old, record into account.
func (i *instance) updateRecord(record vmrecord.Record) {
	i.mu.Lock()
	if record.Revision > i.record.Revision || record.LastEpoch > i.record.LastEpoch {
		// The resources of a later epoch are not those of this guest.
		if record.Spec = record.Spec.WithResources(i.record.Spec); !record.Spec.Equal(i.record.Spec) {
			i.Ledger.UpdateAllocations(GetDemand(record, false))
			i.OnChange()
		}
		i.ingressChanged.Notify() // Equal specs can differ in the slots of their published ports.
		if record.Spec.Probe != i.record.Spec.Probe {
			i.restartProbe()
		}
		if record.Drain != i.record.Drain {
			i.drainChanged.Notify()
			i.prober.Warnings.NoteChange()
		}
		i.record = record
	}
	i.confirmTime = time.Now()
	isAdopting := i.adoption.isPending
	i.mu.Unlock()
	switch {
	case isAdopting: // A later epoch may still need this guest's pages.
	case record.Epoch > i.key.Epoch, record.Epoch == i.key.Epoch && record.Owner != i.Local:
		i.markSuperseded()
	case record.Epoch < i.key.Epoch:
		if record.LastEpoch >= i.key.Epoch && !record.IsMigratingTo(i.key.Epoch) {
			i.stop(lifecycle.ErrNotOwner)
		}
	default:
		i.intentChanged.Notify()
	}
}

func (i *instance) getRecord() vmrecord.Record {
	i.mu.Lock()
	defer i.mu.Unlock()
	return i.record
}

func (i *instance) getState() lifecycle.State {
	i.mu.Lock()
	defer i.mu.Unlock()
	return i.state
}

// isMovableLocked excludes a streamed guest that is arriving, because its monitor runs one migration at a time.
func (i *instance) isMovableLocked() bool {
	return i.state.IsMovable() && (i.state.Incoming.Step == "" || !i.isStreamed()) && i.ctx.Err() == nil
}
