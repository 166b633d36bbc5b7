package transport

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"evac/internal/base/ids"
	"evac/internal/network/linksched"
	"evac/internal/network/pki"
)

const (
	admissionRetention = 10 * time.Minute
	maxAdmissionCount  = 256
)

// AdmissionsMethod returns ListAdmissions of the called node.
var AdmissionsMethod = Method[struct{}, []Admission]{Name: "transport.admissions", Class: linksched.ClassControl}

// Admission is the outcome of the latest attempt from one address to enter the cluster. A refused node
// exits, so only its peers can report it.
type Admission struct {
	Address netip.Addr `cbor:"1,keyasint"`
	// Refusal is empty if the node was admitted.
	Refusal string `cbor:"2,keyasint,omitempty"`
	// IsDuplicate tells a duplicate host ID or name from an expired or revoked token.
	IsDuplicate bool `cbor:"3,keyasint,omitempty"`
	// Age is set by ListAdmissions.
	Age time.Duration `cbor:"4,keyasint,omitempty"`
}

// admissionLog is ordered by time.
type admissionLog struct {
	mu      sync.Mutex
	entries []admissionEntry
}

type admissionEntry struct {
	Admission
	recordTime time.Time
}

// RecordAdmission replaces the earlier outcome for admission.Address.
func (t *Transport) RecordAdmission(admission Admission) {
	log := &t.admissions
	log.mu.Lock()
	defer log.mu.Unlock()
	log.entries = slices.DeleteFunc(log.entries, func(entry admissionEntry) bool { return entry.Address == admission.Address })
	log.entries = append(log.entries[max(0, len(log.entries)+1-maxAdmissionCount):], admissionEntry{admission, time.Now()})
}

// ListAdmissions returns the outcomes of the last admissionRetention.
func (t *Transport) ListAdmissions() (admissions []Admission) {
	t.admissions.mu.Lock()
	defer t.admissions.mu.Unlock()
	for _, entry := range t.admissions.entries {
		if entry.Age = time.Since(entry.recordTime); entry.Age < admissionRetention {
			admissions = append(admissions, entry.Admission)
		}
	}
	return admissions
}

func (t *Transport) serveAdmissions() {
	AdmissionsMethod.Handle(t, func(context.Context, ids.HostID, struct{}) ([]Admission, error) { return t.ListAdmissions(), nil })
}

// recordJoin ignores tokens that this cluster has not signed, so that an unauthenticated caller cannot raise an alert.
func (t *Transport) recordJoin(client net.Addr, joinErr error) {
	switch address, err := netip.ParseAddrPort(client.String()); {
	case err != nil:
	case joinErr == nil:
		t.RecordAdmission(Admission{Address: address.Addr()})
	case errors.Is(joinErr, pki.ErrExpiredToken), errors.Is(joinErr, pki.ErrRevokedToken):
		t.RecordAdmission(Admission{Address: address.Addr(), Refusal: joinErr.Error()})
	}
}
