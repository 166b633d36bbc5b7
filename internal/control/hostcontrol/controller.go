// Package hostcontrol holds one host's operational state (notice, drain, cordon), applies it to
// the host's components, and answers other agents' requests about the host.
//
// A cordon, a requested drain, a deadline and the host events that the catalog has not stored yet survive
// a restart of the agent, in host-state.json.
//
// The operator and the cloud each withdraw only their own deadline. A step of the wall clock moves no deadline, except across a
// reboot. The drain of a shutdown is not stored.
//
// # Shutdown
//
// DrainForShutdown first waits signalSpreadTime for the signals to other agents. If so many agents exit that the groups would
// shrink below five voters, it waits up to clusterStopTimeout for a second signal. If all agents exit, they then drain in
// sequence, so that five of them, or all but one, are not draining at any time. The handover of the Raft memberships takes up
// to about 18 s. A revoked host also waits up to releaseTimeout for its release.
//
// Before the drain of a shutdown, the host waits until enough other hosts are staying and each of its disks has two other
// complete replicas, for at most half of the drain timeout.
//
// # Release
//
// A host is released when it has no guest, no replica file and no vote, and no disk record names it. A drained host in a
// cluster of three renounces its votes once nothing else needs it. copyrank.Removal says when the files may go.
//
// A released host that still runs can get copies and Raft replicas without votes, if no other host outlasts the notices. It then does not
// report Status.Released, but nothing relies on it, because an operator may already be turning it off. A retired host gets neither.
//
// # Faults
//
// A host with failed or stalled storage, or without a path to a gateway, gives up its votes, except in groups that would
// have fewer than three voters. A slow host begins to drain about a minute after its symptom. While most hosts are slow,
// none drains and all take new VMs.
package hostcontrol

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/cluster/catalog"
	"evac/internal/cluster/hoststate"
	"evac/internal/cluster/liveness"
	"evac/internal/cluster/membership"
	"evac/internal/cluster/multiraft"
	"evac/internal/cluster/placement"
	"evac/internal/control/backup"
	"evac/internal/control/evacuation"
	"evac/internal/control/health"
	"evac/internal/control/supervisor"
	"evac/internal/disk/diskservice"
	"evac/internal/disk/objectstore"
	"evac/internal/memory/standby"
	"evac/internal/network/transport"
)

const (
	releasePollInterval = 100 * time.Millisecond
	// A host that is not released has no stored identity from discardLeadTime before its deadline until discardLagTime
	// after it. One that still runs then has outlived its notice, and must be able to restart.
	discardLeadTime = 2 * time.Second
	discardLagTime  = time.Minute
)

// Config holds the controller's dependencies.
type Config struct {
	Name string
	// FS and DataDirectory hold the state file.
	FS            vfs.FS
	DataDirectory string
	// ExpectedNotice is the notice against which a host without one computes its slack.
	ExpectedNotice time.Duration
	Transport      *transport.Transport
	Members        membership.Directory
	Liveness       *liveness.Monitor
	Groups         *multiraft.Node
	Catalog        *catalog.Client
	Ledger         *placement.Ledger
	Placer         *placement.Placer
	Disks          *diskservice.Service
	Objects        *objectstore.Follower
	Standby        *standby.Manager
	Supervisor     *supervisor.Supervisor
	Evacuator      *evacuation.Evacuator
	Health         *health.Monitor
	// IsForwarding is overlay.Endpoint.IsForwarding.
	IsForwarding func() bool
	// GetBackupFailure is backup.Service.GetFailure.
	GetBackupFailure func() backup.Failure
	// SetDiscarded says whether the data directory is about to be abandoned. It must not block.
	SetDiscarded func(bool)
	// WaitForKeys is keysync.Service.WaitUntilSaved.
	WaitForKeys func(context.Context) error
	// CanRestart reports whether the data directory has an identity. It must not block.
	CanRestart func() bool
	// HasNoticeSource is set if the agent polls a cloud, which alone can end its saved drain or cordon.
	HasNoticeSource bool
	// MeasureCPURate answers CPURateMethod. It may be nil.
	MeasureCPURate func() float64
	// ReadBoot may be nil if the wall clock is never set.
	ReadBoot func() Boot
	Logger   *slog.Logger
}

