package drillcmd

import (
	"context"
	"fmt"
	"io"
	"time"

	"evac/internal/cluster/catalog/hostpool"
	"evac/internal/control/poolcontrol/provider/local"
	"evac/internal/testing/drill/scenario"
	"evac/internal/testing/drill/testbed"
)

const (
	devControllerCount = 3
	// devControllerBytes is the memory and the disk of a controller, on which no VM fits.
	devControllerBytes = 4096
	devSpotNotice      = 30 * time.Second
	maxDevLaunchDelay  = time.Minute
)

func (o *devOptions) validateHostPool() (errs []error) {
	if o.launchDelay < 0 || o.launchDelay > maxDevLaunchDelay {
		errs = append(errs, fmt.Errorf("--launch-delay %v must be between 0s and %v", o.launchDelay, maxDevLaunchDelay))
	}
	if o.spotLifetime != 0 && (o.spotLifetime < devSpotNotice || !o.hasHostPool) {
		errs = append(errs, fmt.Errorf("--spot-lifetime %v needs --host-pool, and must be at least %v", o.spotLifetime, devSpotNotice))
	}
	if o.hasHostPool && o.zoneCount > devControllerCount {
		errs = append(errs, fmt.Errorf("--zones %d must be at most %d with --host-pool", o.zoneCount, devControllerCount))
	}
	return errs
}

func (o *devOptions) buildHostPool(host scenario.Host) *scenario.HostPool {
	spec := scenario.NewPoolSpec(2 * o.hostCount)
	spec.Limits.MinHosts, spec.Timing.ConsolidateAfter, spec.Timing.ReturnToSpotAfter = o.hostCount, time.Minute, time.Minute
	// These prices are examples, so that evac cost and the dashboard have something to show.
	spec.Prices = map[string]hostpool.Price{scenario.PoolInstanceType: {Spot: 0.04, OnDemand: 0.12}}
	return &scenario.HostPool{Host: host, Spec: spec, LaunchDelay: o.launchDelay, MeanSpotLifetime: o.spotLifetime, Notice: devSpotNotice}
}

// startDevCloud returns when the pool of config has its hosts.
func startDevCloud(ctx context.Context, cluster *testbed.Cluster, config devConfig, log io.Writer) (stop func(), err error) {
	machines, err := cluster.NewPoolMachines(config.HostPool.Host, func(err error) { fmt.Fprintln(log, err) })
	if err != nil {
		return nil, err
	}
	cloud, stop, err := machines.StartCloud(ctx, *config.HostPool, config.Hosts, local.Config{Machines: machines, Seed: uint64(time.Now().UnixNano())})
	if err == nil {
		cloud.SetReclaims(config.HostPool.MeanSpotLifetime, config.HostPool.Notice)
	}
	return stop, err
}
