// Package hostcontrol holds one host's operational state (notice, drain, cordon), applies it to
// the host's components, and answers other agents' requests about the host.
//
// A cordon, a requested drain and a deadline survive a restart of the agent, in host-state.json.
package hostcontrol

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/cluster/catalog"
	"evac/internal/cluster/liveness"
	"evac/internal/cluster/membership"
	"evac/internal/cluster/multiraft"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/cluster/placement"
	"evac/internal/control/evacuation"
	"evac/internal/control/supervisor"
	"evac/internal/disk/blockstore"
	"evac/internal/memory/standby"
	"evac/internal/network/linksched"
	"evac/internal/network/transport"
)

const (
	eventTimeout        = 30 * time.Second
	releasePollInterval = 100 * time.Millisecond
)

// ChangeMethod applies a Change on the called host and returns its status afterwards.
var ChangeMethod = transport.Method[Change, Status]{Name: "host.change", Class: linksched.ClassControl}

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
	Disks          *blockstore.Store
	Standby        *standby.Manager
	Supervisor     *supervisor.Supervisor
	Evacuator      *evacuation.Evacuator
	Logger         *slog.Logger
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
	// saveTurn is held while the state file is written.
	saveTurn chan struct{}

	// mu guards inputs, and orders their application to the components.
	mu     sync.Mutex
	inputs stateInputs
}

// Start restores the saved state and registers the controller's methods with the transport.
func Start(config Config) *Controller {
	c := &Controller{Config: config, saveTurn: make(chan struct{}, 1)}
	c.ctx, c.cancel = context.WithCancel(context.Background())
	c.recordedDisks = startRecordedDisks(config)
	c.restoreState()
	ChangeMethod.Handle(c.Transport, func(_ context.Context, _ ids.HostID, change Change) (Status, error) {
		c.ApplyChange(change)
		return c.GetStatus(StatusRequest{}), nil
	})
	StatusMethod.Handle(c.Transport, func(_ context.Context, _ ids.HostID, request StatusRequest) (Status, error) {
		return c.GetStatus(request), nil
	})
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
}

// GetState returns the host's current state.
func (c *Controller) GetState() State {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.inputs.getState()
}

func (c *Controller) restoreState() {
	inputs, err := loadInputs(c.FS, c.DataDirectory, time.Now())
	if err != nil {
		c.Logger.Error("the saved host state is unreadable; repeat any cordon, drain or notice", "error", err)
	}
	if inputs.getState() != (State{}) {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.setInputsLocked(inputs)
	}
}

// ApplyChange alters the host's state, tells the components and the other hosts, and then saves it.
func (c *Controller) ApplyChange(change Change) {
	if !c.updateInputs(change) {
		return
	}
	c.saveTurn <- struct{}{}
	defer func() { <-c.saveTurn }()
	c.mu.Lock()
	inputs := c.inputs
	c.mu.Unlock()
	if err := saveInputs(c.FS, c.DataDirectory, inputs); err != nil {
		c.Logger.Error("the host state will not survive a restart", "error", err)
	}
}

// updateInputs reports whether change had an effect.
func (c *Controller) updateInputs(change Change) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := time.Now()
	inputs := c.inputs.applyChange(change, now)
	if inputs == c.inputs || c.ctx.Err() != nil {
		return false
	}
	previous, state := c.inputs.getState(), inputs.getState()
	c.setInputsLocked(inputs)
	if previous.Deadline.IsZero() && !state.Deadline.IsZero() {
		c.group.Go(func() {
			c.reportEvent(vmrecord.EventHostRevoked, fmt.Sprintf("notice of %v", state.Deadline.Sub(now).Round(time.Millisecond)))
		})
	}
	if state.Draining && !previous.Draining {
		c.group.Go(func() { c.reportEvent(vmrecord.EventHostDraining, "") })
	}
	if state.IsLeaving() && !previous.IsLeaving() {
		c.group.Go(c.reportRelease)
	}
	return true
}

func (c *Controller) setInputsLocked(inputs stateInputs) {
	c.inputs = inputs
	state := inputs.getState()
	c.Logger.Info("host state changed", "cordoned", state.Cordoned, "draining", state.Draining, "deadline", state.Deadline)
	deadline := selectEarlier(state.Deadline, inputs.exitDeadline)
	c.Ledger.SetClosed(state.getClosedReason())
	c.Evacuator.SetNotice(state.IsLeaving(), deadline)
	c.Standby.SetLeaving(state.IsLeaving())
	c.Liveness.SetLeaving(state.IsLeaving(), deadline)
	c.Members.UpdateLocal(func(member *membership.Member) {
		member.Leaving, member.Cordoned, member.LastResort = state.IsLeaving(), state.Cordoned && !state.IsLastResort, state.IsLastResort
	})
}

func (c *Controller) reportEvent(eventType vmrecord.EventType, message string) {
	ctx, cancel := context.WithTimeout(c.ctx, eventTimeout)
	defer cancel()
	event := catalog.Event{Event: vmrecord.Event{Time: time.Now(), Type: eventType, Host: c.Name, Message: message}}
	if eventType == vmrecord.EventHostRevoked {
		load := c.GetLoad()
		member, _ := c.Members.GetMember(c.Transport.GetHost())
		event.Demand = &catalog.Demand{MemoryBytes: load.Memory.UsedBytes, DiskBytes: load.DiskUsedBytes, Zone: member.Zone}
	}
	if err := c.Catalog.AppendEvent(ctx, event); err != nil {
		c.Logger.Warn("host event was not recorded", "type", eventType, "error", err)
	}
}

func (c *Controller) reportRelease() {
	start := time.Now()
	for workqueue.Sleep(c.ctx, releasePollInterval) == nil && c.GetState().IsLeaving() {
		if c.GetStatus(StatusRequest{}).Released {
			c.reportEvent(vmrecord.EventHostReleased, fmt.Sprintf("after %v", time.Since(start).Round(releasePollInterval)))
			return
		}
	}
}