func (c *Config) getHostState(host ids.HostID) hoststate.State {
	return hoststate.View{Members: c.Members, Liveness: c.Liveness}.GetState(host)
}

// isStayingPeer reports whether host answers and is not leaving.
func (c *Config) isStayingPeer(host ids.HostID) bool {
	state := c.getHostState(host)
	return !state.IsLeaving() && !state.IsSuspect()
}

// Controller is safe for concurrent use.
type Controller struct {
	Config
	ctx    context.Context
	cancel context.CancelFunc
	group  sync.WaitGroup

	recordedDisks *recordedDisks
	// isRequestingExit is set from before a shutdown counts the staying hosts; see waitUntilAdmitted.
	isRequestingExit atomic.Bool
	outbox           *outbox
	// isReleaseReported is set from the report of a release until the host stops leaving.
	isReleaseReported         atomic.Bool
	releaseSignal, saveSignal chan struct{}
	saves                     *saveQueue

	// mu guards the fields below, and orders the application of inputs to the components.
	mu               sync.Mutex
	inputs           stateInputs
	revision         revision
	loggedConditions string
	retention        retention
}

// Start restores the saved state and registers the controller's methods with the transport.
func Start(config Config) *Controller {
	c := &Controller{Config: config, saveSignal: make(chan struct{}, 1), releaseSignal: make(chan struct{}, 1)}
	c.ctx, c.cancel = context.WithCancel(context.Background())
	c.saves, c.recordedDisks = newSaveQueue(c.writeState), startRecordedDisks(config)
	c.outbox = newOutbox(config, func() { workqueue.Notify(c.saveSignal) })
	c.restoreState()
	c.group.Go(c.saveOnSignal)
	c.group.Go(c.watchRelease)
	c.group.Go(c.eraseAfterRelease)
	relayMethod.Handle(c.Transport, func(ctx context.Context, _ ids.HostID, events []catalog.Event) (struct{}, error) {
		c.outbox.addRelayedEvents(events)
		_ = c.saves.waitForSave(ctx) // New events also cause a saveSignal, whose receiver logs a failure.
		return struct{}{}, ctx.Err()
	})
	ChangeMethod.Handle(c.Transport, c.handleChange)
	serveCPURate(c.Transport, c.MeasureCPURate)
	StatusMethod.Handle(c.Transport, func(_ context.Context, _ ids.HostID, request StatusRequest) (Status, error) {
		return c.GetStatus(request), nil
	})
	placement.RetentionMethod.Handle(c.Transport, c.handleRetention)
	RetireMethod.Handle(c.Transport, c.handleRetire)
	MigrateMethod.Handle(c.Transport, c.handleMigrate)
	CancelMigrationMethod.Handle(c.Transport, c.handleCancelMigration)
	return c
}

// Close stops reporting events.
func (c *Controller) Close() {
	c.mu.Lock()
	c.cancel()
	c.mu.Unlock()
	c.group.Wait()
	c.recordedDisks.stopFollowing()
	c.outbox.queue.Close()
}

// GetState returns the host's current state.
func (c *Controller) GetState() State {
	return c.getInputs().getState()
}

func (c *Controller) getInputs() stateInputs {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.inputs
}

func (c *Controller) restoreState() {
	saved, err := loadState(c.FS, c.DataDirectory, time.Now(), c.readBoot())
	if err != nil {
		c.Logger.Error("the saved host state is unreadable; repeat any cordon, drain or notice", "error", err)
	}
	if !c.HasNoticeSource {
		saved.isCordonedByCloud, saved.isDrainedByCloud = false, false
	}
	c.revision = saved.revision
	c.outbox.addEvents(saved.pendingEvents)
	for _, disk := range saved.recordedDisks {
		c.recordedDisks.followDisk(disk)
	}
	if saved.getState() != (State{}) || saved.Reported != (reportedState{}) {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.setInputsLocked(saved.stateInputs)
	} else {
		c.Liveness.SetLeaving(false, time.Time{}) // A deadline can have passed since AnnounceSavedDeparture.
	}
}

