package backup

import (
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"time"

	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/cluster/liveness"
	"evac/internal/cluster/membership"
	"evac/internal/disk/objectstore"
	"evac/internal/format/wire"
)

// This file tells a restore whether the cluster of its source still runs. That cluster overwrites one object with random
// bytes, and the restoring agent watches it for a change. Only that agent's monotonic clock is used.

const (
	heartbeatName     = "heartbeat"
	heartbeatInterval = 4 * time.Second
	// heartbeatTimeout is how long the object must stay the same. It covers a failed put and the election of a writer.
	heartbeatTimeout = 5 * heartbeatInterval
	// heartbeatPollInterval is the time between two reads by a restore.
	heartbeatPollInterval = time.Second
)

// ErrSourceRunning is returned for a VM that is not started, because its former instance may run.
var ErrSourceRunning = wire.NewError("backup.source_running", "the cluster of the bucket is still running")

// ErrNoHeartbeat is ErrSourceRunning for a cluster that cannot be observed.
var ErrNoHeartbeat = wire.NewError("backup.no_heartbeat", "the bucket has no heartbeat, as before format version 4, so its cluster may still be running")

// predecessorWatch is the liveness watch of the agent with the next lower ID. The zero value watches none.
type predecessorWatch struct {
	host    ids.HostID
	release func()
}

func (w *predecessorWatch) watchHost(monitor *liveness.Monitor, host ids.HostID) {
	if host == w.host {
		return
	} else if w.host != 0 {
		w.release()
	}
	if w.host = host; host != 0 {
		w.release = monitor.Watch(host)
	}
}

// followsLiveAgent is false for the lowest ID among any agents that reach each other, long before gossip has dropped the others.
func (s *Service) followsLiveAgent() bool {
	// A new watch has no verdict yet, so the previous one decides.
	wasSuspect := s.Liveness.GetStatus(s.predecessor.host).Suspect
	agents := membership.ListAgents(s.Provisioner.Catalog.Members)
	var predecessor ids.HostID
	if index, _ := slices.BinarySearch(agents, s.Transport.GetHost()); index > 0 {
		predecessor = agents[index-1]
	}
	s.predecessor.watchHost(s.Liveness, predecessor)
	return predecessor != 0 && !wasSuspect
}

// writeHeartbeat has two writers in a healthy cluster. The first agent needs no majority, without which the VMs of a cluster keep running.
func (s *Service) writeHeartbeat(ctx context.Context) {
	if s.followsLiveAgent() && !s.Provisioner.Catalog.IsSettingsLeader() {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, heartbeatInterval)
	defer cancel()
	// The store's statistics report a failure.
	_ = s.Objects.GetStore().Put(ctx, heartbeatName, []byte(rand.Text()), metadataPriority)
}

// sourceState is the verdict on the cluster of a source.
type sourceState uint8

const (
	sourceUnknown sourceState = iota
	sourceRunning
	sourceSilent
	// sourceUnobservable has had no readable heartbeat for heartbeatTimeout.
	sourceUnobservable
)

// heartbeatObservation is what one agent has read of one source. The zero value has no read.
type heartbeatObservation struct {
	// value is empty for a missing or damaged object. Every read from firstReadTime to lastReadTime has returned it.
	value                       string
	firstReadTime, lastReadTime time.Time
	// changeTime precedes the put of value. It is zero if no read has returned another value.
	changeTime time.Time
}

// recordRead takes the value of a read from startTime to endTime, which follows all earlier ones. No value is written
// twice, so two equal reads show that nothing was written between them.
func (o *heartbeatObservation) recordRead(value string, startTime, endTime time.Time) {
	if o.firstReadTime.IsZero() || value != o.value {
		o.value, o.firstReadTime, o.changeTime = value, endTime, o.lastReadTime
	}
	o.lastReadTime = startTime
}

func (o *heartbeatObservation) getState() sourceState {
	switch isUnchanged := o.lastReadTime.Sub(o.firstReadTime) >= heartbeatTimeout; {
	case isUnchanged && o.value == "":
		return sourceUnobservable
	case isUnchanged:
		return sourceSilent
	case !o.changeTime.IsZero() && o.lastReadTime.Sub(o.changeTime) < heartbeatTimeout:
		return sourceRunning
	}
	return sourceUnknown
}

// sourceWatch lets the restores of all VMs of one source share its observation.
type sourceWatch struct {
	// slot is held by a read, and guards observation.
	slot        chan struct{}
	observation heartbeatObservation
}

// readSourceState reads the heartbeat of source, unless another call has done so since this one began.
func (s *Service) readSourceState(ctx context.Context, source Source, store *objectstore.Store) (sourceState, error) {
	callTime := time.Now()
	stored, _ := s.sourceWatches.LoadOrStore(source.URL+" "+source.Secrets.Key.GetDirectory(), &sourceWatch{slot: make(chan struct{}, 1)})
	watch := stored.(*sourceWatch)
	select {
	case watch.slot <- struct{}{}:
		defer func() { <-watch.slot }()
	case <-ctx.Done():
		return sourceUnknown, ctx.Err()
	}
	if startTime := time.Now(); !watch.observation.lastReadTime.After(callTime) {
		value, err := store.Get(ctx, heartbeatName, metadataPriority)
		if err != nil && !objectstore.MayObjectBeLost(err) {
			return sourceUnknown, fmt.Errorf("read the heartbeat of the bucket's cluster: %w", err)
		}
		watch.observation.recordRead(string(value), startTime, time.Now())
	}
	return watch.observation.getState(), nil
}

// requireSilentSource returns ErrSourceRunning if the heartbeat of source changes, and ErrNoHeartbeat without one. Otherwise it waits until
// heartbeatTimeout after the first read of this agent. The cluster's own bucket has no other cluster.
func (s *Service) requireSilentSource(ctx context.Context, source Source, store *objectstore.Store) error {
	for !s.isOwnSource(source) {
		if state, err := s.readSourceState(ctx, source, store); err != nil || state == sourceSilent {
			return err
		} else if state == sourceRunning {
			return ErrSourceRunning
		} else if state == sourceUnobservable {
			return ErrNoHeartbeat
		} else if err := workqueue.Sleep(ctx, heartbeatPollInterval); err != nil {
			return err
		}
	}
	return nil
}

func (s *Service) isOwnSource(source Source) bool {
	store := s.Objects.GetStore()
	return store != nil && store.HasKey(source.Secrets.Key)
}
