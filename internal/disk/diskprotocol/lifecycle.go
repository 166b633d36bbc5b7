package diskprotocol

import (
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/cluster/placement/copyrank"
	"evac/internal/network/linksched"
	"evac/internal/network/transport"
)

// RecordMessageName is the one-way message with an encoded RecordMessage. It only shortens delays.
const RecordMessageName = "disk.v4.record"

// FillEndMessageName is the one-way message with the encoded ID of a disk whose copy on the sender has just been filled or
// verified. It makes the leader poll the replicas at once, and only shortens delays.
const FillEndMessageName = "disk.v4.fill_end"

// ClosingLifetime is the time before a host's deadline from which saving its writes precedes the service of their writer.
const ClosingLifetime = 30 * time.Second

// The methods of a replica's host. Each is idempotent.
var (
	// PrepareMethod creates an empty replica, or keeps the existing one with all that it has. It returns
	// replicastore.ErrNoCapacity if the host is full or leaving.
	PrepareMethod = transport.Method[PrepareRequest, struct{}]{Name: "disk.v4.prepare", Class: linksched.ClassControl}
	// DeleteMethod deletes the replica of a deleted disk, or of one whose creation has failed.
	DeleteMethod = transport.Method[DeleteRequest, struct{}]{Name: "disk.v4.delete", Class: linksched.ClassControl}
	// ReserveGrowthMethod reserves capacity for a while, or returns placement.ErrNoCapacity.
	ReserveGrowthMethod = transport.Method[GrowthRequest, struct{}]{Name: "disk.v4.reserve_growth", Class: linksched.ClassControl}
)

// WriterMethod reports whether a device with the given attach ID runs on the called host.
var WriterMethod = transport.Method[WriterRequest, bool]{Name: "disk.v4.writer", Class: linksched.ClassControl}

// CommitPointMethod returns the commit point of the open log of the request's record, which includes every write that its writer has
// acknowledged. It is unknown unless that writer runs on the called host.
var CommitPointMethod = transport.Method[WriterRequest, CommitPointResponse]{Name: "disk.v5.commit_point", Class: linksched.ClassControl}

// CommitPointResponse has a CommitPoint if IsKnown.
type CommitPointResponse struct {
	CommitPoint diskrecord.Stamp `cbor:"1,keyasint,omitzero"`
	IsKnown     bool             `cbor:"2,keyasint,omitempty"`
}

// RecordMessage is a committed, possibly outdated record. The leader sends it to the owner and the replicas after each change.
type RecordMessage struct {
	Disk   ids.VMID          `cbor:"1,keyasint"`
	Record diskrecord.Record `cbor:"2,keyasint"`
}

// PrepareRequest precedes the creation of a disk's group, or the addition of a replica to its record.
type PrepareRequest struct {
	Disk      ids.VMID `cbor:"1,keyasint"`
	SizeBytes int64    `cbor:"2,keyasint"`
	// Version is that of the record which the addition expects. It is zero for a new disk, which may not use the host's
	// reserve of capacity, and for which a replica that has been used is ErrDiskExists.
	Version diskrecord.Version `cbor:"3,keyasint,omitzero"`
	// GroupHosts are the voters of the disk's group.
	GroupHosts []ids.HostID `cbor:"4,keyasint,omitempty"`
	// Demand decides which copies a replica of an existing disk may displace.
	Demand copyrank.Demand `cbor:"5,keyasint,omitzero"`
	// MinLifetime, if positive, lets a leaving host with that remaining lifetime accept the replica; see placement.RetainHost.
	MinLifetime time.Duration `cbor:"6,keyasint,omitempty"`
	// IsMember reports that the log names the host, whose files were lost. A new replica then has Status.MayLackEntries.
	IsMember bool `cbor:"50,keyasint,omitempty"`
}

// DeleteRequest deletes a replica.
type DeleteRequest struct {
	Disk ids.VMID `cbor:"1,keyasint"`
	// OnlyIfUnused keeps a replica that has data or a fence, and returns ErrDiskExists.
	OnlyIfUnused bool `cbor:"2,keyasint,omitempty"`
}

// GrowthRequest replaces the disk's earlier reservation. A SizeBytes of zero only cancels that.
type GrowthRequest struct {
	Disk      ids.VMID `cbor:"1,keyasint"`
	SizeBytes int64    `cbor:"2,keyasint,omitempty"`
}

// WriterRequest names a device.
type WriterRequest struct {
	Disk     ids.VMID `cbor:"1,keyasint"`
	AttachID uint64   `cbor:"2,keyasint"`
	// Record is the sender's. It reaches a writer that has missed a RecordMessage and sees no reason to read the record.
	Record diskrecord.Record `cbor:"3,keyasint,omitzero"`
}
