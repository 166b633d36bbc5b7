package catalog

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/membership"
	"evac/internal/cluster/multiraft"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/format/wire"
	"evac/internal/network/linksched"
	"evac/internal/network/transport"
)

const inventoryTimeout = 5 * time.Second

var inventoryMethod = transport.Method[Shard, inventory]{Name: "catalog.inventory", Class: linksched.ClassControl}

// inventory is what the replicas on some hosts say about the names and addresses of one shard. It needs
// no quorum, so any part may be outdated.
type inventory struct {
	VMs      map[ids.VMID]inventoryItem `cbor:"1,keyasint,omitempty"`
	Settings settingValues              `cbor:"2,keyasint,omitempty"`
	// Guests describes the VMs that run on the host. Voters holds their last known voters that are down.
	Guests []Summary `cbor:"3,keyasint,omitempty"`
	// Replacements has those that are pending in a replica of the shard.
	Replacements []PendingReplacement `cbor:"4,keyasint,omitempty"`

	// silentHosts are the live agents whose parts a merged inventory lacks.
	silentHosts []ids.HostID
}

type inventoryItem struct {
	Summary `cbor:"1,keyasint"`
	// HasReplica is false if only catalog entries or a guest name the VM.
	HasReplica bool `cbor:"2,keyasint,omitempty"`
}

func newInventory() inventory {
	return inventory{VMs: map[ids.VMID]inventoryItem{}, Settings: settingValues{}}
}

func (i inventory) addItem(item inventoryItem) {
	if existing, isKnown := i.VMs[item.Record.ID]; isKnown {
		// The hosts answer in no order, so of two summaries with one configuration the later replica set prevails.
		if item.ConfigIndex == existing.ConfigIndex && item.DiskSetVersion < existing.DiskSetVersion {
			existing, item = item, existing
		}
		existing.mergeSummary(item.Summary)
		item = inventoryItem{Summary: existing.Summary, HasReplica: existing.HasReplica || item.HasReplica}
	}
	i.VMs[item.Record.ID] = item
}

// ServeInventory answers the shards that are being rebuilt. listGuests returns the record of each local guest.
func (c *Client) ServeInventory(listGuests func() []vmrecord.Record) {
	inventoryMethod.Handle(c.Transport, func(_ context.Context, _ ids.HostID, shard Shard) (inventory, error) {
		return c.buildLocalInventory(shard, listGuests())
	})
}

func (s Shard) grantsNameOrAddress(record vmrecord.Record) bool {
	return GetShard(record.Spec.Name) == s || s.allocatesAddress(record.Address)
}

func (c *Client) buildLocalInventory(shard Shard, guests []vmrecord.Record) (inventory, error) {
	local := newInventory()
	local.Replacements = c.ListPendingReplacements(shard)
	for _, record := range guests {
		if shard.grantsNameOrAddress(record) {
			record.Events = nil
			voters := slices.DeleteFunc(c.Groups.GetHints(record.ID.GetGroup(ids.KindVM)), func(host ids.HostID) bool {
				member, _ := c.Members.GetMember(host)
				return member.Alive
			})
			local.Guests = append(local.Guests, Summary{Record: record, Voters: voters})
		}
	}
	if shard == settingsShard {
		local.Settings, _ = c.settings.getLatestValues()
	}
	for _, info := range c.Groups.ListLocalGroups() {
		items, err := c.listLocalItems(info.Group)
		if err != nil {
			return inventory{}, fmt.Errorf("read group %s: %w", info.Group, err)
		}
		for _, item := range items {
			if shard.grantsNameOrAddress(item.Record) {
				local.addItem(item)
			}
		}
	}
	return local, nil
}

