// Package catalog maps names to VMs, allocates addresses, and keeps a summary of each VM and a
// history of events, so that listings need not ask every group.
//
// It has ShardCount Raft groups of up to VoterCount hosts. A name's hash selects its shard, and
// each shard allocates from its own part of the VM network, also for the names of a shard that has
// run out. Names and addresses are authoritative here. Summaries are copies that each VM group's
// leader publishes; no migration or failover reads or waits for them.
//
// Invariants:
//   - A name has at most one entry, and an address at most one claim.
//   - A new generation of a shard, which a forced recovery starts, allocates and resolves nothing
//     until it has been rebuilt from the replicas on every live agent (rebuild.go).
//   - Only a tombstone proves that a VM was removed. A VM without an entry gets one, under another
//     name and address if its own are taken (restore.go).
//   - The events of one VM enter the history in order and without gaps (publish.go).
package catalog

import (
	"slices"

	"github.com/zeebo/xxh3"

	"evac/internal/base/ids"
	"evac/internal/cluster/multiraft"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/format/wire"
)

const (
	// ShardCount is part of the disk format.
	ShardCount = 16
	// VoterCount is the size of each shard's group.
	VoterCount = 5
	// EventRetentionCount is how many events each shard keeps.
	EventRetentionCount = 8192
)

// The classes of rejections.
var (
	ErrNotFound    = wire.NewError("vm_not_found", "no such VM")
	ErrRemoved     = wire.NewError("vm_removed", "the VM has been removed from the catalog")
	ErrRebuilding  = wire.NewError("catalog.rebuilding", "the catalog shard is being rebuilt after a recovery, which needs an answer from every live agent")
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
	// EventSequence and EventGeneration identify the VM's latest event in the shard's history.
	EventSequence   uint64               `cbor:"3,keyasint" v1:"EventSequence"`
	EventGeneration multiraft.Generation `cbor:"10,keyasint,omitempty"`
	// IsUnconfirmed is true from a recovery until Record.Address is known to be claimed for this VM.
	IsUnconfirmed bool `cbor:"11,keyasint,omitempty"`
	// Lenders holds the other shards in which the VM may have claimed an address.
	Lenders []Shard `cbor:"12,keyasint,omitempty"`
	// ReplacedVM is set only in a query's result that describes the PendingReplacement of that VM.
	ReplacedVM ids.VMID `cbor:"320,keyasint,omitempty"`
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
	// BackedHosts have complete replicas that still fetch blocks from the object store.
	BackedHosts []ids.HostID `cbor:"185,keyasint,omitempty"`
	// LaggingHosts have replicas that the writer cannot keep up to date.
	LaggingHosts []ids.HostID `cbor:"480,keyasint,omitempty"`
	// DroppedHosts have incomplete replicas that are to be removed, such as displaced ones.
	DroppedHosts []ids.HostID `cbor:"531,keyasint,omitempty"`
	// ForkedHosts have quarantined copies with writes that a forced recovery has not kept.
	ForkedHosts []ids.HostID `cbor:"430,keyasint,omitempty"`
	// DiskSetVersion is the SetVersion of the disk's record from which the other fields were copied.
	DiskSetVersion uint64 `cbor:"520,keyasint,omitempty"`
}

// DiskReplica summarizes one replica.
type DiskReplica struct {
	_        struct{} `cbor:",toarray"`
	Host     ids.HostID
	Complete bool
}

// SetDisk copies the replica set of disk.
func (s *Summary) SetDisk(disk diskrecord.Record) {
	s.DiskLost, s.DiskReplicas, s.BackedHosts, s.ForkedHosts = disk.Lost, nil, nil, disk.ForkedHosts
	s.LaggingHosts, s.DroppedHosts, s.DiskSetVersion = disk.ListLaggingHosts(), nil, disk.SetVersion
	for _, replica := range disk.Replicas {
		s.DiskReplicas = append(s.DiskReplicas, DiskReplica{Host: replica.Host, Complete: replica.Complete})
		if replica.IsLeaving && !replica.Complete {
			s.DroppedHosts = append(s.DroppedHosts, replica.Host)
		}
		if replica.IsBacked() {
			s.BackedHosts = append(s.BackedHosts, replica.Host)
		}
	}
}

// EncodeForComparison omits DiskSetVersion, which changes with every attachment and alone justifies no write to the catalog.
func (s *Summary) EncodeForComparison() []byte {
	compared := *s
	compared.DiskSetVersion = 0
	return wire.Encode(compared)
}

// ListFullHosts returns the hosts of the complete replicas that are not backed.
func (s *Summary) ListFullHosts() []ids.HostID {
	return slices.DeleteFunc(s.ListCompleteHosts(), func(host ids.HostID) bool { return slices.Contains(s.BackedHosts, host) })
}

// ListCompleteHosts returns the hosts of the disk's complete replicas.
func (s *Summary) ListCompleteHosts() []ids.HostID {
	var hosts []ids.HostID
	for _, replica := range s.DiskReplicas {
		if replica.Complete {
			hosts = append(slices.Grow(hosts, len(s.DiskReplicas)-len(hosts)), replica.Host)
		}
	}
	return hosts
}

// IsDiskUsed reports whether the disk exists, and has had a guest, an import or an image.
func (s *Summary) IsDiskUsed() bool {
	record := &s.Record
	isEmpty := record.BootID == 0 && record.Intent == vmrecord.IntentStopped && record.ImportState == vmrecord.ImportNone && record.ImageID == 0
	return !isEmpty && record.Intent != vmrecord.IntentDeleted
}
