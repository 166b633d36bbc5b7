package checkpointer

import (
	"cmp"
	"slices"

	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/cluster/placement/copyrank"
)

// uploaderCost orders the replicas of a disk.
type uploaderCost uint8

const (
	costFull uploaderCost = iota
	// costPartial is that of a replica which lacks some writes, and so cannot rewrite the checkpoint.
	costPartial
	costLeaving
	costSilent
)

// OrderUploaders returns the replicas of record that may be able to upload, best first.
func (c *Client) OrderUploaders(disk ids.VMID, record diskrecord.Record) []ids.HostID {
	return orderUploaders(disk, record, func(host ids.HostID) uploaderCost {
		_, isMember := c.node.Hosts.Members.GetMember(host)
		switch state := c.node.Hosts.GetState(host); {
		case !isMember || state.IsSuspect():
			return costSilent
		case state.IsLeaving():
			return costLeaving
		}
		return costFull
	})
}

func orderUploaders(disk ids.VMID, record diskrecord.Record, getHostCost func(ids.HostID) uploaderCost) (hosts []ids.HostID) {
	costs := map[ids.HostID]uploaderCost{}
	for _, replica := range record.Replicas {
		// With a log, only the replica itself knows whether the checkpoint covers its holes.
		receivesEntries := record.Log.IsEnabled && (!record.Log.IsOpen() || record.Log.HasMember(replica.Host))
		if !replica.Complete && !receivesEntries {
			continue
		}
		hosts, costs[replica.Host] = append(hosts, replica.Host), getHostCost(replica.Host)
		if !replica.Complete || replica.IsBacked() {
			costs[replica.Host] = max(costs[replica.Host], costPartial)
		}
	}
	slices.SortFunc(hosts, func(a, b ids.HostID) int {
		return cmp.Or(cmp.Compare(costs[a], costs[b]), cmp.Compare(uint64(a)^uint64(disk), uint64(b)^uint64(disk)))
	})
	return hosts
}

// listPrecedingUploaders returns the replicas that are preferred to the local one.
func (c *Client) listPrecedingUploaders(disk ids.VMID, record diskrecord.Record) []ids.HostID {
	hosts := c.OrderUploaders(disk, record)
	return hosts[:max(slices.Index(hosts, c.node.Transport.GetHost()), 0)]
}

func (c *Client) isLeaving() bool {
	return c.node.Hosts.GetState(c.node.Transport.GetHost()).IsLeaving()
}

func (c *Client) getRank(record diskrecord.Record) copyrank.Rank {
	return computeRank(record, func(host ids.HostID) bool { return c.node.Hosts.GetState(host).IsStable() })
}

// computeRank returns the rank that a current checkpoint has among the copies of a disk: the second beside one complete
// replica on a stable host, and the first if no such host has even begun a rebuild.
func computeRank(record diskrecord.Record, isStable func(ids.HostID) bool) copyrank.Rank {
	hasHadSecondReplica := len(record.Replicas) > 1 || record.RemovalVersion > 0 // A cluster of one host would upload without pause.
	lasting := slices.DeleteFunc(record.ListCompleteHosts(), func(host ids.HostID) bool { return !isStable(host) })
	switch {
	case hasHadSecondReplica && len(lasting) == 1:
		return copyrank.Second
	case !slices.ContainsFunc(record.ListHosts(), isStable):
		return copyrank.First
	}
	return copyrank.Third
}

// MayUseObjectStore reports whether the local replica uploads. A leaving host spends its link on its guests and on
// the copies that replace it, unless the disk has no staying host.
func (c *Client) MayUseObjectStore(record diskrecord.Record) bool {
	return !c.isLeaving() || c.getRank(record) == copyrank.First
}
