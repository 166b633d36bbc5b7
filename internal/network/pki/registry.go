package pki

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"
	"sort"
	"time"

	"evac/internal/base/ids"
)

const (
	// clockStep is the running time of a signing node after which it advances the signing clock.
	clockStep = 10 * time.Minute
	// identityRevocationLifetime outlasts every identity that was issued before the revocation had spread.
	identityRevocationLifetime = 2 * identityLifetime
	// tokenRetention is how long an expired token stays listed.
	tokenRetention = 90 * 24 * time.Hour
)

// EntryKind says what the ID of an Entry names.
type EntryKind uint8

// The values are part of the disk and wire formats.
const (
	kindKey             EntryKind = iota + 1 // KeyID
	kindKeyRetired                           // KeyID
	kindToken                                // TokenID; it only lists the token, whose signature grants access
	kindTokenRevoked                         // TokenID
	kindIdentityRevoked                      // the hash of a public key
	kindHostRemoved                          // ids.HostID
)

// Entry is an immutable fact. Of two entries with one Kind and ID, a node keeps the first.
type Entry struct {
	Kind   EntryKind `cbor:"1,keyasint"`
	ID     uint64    `cbor:"2,keyasint"`
	Time   int64     `cbor:"3,keyasint,omitempty"`
	Caller string    `cbor:"4,keyasint,omitempty"`
	// RemovalTime, unless it is zero, is the signing clock from which the entry has no effect.
	RemovalTime int64        `cbor:"5,keyasint,omitempty"`
	Claims      *tokenClaims `cbor:"6,keyasint,omitempty"`

	// The remaining fields describe a key. Signature is by its predecessor.
	Number      int    `cbor:"7,keyasint,omitempty"`
	Certificate []byte `cbor:"8,keyasint,omitempty"`
	SecretHash  []byte `cbor:"9,keyasint,omitempty"`
	IsVersion1  bool   `cbor:"10,keyasint,omitempty"`
	Signature   []byte `cbor:"11,keyasint,omitempty"`
}

type entryKey struct {
	kind EntryKind
	id   uint64
}

type sequencedEntry struct {
	Entry
	sequence uint64
}

// registry holds entries in the order in which this process has learned them, so a key precedes the
// retirement of its predecessor.
type registry struct {
	entries      []sequencedEntry
	indexes      map[entryKey]int
	lastSequence uint64
}

func (r *registry) findEntry(kind EntryKind, id uint64) (Entry, bool) {
	if index, isFound := r.indexes[entryKey{kind, id}]; isFound {
		return r.entries[index].Entry, true
	}
	return Entry{}, false
}

func (r *registry) hasEntry(kind EntryKind, id uint64) bool {
	_, isFound := r.indexes[entryKey{kind, id}]
	return isFound
}

func (r *registry) appendEntry(entry Entry) {
	r.lastSequence++
	r.indexes[entryKey{entry.Kind, entry.ID}] = len(r.entries)
	r.entries = append(r.entries, sequencedEntry{entry, r.lastSequence})
}

func (r *registry) deleteEntries(isDeleted func(Entry) bool) {
	r.entries = slices.DeleteFunc(r.entries, func(entry sequencedEntry) bool { return isDeleted(entry.Entry) })
	clear(r.indexes)
	for index, entry := range r.entries {
		r.indexes[entryKey{entry.Kind, entry.ID}] = index
	}
}

// listEntries returns the entries that follow sequence.
func (r *registry) listEntries(sequence uint64) (entries []Entry) {
	for _, entry := range r.entries[sort.Search(len(r.entries), func(index int) bool { return r.entries[index].sequence > sequence }):] {
		entries = append(entries, entry.Entry)
	}
	return entries
}

func (e Entry) isObsolete(clock int64) bool { return e.RemovalTime != 0 && e.RemovalTime < clock }

