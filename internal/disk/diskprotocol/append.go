package diskprotocol

import (
	"encoding/binary"
	"fmt"
	"time"

	"evac/internal/base/bufferpool"
	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/replicastore"
	"evac/internal/format/wire"
	"evac/internal/network/linksched"
	"evac/internal/network/transport"
)

// Limits that every writer keeps.
const (
	// MaxInFlightEntryCount bounds the entries of one disk after its commit point.
	MaxInFlightEntryCount = 4
	// MaxEntryBlockCount bounds the blocks and the discards of one entry.
	MaxEntryBlockCount = 512
	// MaxHoleCount is the number of holes with which a replica does not join the log.
	MaxHoleCount = 8
)

const partLengthSize = 4

// AppendMethod delivers entries and probes of any number of disks to one host. Its request is a concatenation of results
// of EncodeAppend, each of which is the same for all members:
//
//	length of the rest (4, little-endian) | replicastore.EncodeMessage of an Append and its blocks
//
// Its response is an encoded AppendResponse. Requests may arrive in any order, and more than once.
var AppendMethod = transport.RawMethod{Name: "disk.v4.append", Class: linksched.ClassGuestIO}

// Entry is one element of a disk's log.
type Entry = replicastore.LogEntry

// Append stores one entry, or is a probe.
type Append struct {
	Disk ids.VMID `cbor:"1,keyasint"`
	// Version is that of the sender's record. The replica returns diskrecord.ErrStaleEpoch if its fence is a later writer,
	// and otherwise raises its fence. During a takeover, Entry belongs to an earlier writer.
	Version diskrecord.Version `cbor:"2,keyasint"`
	// Committed is the sender's commit point.
	Committed diskrecord.Stamp `cbor:"3,keyasint,omitzero"`
	// SizeBytes is the size of the disk in the sender's record.
	SizeBytes int64 `cbor:"4,keyasint,omitempty"`
	// Entry is answered once it is durable, or at once if the replica knows it to be committed.
	Entry Entry `cbor:"5,keyasint,omitzero"`
	// BranchID is as in StatusRequest.
	BranchID uint64 `cbor:"30,keyasint,omitempty"`
	// IsImporting is Log.IsImporting of the sender's record.
	IsImporting bool `cbor:"31,keyasint,omitempty"`
}

// NewAppend returns a probe from a sender that has record and the commit point committed.
func NewAppend(disk ids.VMID, record diskrecord.Record, committed diskrecord.Stamp) Append {
	return Append{
		Disk: disk, Version: record.GetVersion(), Committed: committed, SizeBytes: record.SizeBytes,
		BranchID: record.GetBranchID(), IsImporting: record.Log.IsImporting,
	}
}

// IsProbe reports whether a only checks the fence and delivers the commit point. A probe waits for no sync.
func (a Append) IsProbe() bool { return a.Entry.Stamp.IsZero() }

// AppendResponse has one result for each part of the request, in its order.
type AppendResponse struct {
	Results []AppendResult `cbor:"1,keyasint"`
}

// AppendResult is the outcome of one Append.
type AppendResult struct {
	// Incarnation is the one in which the replica has checked its fence and stored the entry.
	Incarnation ids.Incarnation `cbor:"1,keyasint,omitempty"`
	Error       *wire.Error     `cbor:"2,keyasint,omitempty"`
	// WriteDelay is for how long the writer should send no new entry, because the guest has exceeded its share of the replica's link.
	WriteDelay time.Duration `cbor:"3,keyasint,omitempty"`
}

// EncodeAppend returns a request of AppendMethod with one part. It copies the data of the blocks.
func EncodeAppend(part Append) *bufferpool.Buffer {
	return replicastore.EncodeFrame(part, part.Entry.Blocks)
}

// DecodeAppends returns the parts of a request of AppendMethod. The data of their blocks refers to request.
func DecodeAppends(request []byte) (parts []Append, err error) {
	for len(request) > 0 {
		if len(request) < partLengthSize || int(binary.LittleEndian.Uint32(request)) > len(request)-partLengthSize {
			return nil, fmt.Errorf("part %d exceeds the remaining %d bytes of the request: %w", len(parts), len(request), replicastore.ErrInvalidArgument)
		}
		end := partLengthSize + int(binary.LittleEndian.Uint32(request))
		part, blocks, err := replicastore.DecodeMessage[Append](request[partLengthSize:end])
		if err != nil {
			return nil, fmt.Errorf("part %d: %w", len(parts), err)
		}
		part.Entry.Blocks = blocks
		parts, request = append(parts, part), request[end:]
	}
	return parts, nil
}

// ValidateAppendResponse returns nil if the response to a request with one part acknowledges it in the expected incarnation.
func ValidateAppendResponse(encodedResponse []byte, expected ids.Incarnation) error {
	_, err := ParseAppendResponse(encodedResponse, expected)
	return err
}

// ParseAppendResponse is ValidateAppendResponse, and also returns AppendResult.WriteDelay.
func ParseAppendResponse(encodedResponse []byte, expected ids.Incarnation) (writeDelay time.Duration, err error) {
	response, err := wire.Decode[AppendResponse](encodedResponse)
	if err != nil {
		return 0, err
	}
	if len(response.Results) != 1 {
		return 0, fmt.Errorf("response has %d results, expected 1: %w", len(response.Results), replicastore.ErrInvalidArgument)
	}
	result := response.Results[0]
	if result.Error == nil && result.Incarnation != expected {
		return 0, fmt.Errorf("replica has incarnation %s, expected %s", result.Incarnation, expected)
	}
	return result.WriteDelay, result.Error.ToError()
}
