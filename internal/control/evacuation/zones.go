package evacuation

import (
	"context"
	"slices"
	"sync"
	"time"

	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/cluster/catalog"
	"evac/internal/cluster/catalog/addresspool"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/cluster/placement"
	"evac/internal/control/supervisor"
	"evac/internal/memory/migration"
	"evac/internal/network/linksched"
	"evac/internal/network/transport"
)

// This file keeps anti-affinity groups spread over zones. See journal/migration/zone-spread.md.

const (
	zoneCheckInterval = 15 * time.Second
	// zoneMoveTimeout bounds the wait for one host's moves. They continue afterwards.
	zoneMoveTimeout = time.Minute
)

type zoneMove struct {
	Key   migration.Key `cbor:"1,keyasint"`
	Zones []string      `cbor:"2,keyasint"`
}

var zoneMoveMethod = transport.Method[zoneMove, bool]{Name: "evacuation.move-to-zones", Class: linksched.ClassControl}

// StartZoneRepair evens out the groups while this host leads the first catalog shard. It is called once.
func (e *Evacuator) StartZoneRepair(client *catalog.Client) {
	zoneMoveMethod.Handle(e.Transport, e.handleZoneMove)
	e.group.Go(func() {
		for workqueue.Sleep(e.ctx, workqueue.AlignDelay(zoneCheckInterval)) == nil {
			if info, _ := e.Groups.GetLocalInfo(catalog.Shard(0).GetGroup()); info.IsLeader && !e.IsRebalancingPaused() {
				e.repairZones(client)
			}
		}
	})
}

// repairZones moves one VM of each uneven group, and one VM of each host at a time.
func (e *Evacuator) repairZones(client *catalog.Client) {
	ctx, cancel := context.WithTimeout(e.ctx, zoneMoveTimeout)
	defer cancel()
	zones := placement.ListUsableZones(e.Placer.Members)
	if len(zones) < 2 {
		return
	}
	// A missing member would make its zone look empty.
	records, err := client.ViewGroupedVMs(ctx)
	if err != nil {
		return
	}
	moves := map[ids.HostID][]zoneMove{}
	for _, spread := range placement.ComputeSpreads(records, e.Placer.Members) {
		fullest, targets := spread.FindImbalance(zones)
		if len(targets) > 0 && !slices.ContainsFunc(spread[fullest], func(record vmrecord.Record) bool { return record.Migration != nil }) {
			record, targets := selectZoneMove(spread[fullest], targets, client.GetAddressPools())
			moves[record.Owner.Host] = append(moves[record.Owner.Host], zoneMove{migration.Key{VM: record.ID, Epoch: record.Epoch}, targets})
		}
	}
	var calls sync.WaitGroup
	for host, hostMoves := range moves {
		calls.Go(func() {
			for _, move := range hostMoves {
				_, _ = zoneMoveMethod.Call(ctx, e.Transport, host, move) // The next check repeats it.
			}
		})
	}
	calls.Wait()
}

// selectZoneMove returns which of members should move, and to which of zones. A move to a home zone comes first.
func selectZoneMove(members []vmrecord.Record, zones []string, pools addresspool.Set) (vmrecord.Record, []string) {
	members = slices.SortedStableFunc(slices.Values(members), func(a, b vmrecord.Record) int {
		return compareForQuietMove(supervisor.InstanceStatus{Record: a}, supervisor.InstanceStatus{Record: b})
	})
	for _, record := range members {
		if homeZone := pools.GetHomeZone(record.Address); slices.Contains(zones, homeZone) {
			return record, []string{homeZone}
		}
	}
	return members[0], zones
}

// handleZoneMove reports whether the VM has left. The move is optional, so it yields to evacuations.
func (e *Evacuator) handleZoneMove(_ context.Context, _ ids.HostID, move zoneMove) (bool, error) {
	instance, err := e.Supervisor.GetInstanceStatus(move.Key)
	if err != nil || e.isLeaving() || e.Liveness.IsAnyHostMigrating() {
		return false, err
	}
	demand := supervisor.GetDemand(instance.Record, false)
	demand.Zones, demand.NeedsZones = move.Zones, true
	return e.moveForGroup(instance, demand), nil
}

// mayLeaveZone reports whether record's VM may go to a standby holder in zone. A member of an anti-affinity group
// stays in its own zone, unless whole copies of the host's VMs would take more than half of the time left.
func (e *Evacuator) mayLeaveZone(record vmrecord.Record, zone string) bool {
	zones := e.Placer.ListPreferredZones(supervisor.GetDemand(record, true))
	if zones == nil || slices.Contains(zones, zone) || !slices.Contains(placement.ListUsableZones(e.Placer.Members), zones[0]) {
		return true
	}
	copyTime := computeLinkTime(e.Supervisor.Ledger.GetMemoryLoad().UsedBytes, float64(e.Link.GetRate()))
	e.mu.Lock()
	defer e.mu.Unlock()
	return !e.deadline.IsZero() && 2*copyTime > time.Until(e.deadline)
}