// mergeEntriesLocked ignores known, obsolete and invalid entries.
func (a *Authority) mergeEntriesLocked(entries []Entry, isTrusted bool) {
	for _, entry := range entries {
		switch {
		case a.hasEntry(entry.Kind, entry.ID), entry.isObsolete(a.clock):
		case entry.Kind == kindKey && !a.addKeyLocked(entry, isTrusted):
		case entry.Kind == kindKeyRetired && !a.retireKeyLocked(KeyID(entry.ID)):
		case entry.Kind == kindToken && (entry.Claims == nil || len(entry.Claims.CAHash) != sha256.Size):
		default:
			a.appendEntry(entry)
			if entry.Kind == kindHostRemoved {
				removed := maps.Clone(*a.removedHosts.Load())
				removed[ids.HostID(entry.ID)] = true
				a.removedHosts.Store(&removed)
			}
		}
	}
}

// setClockLocked ignores an earlier time, and drops the entries that have become obsolete.
func (a *Authority) setClockLocked(clock int64) {
	if clock <= a.clock {
		return
	}
	a.clock, a.clockAdvanceTime = clock, time.Now()
	a.deleteEntries(func(entry Entry) bool { return entry.isObsolete(clock) })
}

// AdvanceTime moves the signing clock and ends grace periods. A running node calls it every second.
func (a *Authority) AdvanceTime() {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.isSignerLocked() && time.Since(a.clockAdvanceTime) >= clockStep {
		// After an outage the clock catches up at double speed, which leaves the hosts time to renew.
		a.setClockLocked(min(time.Now().Unix(), a.clock+2*int64(clockStep.Seconds())))
	}
	a.refreshKeyringsLocked()
}

// GetRevision returns a number that changes whenever the content of the file may have.
func (a *Authority) GetRevision() uint64 {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.lastSequence + uint64(a.clock) + a.changeCount
}

// RemoveHost revokes every identity of host, for good.
func (a *Authority) RemoveHost(host ids.HostID, caller string) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.mergeEntriesLocked([]Entry{{Kind: kindHostRemoved, ID: uint64(host), Caller: caller, Time: time.Now().Unix()}}, true)
}

// IsHostRemoved is also true for every process of a removed gateway. It takes no lock.
func (a *Authority) IsHostRemoved(host ids.HostID) bool {
	removed := *a.removedHosts.Load()
	return removed[host] || removed[host.GetGatewayID()]
}

// CheckRemoval returns an ErrInvalidIdentity if host was removed.
func (a *Authority) CheckRemoval(host ids.HostID) error {
	if a.IsHostRemoved(host) {
		return fmt.Errorf("%w: host %s was removed; to join again, choose an empty data directory", ErrInvalidIdentity, host)
	}
	return nil
}

// SetDiscarded says whether the data directory of host is about to be abandoned. If so, the stored
// identity leaves the file, and is revoked as soon as the process has a running identity. Otherwise the
// spare identity, or the next exchange with a signing node, replaces a revoked one. It reports whether the state has changed.
func (a *Authority) SetDiscarded(host ids.HostID, isDiscarded bool) (hasChanged bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	hasChanged, a.isDiscarded = a.isDiscarded != isDiscarded, isDiscarded
	if hasChanged {
		a.changeCount++
	}
	a.revokeIfDiscardedLocked(host)
	if hasChanged && !isDiscarded && len(a.stored.leaves) == 0 {
		a.stored, a.spare = a.spare, a.stored
	}
	return hasChanged
}

// CanRestart reports whether the node's file would let it rejoin without a join token.
func (a *Authority) CanRestart() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.isSignerLocked() || !a.isDiscarded && selectCertificate(a.stored, a.listTrustedKeysLocked()) != nil
}

func (a *Authority) revokeIfDiscardedLocked(host ids.HostID) {
	if a.isDiscarded && len(a.stored.leaves) > 0 && selectCertificate(a.getRunningLocked(host), a.listTrustedKeysLocked()) != nil {
		removalTime := max(a.clock, time.Now().Unix()) + int64(identityRevocationLifetime.Seconds())
		a.mergeEntriesLocked([]Entry{{Kind: kindIdentityRevoked, ID: computeID(a.stored.getPublicKey()), RemovalTime: removalTime}}, true)
		a.stored = newIdentity()
	}
}

// IsDiscarded returns the last argument of SetDiscarded.
func (a *Authority) IsDiscarded() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.isDiscarded
}

// convertTime maps zero to the zero time.
func convertTime(unixSeconds int64) time.Time {
	if unixSeconds == 0 {
		return time.Time{}
	}
	return time.Unix(unixSeconds, 0).UTC()
}
