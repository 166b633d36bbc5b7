package diskprotocol

import (
	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/format/wire"
	"evac/internal/network/linksched"
	"evac/internal/network/transport"
)

var (
	// ReadMethod takes a replicastore.EncodeMessage of a ReadRequest, and returns one of a ReadResponse and Count blocks.
	// A block without a proof is Unavailable. One that is Corrupt has a proof, but has lost its value.
	ReadMethod = transport.RawMethod{Name: "disk.v4.read", Class: linksched.ClassGuestIO}
	// ErrLinkBusy answers a ReadRequest whose guest has used up its share of the replica's link. The reader should repeat it.
	ErrLinkBusy = wire.NewError("disk.link_busy", "guest has used up its share of the replica host's link")
	// AllocationMethod lists the extents that may have a non-zero byte. It reads no blocks.
	AllocationMethod = transport.Method[AllocationRequest, AllocationResponse]{Name: "disk.v4.allocation", Class: linksched.ClassGuestIO}
)

// ReadRequest reads Count blocks from First on, as of the commit point Committed or a later one. It ignores the fence.
type ReadRequest struct {
	Disk      ids.VMID         `cbor:"1,keyasint"`
	Committed diskrecord.Stamp `cbor:"2,keyasint,omitzero"`
	First     int64            `cbor:"3,keyasint,omitempty"`
	Count     int64            `cbor:"4,keyasint,omitempty"`
	// MustFill makes the replica merge the extents of these blocks with the other copies first.
	MustFill bool `cbor:"5,keyasint,omitempty"`
	// FailedHosts are no sources for MustFill.
	FailedHosts []ids.HostID `cbor:"60,keyasint,omitempty"`
	// BranchID is as in StatusRequest.
	BranchID uint64 `cbor:"30,keyasint,omitempty"`
}

// ReadResponse precedes the blocks.
type ReadResponse struct{}

// AllocationRequest covers the extents from FirstExtent up to EndExtent, as of the commit point Committed.
type AllocationRequest struct {
	Disk        ids.VMID         `cbor:"1,keyasint"`
	Committed   diskrecord.Stamp `cbor:"2,keyasint,omitzero"`
	FirstExtent int64            `cbor:"3,keyasint,omitempty"`
	EndExtent   int64            `cbor:"4,keyasint,omitempty"`
	// BranchID is as in StatusRequest.
	BranchID uint64 `cbor:"30,keyasint,omitempty"`
}

// AllocationResponse covers the requested extents up to EndExtent, which is after FirstExtent.
type AllocationResponse struct {
	// Extents is in ascending order. It includes every extent that a pending entry writes or that lacks a proof.
	Extents   []int64 `cbor:"1,keyasint,omitempty"`
	EndExtent int64   `cbor:"2,keyasint,omitempty"`
}
