package tunnel

import (
	"encoding/binary"
	"time"

	"evac/internal/base/ids"
	"evac/internal/route/routelease"
)

// MaxPermitLifetime bounds the time from the issue of a permit to its expiry.
const MaxPermitLifetime = routelease.LeaseDuration

// Permit lets one gateway pass the packets of one instance. It voids the instance's permits with a lower Sequence.
type Permit struct {
	Sequence uint64
	// Expiry is a time on the gateway's clock, so no delay on the way prolongs the permit. Zero permits nothing.
	Expiry time.Duration
}

// NewPermitRecord returns a record of KindPermit or KindPermitChange.
func NewPermitRecord(kind Kind, vm ids.VMID, epoch ids.Epoch, permit Permit) Record {
	payload := binary.LittleEndian.AppendUint64(make([]byte, 0, 16), permit.Sequence)
	return Record{Kind: kind, VM: vm, Epoch: epoch, Payload: binary.LittleEndian.AppendUint64(payload, uint64(permit.Expiry))}
}

// GetPermit decodes the payload of KindPermit, KindPermitChange or KindPermitAck.
func (r Record) GetPermit() (Permit, bool) {
	if len(r.Payload) < 16 {
		return Permit{}, false
	}
	return Permit{binary.LittleEndian.Uint64(r.Payload), time.Duration(binary.LittleEndian.Uint64(r.Payload[8:]))}, true
}
