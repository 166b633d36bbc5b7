// Package hostcontrol holds one host's operational state (notice, drain, cordon), applies it to
// the host's components, and answers other agents' requests about the host.
package hostcontrol

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"evac/internal/blockstore"
	"evac/internal/catalog"
	"evac/internal/evacuation"
	"evac/internal/ids"
	"evac/internal/linksched"
	"evac/internal/liveness"
	"evac/internal/membership"
	"evac/internal/multiraft"
	"evac/internal/ownership/vmrecord"
	"evac/internal/placement"
	"evac/internal/supervisor"
	"evac/internal/transport"
	"evac/internal/workqueue"
)

const (
	eventTimeout        = 30 * time.Second
	releasePollInterval = 100 * time.Millisecond
)

// Change is a request to alter a host's state. Its fields apply in order.
type Change struct {
	// Uncordon ends a cordon, a drain, and a notice whose deadline has passed or is withdrawn.
	Uncordon bool
	// WithdrawNotice ends a notice, as a cloud does when it cancels a scheduled event.
	WithdrawNotice bool
	Cordon         bool
	Drain          bool
	// Revoke gives a notice of Notice. Of several deadlines the earliest stands.
	Revoke bool
	Notice time.Duration
}

// ChangeMethod applies a Change on the called host and returns its status afterwards.
var ChangeMethod = transport.Method[Change, Status]{Name: "host.change", Class: linksched.ClassControl}

// State is a host's operational state.
type State struct {
	Cordoned bool
	Draining bool
	// Deadline is zero unless the host is under notice.
	Deadline time.Time
}

// IsLeaving reports whether everything has to move off the host.
func (s State) IsLeaving() bool { return s.Draining || !s.Deadline.IsZero() }

func (s State) applyChange(change Change, now time.Time) State {
	if change.Uncordon {
		s.Cordoned, s.Draining = false, false
	}
	if change.WithdrawNotice || (change.Uncordon && now.After(s.Deadline)) {
		s.Deadline = time.Time{}
	}
	s.Cordoned, s.Draining = s.Cordoned || change.Cordon, s.Draining || change.Drain
	if deadline := now.Add(change.Notice); change.Revoke && (s.Deadline.IsZero() || deadline.Before(s.Deadline)) {
		s.Deadline = deadline
	}
	return s
}

func (s State) getClosedReason() string {
	switch {
	case !s.Deadline.IsZero():
		return "under notice"
	case s.Draining:
		return "draining"
	case s.Cordoned:
		return "cordoned"
	}
	return ""
}

// Config holds the controller's dependencies.
type Config struct {
	Name string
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

	// mu guards state, and orders its application to the components.
	mu    sync.Mutex
	state State
}

// Start registers the controller's methods with the transport.
func Start(config Config) *Controller {
	c := &Controller{Config: config}
	c.ctx, c.cancel = context.WithCancel(context.Background())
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
}

// GetState returns the host's current state.
func (c *Controller) GetState() State {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.state
}

// ApplyChange alters the host's state and tells the components and the other hosts.
func (c *Controller) ApplyChange(change Change) {
	c.mu.Lock()
	defer c.mu.Unlock()
	previous, state := c.state, c.state.applyChange(change, time.Now())
	if state == previous || c.ctx.Err() != nil {
		return
	}
	c.state = state
	c.Logger.Info("host state changed", "cordoned", state.Cordoned, "draining", state.Draining, "deadline", state.Deadline)
	c.Ledger.SetClosed(state.getClosedReason())
	c.Evacuator.SetNotice(state.IsLeaving(), state.Deadline)
	c.Liveness.SetLeaving(state.IsLeaving(), state.Deadline)
	c.Members.UpdateLocal(func(member *membership.Member) { member.Leaving, member.Cordoned = state.IsLeaving(), state.Cordoned })
	if previous.Deadline.IsZero() && !state.Deadline.IsZero() {
		c.group.Go(func() {
			c.reportEvent(vmrecord.EventHostRevoked, fmt.Sprintf("notice of %v", change.Notice.Round(time.Millisecond)))
		})
	}
	if state.Draining && !previous.Draining {
		c.group.Go(func() { c.reportEvent(vmrecord.EventHostDraining, "") })
	}
	if state.IsLeaving() && !previous.IsLeaving() {
		c.group.Go(c.reportRelease)
	}
}

func (c *Controller) reportEvent(eventType vmrecord.EventType, message string) {
	ctx, cancel := context.WithTimeout(c.ctx, eventTimeout)
	defer cancel()
	if err := c.Catalog.AppendHostEvent(ctx, vmrecord.Event{Time: time.Now(), Type: eventType, Host: c.Name, Message: message}); err != nil {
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
