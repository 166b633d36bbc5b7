package poolcontrol

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/cluster/catalog"
	"evac/internal/cluster/catalog/hostpool"
	"evac/internal/cluster/hoststate"
	"evac/internal/cluster/placement"
	"evac/internal/control/hostcontrol"
	"evac/internal/control/poolcontrol/planner"
	"evac/internal/network/linksched"
	"evac/internal/network/transport"
)

const (
	// reportInterval is the longest time for which a host holds its report back.
	reportInterval = 2 * time.Second
	// changeCheckInterval is the period at which it looks for a notice meanwhile.
	changeCheckInterval = 100 * time.Millisecond
	maxRefusalCount     = 1000
)

// reportMethod returns when the host's summary differs from the request, and at the latest after reportInterval.
var reportMethod = transport.Method[*summary, planner.Host]{Name: "pool.report", Class: linksched.ClassControl}

// JoinMethod commits the join of a new pool host, and returns the ID of its instance. Every agent serves it.
var JoinMethod = transport.Method[hostpool.Join, string]{Name: "pool.join", Class: linksched.ClassControl}

// summary is the part of a report whose change is urgent.
type summary struct {
	Condition     planner.Condition `cbor:"1,keyasint,omitempty"`
	HasUnplacedVM bool              `cbor:"2,keyasint,omitempty"`
}

func summarizeReport(host planner.Host) summary {
	return summary{host.Condition, host.UnplacedBytes > 0}
}

// Reporter describes the local host to the leading controller. Every agent has one.
type Reporter struct {
	host *hostcontrol.Controller
	// instance is empty unless a pool has launched the host.
	instance string

	mu sync.Mutex
	// refusals is keyed by the name of the VM.
	refusals map[string]refusal
}

type refusal struct {
	size planner.Resources
	time time.Time
}

// StartReporter registers the methods that every agent serves.
func StartReporter(host *hostcontrol.Controller, instance string) *Reporter {
	r := &Reporter{host: host, instance: instance, refusals: map[string]refusal{}}
	reportMethod.Handle(host.Transport, r.handleReport)
	JoinMethod.Handle(host.Transport, func(ctx context.Context, from ids.HostID, join hostpool.Join) (string, error) {
		join.Host = from
		return JoinPool(ctx, host.Catalog, join)
	})
	return r
}

// JoinPool is JoinMethod. Until it has succeeded, the host must take no work. hostpool.ErrJoinRefused is final.
func JoinPool(ctx context.Context, client *catalog.Client, join hostpool.Join) (instanceID string, err error) {
	state, err := client.ReadPoolState(ctx)
	if err != nil {
		return "", err
	}
	instance, err := state.Records.FindJoiningInstance(join)
	if err != nil {
		return "", err
	}
	join.Instance = instance.ID
	if err := errors.Join(client.ChangePools(ctx, hostpool.Lease{}, hostpool.Change{Join: &join})); err != nil {
		return "", fmt.Errorf("join host pool %s: %w", instance.Pool, err)
	}
	return instance.ID, nil
}

// RecordRefusal makes a VM that was not created for lack of capacity a part of the demand, for planner.RefusalRetention.
func (r *Reporter) RecordRefusal(vm string, size planner.Resources) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.dropOldRefusalsLocked(); len(r.refusals) < maxRefusalCount {
		r.refusals[vm] = refusal{size, time.Now()}
	}
}

func (r *Reporter) dropOldRefusalsLocked() {
	maps.DeleteFunc(r.refusals, func(_ string, refused refusal) bool { return time.Since(refused.time) > planner.RefusalRetention })
}

func (r *Reporter) listRefusals() (sizes []planner.Resources) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.dropOldRefusalsLocked()
	for _, vm := range slices.Sorted(maps.Keys(r.refusals)) {
		sizes = append(sizes, r.refusals[vm].size)
	}
	return sizes
}

// classifyHost takes both states of the local host. Only the first tells a cloud's advice from the host's health.
func classifyHost(own hostcontrol.State, shared hoststate.State, now time.Time) planner.Condition {
	switch {
	case !own.Deadline.IsZero() && now.After(own.Deadline):
		return planner.Overdue
	case !own.Deadline.IsZero():
		return planner.Revoked
	case shared.Departure == hoststate.Exiting:
		return planner.Exiting
	case own.Draining:
		return planner.Draining
	case own.IsLastResort:
		return planner.Recommended
	case own.Cordoned:
		return planner.Cordoned
	case shared.Departure == hoststate.AdvisoryDrain:
		return planner.Unhealthy
	}
	return planner.Ready
}

func (r *Reporter) getSummary() summary {
	shared := hoststate.View{Members: r.host.Members, Liveness: r.host.Liveness}.GetState(r.host.Transport.GetHost())
	return summary{classifyHost(r.host.GetState(), shared, time.Now()), r.host.Evacuator.GetUnplacedBytes() > 0}
}

func (r *Reporter) handleReport(ctx context.Context, _ ids.HostID, known *summary) (planner.Host, error) {
	for deadline := time.Now().Add(reportInterval); known != nil && *known == r.getSummary() && time.Now().Before(deadline); {
		if err := workqueue.Sleep(ctx, changeCheckInterval); err != nil {
			return planner.Host{}, err
		}
	}
	load := r.host.GetLoad()
	report := planner.Host{
		ID: r.host.Transport.GetHost(), Name: r.host.Name, Instance: r.instance, Condition: r.getSummary().Condition,
		Capacity:     planner.Resources{MemoryBytes: load.Memory.CapacityBytes, DiskBytes: load.DiskBytes},
		Used:         planner.Resources{MemoryBytes: load.Memory.UsedBytes, DiskBytes: load.DiskUsedBytes},
		ReserveBytes: load.Memory.ReserveBytes, UnplacedBytes: load.UnplacedBytes, Refused: r.listRefusals(),
	}
	if report.UnplacedBytes > 0 {
		report.Unplaced = slices.Sorted(maps.Values(r.host.GetStatus(hostcontrol.StatusRequest{}).UnplacedVMs))
	}
	diskLoad, err := placement.DiskLoadMethod.Call(ctx, r.host.Transport, report.ID, placement.DiskLoadRequest{})
	if err != nil {
		return planner.Host{}, err
	}
	// Other hosts take over the copies of a read-only volume.
	if usage := r.host.Disks.GetUsage(); usage.WriteError == nil {
		report.Replicas, report.AvailableDiskBytes = usage.Replicas, diskLoad.GetAvailableBytes()
	}
	if cpu := load.Memory.CPU; cpu.Host != nil {
		report.Platform, report.GuestCPUCount = cpu.Host.Platform, cpu.UsedCount
	}
	if report.Condition == planner.Draining || report.Condition == planner.Overdue {
		report.IsReleased = hostcontrol.ValidateEmpty(r.host.GetStatus(hostcontrol.StatusRequest{})) == nil
	}
	return report, nil
}
