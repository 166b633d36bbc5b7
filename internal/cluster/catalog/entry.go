// Package catalog maps names to VMs, allocates addresses, and keeps a summary of each VM and a
// history of events, so that listings need not ask every group.
//
// It has ShardCount Raft groups of up to VoterCount hosts. A name's hash selects its shard, and
// each shard allocates from its own part of the VM network. Names and addresses are authoritative
// here. Summaries are copies that each VM group's leader publishes; no migration or failover
// reads or waits for them.
package catalog

import (
	"net/netip"

	"github.com/zeebo/xxh3"

	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/format/wire"
)

const (
	// ShardCount is part of the disk format.
	ShardCount = 16
	// VoterCount is the size of each shard's group.
	VoterCount = 5
	// eventRetentionCount is how many events each shard keeps.
	eventRetentionCount = 8192
)

// The classes of rejections.
var (
	ErrNotFound    = wire.NewError("vm_not_found", "no such VM")
	ErrRemoved     = wire.NewError("vm_removed", "the VM has been removed from the catalog")
	ErrNoAddresses = wire.NewError("no_addresses", "no free address in the VM network")
)

// Shard is an index below ShardCount.
type Shard uint64

// GetShard returns the shard that holds name.
func GetShard(name string) Shard { return Shard(xxh3.HashString(name) % ShardCount) }

// GetGroup returns the shard's Raft group.
func (s Shard) GetGroup() ids.GroupID { return ids.GroupID{Kind: ids.KindCatalog, Key: uint64(s)} }

// ListGroups returns the groups of all shards.
func ListGroups() []ids.GroupID {
	groups := make([]ids.GroupID, ShardCount)
	for shard := range Shard(ShardCount) {
		groups[shard] = shard.GetGroup()
	}
	return groups
}

// EntryState is the progress of a VM's creation.
type EntryState uint8

// An entry leaves EntryCreating exactly once. A create is acknowledged only in EntryActive, so
// whatever belongs to an entry in EntryAbandoned can be deleted.
const (
	EntryCreating EntryState = iota
	EntryActive
	EntryAbandoned
)

// Entry is the catalog's knowledge of one VM.
type Entry struct {
	State   EntryState `cbor:"1,keyasint" v1:"State"`
	Summary `cbor:"2,keyasint" v1:"*"`
	// EventSequence is the sequence number of the VM's latest event in the shard's history.
	EventSequence uint64 `cbor:"3,keyasint" v1:"EventSequence"`
}

// Summary is a copy of the state of a VM's groups.
type Summary struct {
	Record vmrecord.Record `cbor:"1,keyasint" v1:"Record"`
	// Leader and Voters describe the VM group. The other two groups converge to the same hosts.
	Leader       ids.HostID    `cbor:"2,keyasint,omitempty" v1:"Leader"`
	Voters       []ids.HostID  `cbor:"3,keyasint" v1:"Voters"`
	ConfigIndex  uint64        `cbor:"4,keyasint,omitempty" v1:"ConfigIndex"`
	DiskReplicas []DiskReplica `cbor:"5,keyasint,omitempty" v1:"DiskReplicas"`
	DiskLost     bool          `cbor:"6,keyasint,omitempty" v1:"DiskLost"`
	// GroupsConverged is true if all three groups have exactly Voters and no learners.
	GroupsConverged bool `cbor:"7,keyasint,omitempty" v1:"GroupsConverged"`
}

// DiskReplica summarizes one replica.
type DiskReplica struct {
	_        struct{} `cbor:",toarray"`
	Host     ids.HostID
	Complete bool
}

// Event is an event in a shard's history. VM is empty for host events.
type Event struct {
	VM             string `cbor:"1,keyasint,omitempty" v1:"VM"`
	vmrecord.Event `cbor:"2,keyasint" v1:"*"`
	// Demand is set for capacity_needed and host_revoked.
	Demand *Demand `cbor:"3,keyasint,omitempty" v1:"Demand"`
}

func newVMEvent(spec vmrecord.Spec, event vmrecord.Event) Event {
	converted := Event{VM: spec.Name, Event: event}
	if event.Type == vmrecord.EventCapacityNeeded {
		converted.Demand = &Demand{MemoryBytes: spec.MemoryBytes}
	}
	return converted
}

// getAddress returns the shard's address with the given index, or false past the end of network.
// The first ShardCount addresses and the broadcast address are not used.
func (s Shard) getAddress(network netip.Prefix, index uint64) (netip.Addr, bool) {
	offset := (index+1)*ShardCount + uint64(s)
	if !network.Addr().Is4() || offset >= 1<<(32-network.Bits())-1 {
		return netip.Addr{}, false
	}
	address := network.Masked().Addr().As4()
	for position := range address {
		address[position] |= byte(offset >> (24 - 8*position))
	}
	return netip.AddrFrom4(address), true
}

// SetDisk copies the replica set of disk.
func (s *Summary) SetDisk(disk diskrecord.Record) {
	s.DiskLost, s.DiskReplicas = disk.Lost, nil
	for _, replica := range disk.Replicas {
		s.DiskReplicas = append(s.DiskReplicas, DiskReplica{Host: replica.Host, Complete: replica.Complete})
	}
}

// ListCompleteHosts returns the hosts of the disk's complete replicas.
func (s *Summary) ListCompleteHosts() []ids.HostID {
	var hosts []ids.HostID
	for _, replica := range s.DiskReplicas {
		if replica.Complete {
			hosts = append(hosts, replica.Host)
		}
	}
	return hosts
}
