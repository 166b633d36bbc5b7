package catalog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"evac/internal/base/ids"
	"evac/internal/cluster/multiraft"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/format/wire"
)

const (
	// RebuildTimeout is sufficient for one call of RebuildShard.
	RebuildTimeout = 30 * time.Second
	// groupProbeTimeout exceeds the time after which a request fails with multiraft.ErrGroupUnknown.
	groupProbeTimeout      = 3 * time.Second
	maxConcurrentAdoptions = 64
)

var errRebuilt = wire.NewError("catalog.rebuilt", "the catalog shard has already been rebuilt")

// adoptCommand adds one VM of the inventory to a shard that is being rebuilt.
type adoptCommand struct {
	Summary Summary `cbor:"1,keyasint"`
	Shard   Shard   `cbor:"2,keyasint"`
	// OwnsName and OwnsAddress are false if another VM of the inventory takes precedence.
	OwnsName    bool `cbor:"3,keyasint,omitempty"`
	OwnsAddress bool `cbor:"4,keyasint,omitempty"`
	// IsProvisional lets the claim of the address yield. Versions 1 to 3 did not set it.
	IsProvisional bool `cbor:"430,keyasint,omitempty"`
}

type finishCommand struct {
	Settings settingValues `cbor:"1,keyasint,omitempty"`
	// SkippedAddressCount moves the allocation away from the addresses that the lost generation probably
	// gave to VMs of which no live agent knows.
	SkippedAddressCount uint64 `cbor:"2,keyasint,omitempty"`
	Event               Event  `cbor:"3,keyasint"`
	// ReportsReplacements appends an event for each pending replacement that the rebuild drops. Versions 1 to 3 did not set it.
	ReportsReplacements bool `cbor:"430,keyasint,omitempty"`
}

// RebuildShard completes the forced recovery of a shard that this host leads, from the replicas on all
// live agents. It reports whether it did; the VMs of the shard must then be published again.
func (c *Client) RebuildShard(ctx context.Context, shard Shard) (isRebuilt bool, err error) {
	var generation *multiraft.Generation
	c.Groups.ViewLocal(shard.GetGroup(), func(info multiraft.GroupInfo, state *multiraft.State) {
		if info.IsLeader && (shardState{State: state}).needsRebuild() {
			generation = new(state.GetGeneration())
		}
	})
	if generation == nil {
		return false, nil
	}
	found, err := c.collectInventory(ctx, shard)
	if err != nil {
		return false, err
	}
	// A removed VM can have replicas left, and must not take precedence over its successor.
	c.Groups.ViewLocal(shard.GetGroup(), func(_ multiraft.GroupInfo, state *multiraft.State) {
		maps.DeleteFunc(found.VMs, func(vm ids.VMID, _ inventoryItem) bool { return shardState{State: state}.hasTombstone(vm) })
	})
	existing, deleted := c.probeVMs(ctx, found)
	// The deletions go first, so that their events precede those of a later VM with the same name.
	for _, item := range deleted {
		if err := c.proposeCommand(ctx, shard, command{Remove: &entryKey{Name: item.Record.Spec.Name, VM: item.Record.ID}}); err != nil {
			return false, err
		}
	}
	var adoptions errgroup.Group
	adoptions.SetLimit(maxConcurrentAdoptions)
	for _, adoption := range planAdoptions(shard, existing) {
		adoptions.Go(func() error { return c.proposeCommand(ctx, shard, command{Adopt: &adoption, Generation: generation}) })
	}
	if err = adoptions.Wait(); err == nil {
		addressCount := shard.countAddresses(c.Network)
		message := fmt.Sprintf("shard %d was rebuilt with %d VMs; its earlier events can be repeated, with the same IDs", shard, len(existing))
		err = c.proposeCommand(ctx, shard, command{Generation: generation, FinishRebuild: &finishCommand{
			Settings: found.Settings, SkippedAddressCount: addressCount/4 + rand.N(addressCount/2+1), ReportsReplacements: true,
			Event: Event{ID: NewEventID(), Event: vmrecord.Event{Time: time.Now(), Type: vmrecord.EventCatalogRecovered, Message: message}},
		}})
	}
	if errors.Is(err, errRebuilt) {
		err = nil
	}
	return err == nil, err
}

// RemoveDestroyedVMs repeats the probe of RebuildShard for the entries that no VM has confirmed since, if this host leads
// shard. The hosts that have the tombstones of their groups may have been down during the rebuild.
func (c *Client) RemoveDestroyedVMs(ctx context.Context, shard Shard) (err error) {
	unconfirmed := newInventory()
	c.Groups.ViewLocal(shard.GetGroup(), func(info multiraft.GroupInfo, state *multiraft.State) {
		if !info.IsLeader || state.GetGeneration() == 0 || (shardState{State: state}).needsRebuild() {
			return
		}
		state.Scan(entryPrefix, func(_ string, data []byte) bool {
			var entry Entry
			if entry, err = wire.Decode[Entry](data); err == nil && entry.IsUnconfirmed {
				unconfirmed.addItem(inventoryItem{Summary: entry.Summary})
			}
			return err == nil
		})
	})
	for vm, item := range unconfirmed.VMs {
		c.Groups.AddHints(vm.GetGroup(ids.KindVM), item.Voters)
	}
	_, deleted := c.probeVMs(ctx, unconfirmed)
	for _, item := range deleted {
		err = errors.Join(err, c.Remove(ctx, item.Record.Spec.Name, item.Record.ID, nil))
	}
	return err
}