// AnnounceSavedDeparture gives the heartbeats that precede Start the saved drain or notice, which they would otherwise withdraw.
// It needs only FS, DataDirectory, ReadBoot and Liveness of config.
func AnnounceSavedDeparture(config Config) {
	saved, _ := loadState(config.FS, config.DataDirectory, time.Now(), config.readBoot()) // Start reports the error.
	state := saved.getState()
	config.Liveness.SetLeaving(state.IsLeaving(), state.Deadline)
}

func (c Config) readBoot() Boot {
	if c.ReadBoot == nil {
		return Boot{}
	}
	return c.ReadBoot()
}

func (c *Controller) saveState() {
	if err := c.storeState(); err != nil {
		c.Logger.Error("the host state will not survive a restart", "error", err)
	}
}

func (c *Controller) storeState() error { return c.saves.waitForSave(context.Background()) }

// writeState stores the inputs together with the events that they have caused and the catalog lacks. Only saves calls it.
func (c *Controller) writeState() error {
	c.mu.Lock()
	current := savedState{stateInputs: c.inputs.rebaseTimes(time.Now(), 0), pendingEvents: extractEvents(c.outbox.listPending())}
	current.revision = c.revision
	c.mu.Unlock()
	current.boot = c.readBoot()
	if current.getState().IsLeaving() {
		current.recordedDisks = c.recordedDisks.listDisks()
	}
	return saveState(c.FS, c.DataDirectory, current)
}

func (c *Controller) saveOnSignal() {
	for {
		select {
		case <-c.saveSignal:
			c.saveState()
		case <-c.ctx.Done():
			return
		}
	}
}

// ApplyChange alters the host's state, tells the components and the other hosts, and then saves it.
// Only an operator's change waits for that: a stalled volume must block neither the next poll nor a shutdown.
func (c *Controller) ApplyChange(change Change) {
	c.mu.Lock()
	hasEffect := c.updateInputsLocked(change)
	c.mu.Unlock()
	switch {
	case !hasEffect:
	case change.Cloud != nil || !change.exitDeadline.IsZero():
		workqueue.Notify(c.saveSignal)
	default:
		c.saveState()
	}
}

// updateInputsLocked reports whether change had an effect.
func (c *Controller) updateInputsLocked(change Change) bool {
	inputs := c.inputs.applyChange(change, time.Now())
	if inputs == c.inputs || c.ctx.Err() != nil {
		return false
	}
	c.setInputsLocked(inputs)
	return true
}

func (c *Controller) setInputsLocked(inputs stateInputs) {
	if !inputs.getState().IsLeaving() {
		c.isReleaseReported.Store(false)
		c.retention.isReleased = false
		c.SetDiscarded(false)
		inputs.lacksIdentity = !c.CanRestart()
	}
	state := inputs.getState()
	if previous := c.inputs.getState(); state.Cordoned != previous.Cordoned || state.Draining != previous.Draining || !state.Deadline.Equal(previous.Deadline) {
		c.Logger.Info("host state changed", "cordoned", state.Cordoned, "draining", state.Draining, "deadline", state.Deadline)
	}
	c.inputs = inputs
	deadline := selectEarlier(state.Deadline, inputs.exitDeadline)
	c.Ledger.SetClosed(state.getClosedReason())
	report := inputs.buildReport()
	isLeaving := report.Departure != hoststate.Staying
	// The evacuator reads the local member.
	c.Members.UpdateLocal(func(member *membership.Member) {
		report.ApplyTo(member)
		member.Conditions = inputs.conditions
		member.RenouncesVotes = member.RenouncesVotes && state.IsLeaving()
	})
	c.Evacuator.SetNotice(isLeaving || inputs.severity >= health.SeverityEvacuated, !state.Deadline.IsZero(), deadline)
	c.Standby.SetLeaving(isLeaving)
	c.Liveness.SetDrainTimeout(report.Departure == hoststate.Exiting)
	c.Liveness.SetLeaving(isLeaving, deadline)
	c.reportChangesLocked(false)
	workqueue.Notify(c.releaseSignal)
}
