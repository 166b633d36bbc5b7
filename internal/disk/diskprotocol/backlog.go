package diskprotocol

import (
	"fmt"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/placement/copyrank"
	"evac/internal/disk/replicastore"
	"evac/internal/network/linksched"
	"evac/internal/network/transport"
)

var (
	// BacklogMethod describes a host as a source or a receiver of the fills of one disk.
	BacklogMethod = transport.Method[BacklogRequest, Backlog]{Name: "disk.v4.backlog", Class: linksched.ClassControl, IsSerial: true}
	// ClaimMethod reserves the host's link for a fill, and reports whether it was still idle. It succeeds for only one of
	// several leaders that have seen the host idle.
	ClaimMethod = transport.Method[BacklogRequest, bool]{Name: "disk.v4.claim", Class: linksched.ClassControl}
)

// BacklogRequest describes a fill that the host could get.
type BacklogRequest struct {
	Disk ids.VMID      `cbor:"1,keyasint"`
	Rank copyrank.Rank `cbor:"2,keyasint,omitempty"`
	// QueueLimit is the number of fills that may precede it.
	QueueLimit int `cbor:"3,keyasint,omitempty"`
}

// Validate returns replicastore.ErrInvalidArgument for a field outside its range.
func (r BacklogRequest) Validate() error {
	if r.QueueLimit < 0 || r.Rank < copyrank.First || r.Rank > copyrank.Third {
		return fmt.Errorf("queue limit %d is negative, or rank %d is not from 0 to %d: %w", r.QueueLimit, r.Rank, copyrank.Third, replicastore.ErrInvalidArgument)
	}
	return nil
}

// Backlog answers a BacklogRequest.
type Backlog struct {
	// IsIdle reports that at most QueueLimit fills would precede the requested one.
	IsIdle bool `cbor:"1,keyasint,omitempty"`
	// Fill is nil unless the host fills its replica of the disk.
	Fill *QueuedFill `cbor:"2,keyasint,omitempty"`
	// IngressRate is the downlink that guests leave, and EgressRate is the disk's share of such an uplink, in wire bytes per second.
	IngressRate int64 `cbor:"3,keyasint,omitempty"`
	EgressRate  int64 `cbor:"4,keyasint,omitempty"`
	// CopyBytes is the data of the host's replica that no checkpoint has.
	CopyBytes int64 `cbor:"5,keyasint,omitempty"`
}

// QueuedFill is the current job of one replica.
type QueuedFill struct {
	Rank           copyrank.Rank `cbor:"1,keyasint,omitempty"`
	TimeToDeadline time.Duration `cbor:"2,keyasint,omitempty"`
	RemainingBytes int64         `cbor:"3,keyasint,omitempty"`
	// Age is the time since the replica has begun to lack something.
	Age time.Duration `cbor:"4,keyasint,omitempty"`
	// PrecedingCount fills get the link first, and need it for PrecedingTime.
	PrecedingCount int           `cbor:"5,keyasint,omitempty"`
	PrecedingTime  time.Duration `cbor:"6,keyasint,omitempty"`
}
