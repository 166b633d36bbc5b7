package pki

import (
	"crypto/tls"
	"crypto/x509"
	"slices"
)

// A node that the cluster refuses can no longer exchange a Message, so it would never learn of the retirement
// of its key or of its own removal, and would keep accepting what the cluster has revoked. The refusal of an
// identity therefore carries these entries. They hold no secret.

func (e Entry) describesKey() bool { return e.Kind == kindKey || e.Kind == kindKeyRetired }

// listRefusalEntries returns the entries of all keys, and that of the peer's removal if it was removed.
// It returns nil unless a key of this cluster, which may be retired, has signed the certificate of the peer.
func (a *Authority) listRefusalEntries(state tls.ConnectionState) []Entry {
	host, err := parseNodeChain(state.PeerCertificates)
	if err != nil {
		return nil
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	issuer := a.findKeyLocked(KeyID(computeID(state.PeerCertificates[1].Raw)))
	if issuer == nil || state.PeerCertificates[0].CheckSignatureFrom(issuer.certificate) != nil {
		return nil
	}
	return slices.DeleteFunc(a.listEntries(0), func(entry Entry) bool {
		return !entry.describesKey() && (entry.Kind != kindHostRemoved || entry.ID != uint64(host) && entry.ID != uint64(host.GetGatewayID()))
	})
}

// applyRefusal merges the entries of a refusal and returns true if chain, the server's, is an API certificate
// from a key that is trusted according to them. That key must descend from one that this node trusts.
func (a *Authority) applyRefusal(entries []Entry, chain []*x509.Certificate) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	merged := requireSuccess(newAuthority(authorityRecord{
		Version: authorityVersion, Entries: slices.DeleteFunc(a.listEntries(0), func(entry Entry) bool { return !entry.describesKey() }),
	}))
	merged.mergeEntriesLocked(entries, false)
	if verifyAPIChain(chain) != nil {
		return false
	}
	issuer := merged.findKeyLocked(KeyID(computeID(chain[1].Raw)))
	if issuer == nil || issuer.isRetired || !issuer.certificate.Equal(chain[1]) {
		return false
	}
	a.mergeEntriesLocked(entries, false)
	a.dropForkedKeysLocked(entries)
	a.refreshKeyringsLocked()
	return true
}

// dropForkedKeysLocked forgets the keys that the cluster will never accept, given the entries of all its keys:
// those that it does not list, and that do not descend from one that it trusts. They come from a rotation
// under a key that was already retired, or precede a ResetKeys on a node that had missed them. The caller
// has merged entries.
func (a *Authority) dropForkedKeysLocked(entries []Entry) {
	isListed := func(kind EntryKind, key *clusterKey) bool {
		return slices.ContainsFunc(entries, func(entry Entry) bool { return entry.Kind == kind && KeyID(entry.ID) == key.id })
	}
	var accepted []*clusterKey
	forked := map[KeyID]bool{}
	for _, key := range a.keys {
		switch {
		case isListed(kindKeyRetired, key):
		case isListed(kindKey, key), slices.ContainsFunc(accepted, key.entry.isSignedBy):
			accepted = append(accepted, key)
		default:
			forked[key.id] = true
		}
	}
	if len(forked) == 0 || !slices.ContainsFunc(accepted, func(key *clusterKey) bool { return !key.isRetired }) {
		return
	}
	a.keys = slices.DeleteFunc(a.keys, func(key *clusterKey) bool { return forked[key.id] })
	retirements := slices.DeleteFunc(a.listEntries(0), func(entry Entry) bool { return entry.Kind != kindKeyRetired || forked[KeyID(entry.ID)] })
	a.deleteEntries(func(entry Entry) bool {
		return entry.Kind == kindKeyRetired || entry.Kind == kindKey && forked[KeyID(entry.ID)] || entry.Kind == kindToken && forked[getKeyID(entry.Claims.CAHash)]
	})
	for _, entry := range retirements {
		a.appendEntry(entry) // A retirement must follow a remaining successor of its key.
	}
	a.changeCount++
}
