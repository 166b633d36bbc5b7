package apiserver

import (
	"context"
	"errors"
	"time"

	"evac/internal/cluster/catalog"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/cluster/placement"
	"evac/internal/control/poolcontrol/planner"
	"evac/internal/disk/replicastore"
)

// An agent records at most refusalBurst refused creates at once and one per refusalInterval after
// that, so that a client that retries in a loop cannot displace the history.
const (
	refusalInterval = time.Second
	refusalBurst    = 20
)

// recordRefusal adds a capacity_needed event if createErr means that the fleet is too small.
func (s *Server) recordRefusal(ctx context.Context, spec vmrecord.Spec, createErr error) {
	isShortage := errors.Is(createErr, placement.ErrNoCapacity) || errors.Is(createErr, replicastore.ErrNoCapacity)
	if !isShortage || s.isSlowerThanOthers() {
		return
	}
	if s.PoolReporter != nil {
		s.PoolReporter.RecordRefusal(spec.Name, planner.Resources{MemoryBytes: spec.MemoryBytes, DiskBytes: spec.DiskBytes})
	}
	if !s.refusalLimiter.Allow() {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, publishTimeout)
	defer cancel()
	_ = s.Catalog.AppendEvent(ctx, catalog.NewRefusalEvent(spec, createErr)) // The caller gets the refusal in any case.
}