// probeVMs returns the VMs whose groups were destroyed as deleted. It omits a creation that none of its
// chosen voters has heard of. Every other VM may exist, even if its creation seems unfinished.
func (c *Client) probeVMs(ctx context.Context, found inventory) (existing, deleted []inventoryItem) {
	ctx, cancel := context.WithTimeout(ctx, groupProbeTimeout)
	defer cancel()
	var mu sync.Mutex
	var probes sync.WaitGroup
	for vm, item := range found.VMs {
		probes.Go(func() {
			_, err := c.Groups.GetGroupInfo(ctx, vm.GetGroup(ids.KindVM))
			mu.Lock()
			defer mu.Unlock()
			if errors.Is(err, multiraft.ErrGroupNotFound) {
				deleted = append(deleted, item)
			} else if item.Record.Revision > 0 || !errors.Is(err, multiraft.ErrGroupUnknown) {
				existing = append(existing, item)
			}
		})
	}
	probes.Wait()
	return existing, deleted
}

// comparePrecedence orders the VM first that keeps a name which both have. One with a replica precedes
// one that only an outdated entry may name, and a later creation precedes an earlier one.
func comparePrecedence(a, b inventoryItem) int {
	if a.HasReplica != b.HasReplica {
		if a.HasReplica {
			return -1
		}
		return 1
	}
	return cmp.Or(b.Record.CreateTime.Compare(a.Record.CreateTime), cmp.Compare(a.Record.ID, b.Record.ID))
}

// planAdoptions gives an address to the claim of the latest generation, as gateways do.
func planAdoptions(shard Shard, items []inventoryItem) (adoptions []adoptCommand) {
	slices.SortFunc(items, comparePrecedence)
	nameOwners, addressOwners := map[string]ids.VMID{}, map[netip.Addr]vmrecord.Record{}
	for _, item := range items {
		record := item.Record
		nameOwners[record.Spec.Name] = cmp.Or(nameOwners[record.Spec.Name], record.ID)
		if owner, isOwned := addressOwners[record.Address]; !isOwned || record.AddressGeneration > owner.AddressGeneration {
			addressOwners[record.Address] = record
		}
	}
	for _, item := range items {
		record := item.Record
		adoptions = append(adoptions, adoptCommand{
			Summary: item.Summary, Shard: shard, IsProvisional: true,
			OwnsName: nameOwners[record.Spec.Name] == record.ID, OwnsAddress: addressOwners[record.Address].ID == record.ID,
		})
	}
	return adoptions
}

func (s shardState) needsRebuild() bool {
	return uint64(s.GetGeneration()) != s.getCounter(rebuiltGenerationKey)
}

// adoptVM is idempotent, and the adoptions of one plan commute.
func (s shardState) adoptVM(request adoptCommand) error {
	record := request.Summary.Record
	if s.hasTombstone(record.ID) {
		return nil
	}
	// No live agent knows the group of this unfinished creation. If the lost generation has acknowledged it,
	// the VM restores its entry when its hosts return, so it must not get a tombstone.
	if record.Revision == 0 {
		return s.forgetCreation(record.ID)
	}
	if request.OwnsAddress && request.Shard.allocatesAddress(record.Address) {
		if s.putClaim(record.Address, record.ID); request.IsProvisional {
			s.Put(provisionalPrefix+record.Address.String(), []byte(record.ID.String()))
		}
	}
	if GetShard(record.Spec.Name) != request.Shard {
		return nil
	}
	entry, err := s.restoreEntry(request.Summary)
	if err != nil {
		return err
	}
	s.deleteEntry(entry)
	name := entry.Record.Spec.Name
	if request.OwnsName {
		name = record.Spec.Name
	}
	if finalName, isStaging := parseStagingName(name); isStaging {
		name = s.findConflictName(finalName)
	}
	if err := s.vacateName(name); err != nil {
		return err
	}
	entry.mergeSummary(request.Summary)
	entry.Record.Spec.Name, entry.IsUnconfirmed = name, true
	// The lost generation may have acknowledged the creation.
	if entry.State == EntryCreating {
		entry.State = EntryActive
	}
	s.putEntry(entry)
	return nil
}

func (s shardState) forgetCreation(vm ids.VMID) error {
	entry, err := s.getEntryByID(vm)
	if errors.Is(err, ErrNotFound) {
		return nil
	}
	if err == nil && entry.State == EntryCreating {
		s.releaseAddresses(vm)
		s.deleteEntry(entry)
	}
	return err
}

func (s shardState) finishRebuild(request finishCommand) error {
	settings, err := s.listSettings()
	if err != nil {
		return err
	}
	settings.mergeNewer(request.Settings)
	for name, value := range settings {
		s.Put(settingPrefix+name, wire.Encode(value))
	}
	s.Put(nextAddressKey, wire.Encode(s.getCounter(nextAddressKey)+request.SkippedAddressCount))
	s.Put(rebuiltGenerationKey, wire.Encode(s.GetGeneration()))
	s.endAllReplacements(request.ReportsReplacements)
	s.appendEvent(request.Event)
	return nil
}
