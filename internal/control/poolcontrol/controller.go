// Package poolcontrol launches, replaces and terminates the hosts of the host pools.
//
// Any number of agents run a Controller. The one with the lease in the catalog collects reports from all agents, passes
// them to package planner, and commits the plan. It calls a provider only for what it has read back from the catalog, so
// a successor repeats the same calls, and package hostpool bounds them. Nothing else waits for a controller.
//
// A new host takes no work until it has committed its join with JoinMethod. An instance without that join holds nothing.
//
// The catalog accepts that join only from the address that the provider reports for an instance of that launch. This keeps
// a late host from taking data, but does not authenticate the machine. After a rebuild of the catalog, every instance whose
// join may have been lost is kept until an operator terminates it.
package poolcontrol

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/cluster/catalog"
	"evac/internal/cluster/catalog/hostpool"
	"evac/internal/cluster/liveness"
	"evac/internal/cluster/membership"
	"evac/internal/control/poolcontrol/provider"
	"evac/internal/network/linksched"
	"evac/internal/network/pki"
	"evac/internal/network/transport"
)

const (
	renewalInterval = time.Second
	// LeaseTimeout is the time without a renewal after which another controller takes over.
	LeaseTimeout = 5 * time.Second
	// catalogTimeout bounds one call of the catalog.
	catalogTimeout = 3 * time.Second
	// statusTimeout bounds the call for the leading controller's status.
	statusTimeout = time.Second
)

// Config holds the dependencies of a Controller.
type Config struct {
	// Providers is keyed by the name that specs use.
	Providers map[string]provider.Provider
	Transport *transport.Transport
	Members   membership.Directory
	Liveness  *liveness.Monitor
	Catalog   *catalog.Client
	// Authority must have the signing key.
	Authority *pki.Authority
	Logger    *slog.Logger
	// IsExemptFromDiskRisk reports whether disks are admitted without the invariants of package diskrisk. It must not block.
	IsExemptFromDiskRisk func() bool
}

// Controller is one candidate for the lease.
type Controller struct {
	Config
	// overview is nil unless the controller leads and has made a plan.
	overview atomic.Pointer[hostpool.Overview]
}

var statusMethod = transport.Method[struct{}, map[string]hostpool.Status]{Name: "pool.status", Class: linksched.ClassControl}

// NewController returns a controller that does nothing before Run.
func NewController(config Config) *Controller {
	c := &Controller{Config: config}
	statusMethod.Handle(c.Transport, func(context.Context, ids.HostID, struct{}) (map[string]hostpool.Status, error) {
		if overview := c.GetOverview(); overview != nil {
			return overview.Statuses, nil
		}
		return nil, errors.New("it has no plan yet")
	})
	return c
}

// GetOverview returns nil unless c leads. c may be nil. The caller must not modify the result.
func (c *Controller) GetOverview() *hostpool.Overview {
	if c == nil {
		return nil
	}
	return c.overview.Load()
}

// Run competes for the lease while the cluster has a pool, until ctx ends.
func (c *Controller) Run(ctx context.Context) {
	var seen hostpool.Lease
	for seenTime := time.Now(); workqueue.SleepWhileActive(ctx, workqueue.AlignDelay(renewalInterval)); {
		if specs, _ := catalog.HostPools.GetCached(c.Catalog); len(specs) == 0 {
			continue
		}
		callCtx, cancel := context.WithTimeout(ctx, catalogTimeout)
		current, err := c.Catalog.ReadPoolLease(callCtx)
		// The holder could not renew while the catalog was unavailable.
		if err != nil || current != seen {
			seen, seenTime = current, time.Now()
		}
		next := hostpool.Lease{Holder: c.Transport.GetHost(), Epoch: ids.New[uint64]()}
		isFree := current.Holder == 0 || current.Holder == next.Holder || time.Since(seenTime) >= LeaseTimeout
		isAcquired := err == nil && isFree && c.Authority.IsSigner() && c.Catalog.ReplacePoolLease(callCtx, current, next) == nil
		if cancel(); isAcquired {
			c.Logger.Info("leading the host pools")
			err := newTerm(c, next).runTerm(ctx)
			c.overview.Store(nil)
			c.Logger.Info("no longer leading the host pools", "cause", err)
		}
	}
}

// ReadOverview reads the records, and asks the leading controller for the rest. Any agent can call it.
func ReadOverview(ctx context.Context, client *catalog.Client) (hostpool.Overview, error) {
	state, err := client.ReadPoolState(ctx)
	overview := hostpool.Overview{Specs: state.Specs, Records: state.Records}
	if err != nil || len(state.Specs) == 0 {
		return overview, err
	}
	if state.Lease.Holder == 0 {
		overview.ControllerFailure = "no agent with a --pool-provider has taken the lease"
		return overview, nil
	}
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	overview.Controller = membership.GetName(client.Members, state.Lease.Holder)
	if overview.Statuses, err = statusMethod.Call(ctx, client.Transport, state.Lease.Holder, struct{}{}); err != nil {
		overview.ControllerFailure = fmt.Sprintf("controller %s does not answer: %v", overview.Controller, err)
	}
	return overview, nil
}

// RemoveDeletedPools ends the deletion of each pool of state that has no instance.
func RemoveDeletedPools(ctx context.Context, client *catalog.Client, state catalog.PoolState) error {
	ctx, cancel := context.WithTimeout(ctx, catalogTimeout)
	defer cancel()
	for _, spec := range state.Specs {
		hostCount, _ := state.Records.CountHosts(spec.Name)
		// After a rebuild of the catalog, only a listing shows the instances. A pool without a ledger has never been listed.
		ledger, hasLedger := state.Records.Ledgers[spec.Name]
		if !spec.IsDeleting || hostCount > 0 || hasLedger && !ledger.IsListed {
			continue
		}
		_, err := catalog.HostPools.Update(ctx, client, func(current hostpool.Set) (hostpool.Set, error) {
			if latest, _ := current.FindSpec(spec.Name); latest.IsDeleting {
				return current.RemoveSpec(spec.Name), nil
			}
			return current, nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}