// listLocalItems returns the VMs that the local replica of group describes.
func (c *Client) listLocalItems(group ids.GroupID) (items []inventoryItem, err error) {
	switch vm := ids.VMID(group.Key); group.Kind {
	case ids.KindVM:
		if record, info, isFound := vmrecord.Type.GetLocal(c.Groups, vm); isFound {
			record.Events = nil
			summary := Summary{Record: record, Voters: info.Voters, ConfigIndex: info.ConfigIndex}
			disk, _, _ := diskrecord.Type.GetLocal(c.Groups, vm)
			summary.SetDisk(disk)
			items = append(items, inventoryItem{Summary: summary, HasReplica: true})
		}
	case ids.KindCatalog:
		c.Groups.ViewLocal(group, func(_ multiraft.GroupInfo, state *multiraft.State) {
			state.Scan(entryPrefix, func(_ string, data []byte) bool {
				var entry Entry
				entry, err = wire.Decode[Entry](data)
				items = append(items, inventoryItem{Summary: entry.Summary})
				return err == nil
			})
		})
	}
	return items, err
}

// collectInventory merges the inventories of the live agents. The error names those that did not answer.
func (c *Client) collectInventory(ctx context.Context, shard Shard) (inventory, error) {
	ctx, cancel := context.WithTimeout(ctx, inventoryTimeout)
	defer cancel()
	agents := membership.ListAgents(c.Members)
	parts, errs := make([]inventory, len(agents)), make([]error, len(agents))
	var calls sync.WaitGroup
	for index, host := range agents {
		calls.Go(func() {
			if parts[index], errs[index] = inventoryMethod.Call(ctx, c.Transport, host, shard); errs[index] != nil {
				member, _ := c.Members.GetMember(host)
				errs[index] = fmt.Errorf("host %s has not reported its VMs: %w", member.Name, errs[index])
			}
		})
	}
	calls.Wait()
	merged := newInventory()
	for index, part := range parts {
		if errs[index] != nil {
			merged.silentHosts = append(merged.silentHosts, agents[index])
		}
		merged.Settings.mergeNewer(part.Settings)
		merged.Replacements = append(merged.Replacements, part.Replacements...)
		for _, item := range part.VMs {
			merged.addItem(item)
		}
	}
	// A guest counts only if it is all that is left of its VM.
	for _, part := range parts {
		for _, guest := range part.Guests {
			if _, isKnown := merged.VMs[guest.Record.ID]; !isKnown {
				merged.addItem(inventoryItem{Summary: guest})
			}
		}
	}
	for vm, item := range merged.VMs {
		c.Groups.AddHints(vm.GetGroup(ids.KindVM), item.Voters)
	}
	return merged, errors.Join(errs...)
}

// Discovery is what the replicas on the live agents say. It needs no quorum of any group, so any part may be outdated.
type Discovery struct {
	// VMs has the newest summary of each VM, also of some that have been deleted.
	VMs []Summary
	// Replacements has those that are pending in any replica, some of them repeatedly.
	Replacements []PendingReplacement
	// SilentHosts did not answer for some shard.
	SilentHosts []ids.HostID
}

// DiscoverVMs asks every live agent.
func (c *Client) DiscoverVMs(ctx context.Context) (discovery Discovery) {
	inventories, _ := collectFromShards(ctx, func(ctx context.Context, shard Shard) ([]inventory, error) {
		found, _ := c.collectInventory(ctx, shard) // The error only describes silentHosts.
		maps.DeleteFunc(found.VMs, func(_ ids.VMID, item inventoryItem) bool { return GetShard(item.Record.Spec.Name) != shard })
		return []inventory{found}, nil
	})
	for _, found := range inventories {
		for _, item := range found.VMs {
			discovery.VMs = append(discovery.VMs, item.Summary)
		}
		discovery.Replacements = append(discovery.Replacements, found.Replacements...)
		discovery.SilentHosts = append(discovery.SilentHosts, found.silentHosts...)
	}
	slices.Sort(discovery.SilentHosts)
	discovery.SilentHosts = slices.Compact(discovery.SilentHosts)
	return discovery
}
