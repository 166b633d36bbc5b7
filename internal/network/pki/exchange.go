package pki

import (
	"crypto/x509"
	"fmt"
	"maps"
	"slices"
	"time"

	"evac/internal/base/ids"
)

const (
	seedPurpose = "signing key"
	// maxIdentityCount covers the running, the stored and the spare identity.
	maxIdentityCount = 3
)

// Node describes the local node to its peers.
type Node struct {
	// Host is zero until the node has a host ID.
	Host ids.HostID
	// IsStable is set for a gateway and an on-demand agent.
	IsStable bool
	// Token is a join token, or empty.
	Token string
}

// Message is a request or a response of the exchange by which two nodes merge what they know. A signing
// node also answers with certificates. While nothing changes, a Message has a few dozen bytes.
type Message struct {
	// Instance and Sequence are the position of the sender's registry.
	Instance uint64  `cbor:"1,keyasint,omitempty"`
	Sequence uint64  `cbor:"2,keyasint,omitempty"`
	Entries  []Entry `cbor:"3,keyasint,omitempty"`
	Clock    int64   `cbor:"4,keyasint,omitempty"`
	// Secrets accompany the entry of a key.
	Secrets  map[KeyID][]byte `cbor:"5,keyasint,omitempty"`
	IsStable bool             `cbor:"6,keyasint,omitempty"`
	// HeldKeys lists the sender's signing keys. SealedSeeds has those that the receiver lacks, each
	// encrypted under one that it has, so that only a signing node can read them.
	HeldKeys    []KeyID          `cbor:"7,keyasint,omitempty"`
	SealedSeeds map[KeyID][]byte `cbor:"8,keyasint,omitempty"`

	// A request may have the following fields. PeerInstance and PeerSequence are what it has received so far.
	PeerInstance  uint64     `cbor:"9,keyasint,omitempty"`
	PeerSequence  uint64     `cbor:"10,keyasint,omitempty"`
	Host          ids.HostID `cbor:"11,keyasint,omitempty"`
	Token         string     `cbor:"12,keyasint,omitempty"`
	PublicKeys    [][]byte   `cbor:"13,keyasint,omitempty"`
	APIExpiryTime int64      `cbor:"14,keyasint,omitempty"`
	// HasRunningKey reports that the first of PublicKeys is that of the running identity.
	HasRunningKey bool `cbor:"19,keyasint,omitempty"`

	// A response may have the following fields. Certificates has an element for each of PublicKeys.
	Certificates []map[KeyID][]byte `cbor:"15,keyasint,omitempty"`
	API          *identityRecord    `cbor:"16,keyasint,omitempty"`
	// Seeds are granted for a join token.
	Seeds map[KeyID][]byte `cbor:"17,keyasint,omitempty"`
	// SavedKeys are the HeldKeys that the sender has stored durably.
	SavedKeys []KeyID `cbor:"18,keyasint,omitempty"`
}

// Cursor is what a node remembers of its last exchange with one peer. The zero value exchanges everything.
type Cursor struct {
	peerInstance, peerSequence, sentSequence uint64
	peerKeys                                 []KeyID
}

func (a *Authority) buildMessageLocked(local Node, sequence uint64, peerKeys []KeyID) Message {
	seeds := a.listSeedsLocked()
	message := Message{
		Instance: a.instance, Sequence: a.lastSequence, Entries: a.listEntries(sequence), Clock: a.clock,
		IsStable: local.IsStable, HeldKeys: slices.Sorted(maps.Keys(seeds)), SealedSeeds: map[KeyID][]byte{},
	}
	if slices.ContainsFunc(message.Entries, func(entry Entry) bool { return entry.Kind == kindKey }) {
		message.Secrets = a.listSecretsLocked()
	}
	if index := slices.IndexFunc(peerKeys, func(id KeyID) bool { return seeds[id] != nil }); index >= 0 {
		for id, seed := range seeds {
			if !slices.Contains(peerKeys, id) {
				message.SealedSeeds[id] = newCipher(seeds[peerKeys[index]], seedPurpose).Seal(nil, nil, seed, nil)
			}
		}
	}
	return message
}

// mergeMessageLocked takes the fields that requests and responses share.
func (a *Authority) mergeMessageLocked(message Message, isTrusted bool) {
	heldSeeds := a.listSeedsLocked()
	a.changeCount += uint64(len(message.Certificates) + len(message.Seeds) + len(message.SealedSeeds))
	a.setClockLocked(message.Clock)
	a.mergeEntriesLocked(message.Entries, isTrusted)
	for _, key := range a.keys {
		if secret, ok := message.Secrets[key.id]; ok {
			key.setSecret(secret)
		}
		key.setSeed(message.Seeds[key.id])
		for _, held := range heldSeeds {
			if sealed, ok := message.SealedSeeds[key.id]; ok {
				seed, _ := newCipher(held, seedPurpose).Open(nil, nil, sealed, nil) // Only one of heldSeeds opens it.
				key.setSeed(seed)
			}
		}
	}
	if len(message.Entries) > 0 {
		a.refreshKeyringsLocked()
	}
}

// listDueIdentitiesLocked returns the identities of local that need certificates from another node.
func (a *Authority) listDueIdentitiesLocked(local Node) []*identity {
	if local.Host == 0 || local.IsStable && a.isSignerLocked() {
		return nil
	}
	identities := []*identity{a.getRunningLocked(local.Host)}
	if !a.isDiscarded {
		identities = append(identities, a.stored)
	}
	identities = append(identities, a.spare)
	keys := a.listTrustedKeysLocked()
	return slices.DeleteFunc(identities, func(i *identity) bool { return !isDue(i.getExpiryTime(keys), a.clock, identityLifetime) })
}

// IsCurrent reports whether local has everything that it needs of every trusted key, and needs no renewal.
func (a *Authority) IsCurrent(local Node) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	keys, isSigner := a.listTrustedKeysLocked(), a.isSignerLocked()
	return !slices.ContainsFunc(keys, func(key *clusterKey) bool { return key.secret == nil || isSigner && key.signer == nil }) &&
		(isSigner || len(a.listDueIdentitiesLocked(local)) == 0 && a.api.getExpiryTime(keys) != 0)
}

// BuildRequest starts an exchange.
func (a *Authority) BuildRequest(local Node, cursor Cursor) Message {
	a.mu.Lock()
	defer a.mu.Unlock()
	request := a.buildMessageLocked(local, cursor.sentSequence, cursor.peerKeys)
	request.PeerInstance, request.PeerSequence, request.Host, request.Token = cursor.peerInstance, cursor.peerSequence, local.Host, local.Token
	// Secrets accompany only entries, and the peer may have had an entry before its secret.
	if slices.ContainsFunc(a.listTrustedKeysLocked(), func(key *clusterKey) bool { return key.secret == nil }) {
		request.PeerSequence = 0
	}
	request.APIExpiryTime = a.getAPILocked().getExpiryTime(a.listTrustedKeysLocked())
	for _, due := range a.listDueIdentitiesLocked(local) {
		request.PublicKeys = append(request.PublicKeys, due.getPublicKey())
		request.HasRunningKey = request.HasRunningKey || due != a.stored
	}
	return request
}

// ServeRequest answers a node that has proved to be peer, or to have a join token if peer is zero.
func (a *Authority) ServeRequest(local Node, peer ids.HostID, request Message) (Message, error) {
	// A node that has an identity needs its token only to obtain the signing keys.
	token, tokenErr := a.verifyToken(joinTokenType, request.Token)
	switch {
	case peer != 0:
	case tokenErr != nil:
		return Message{}, tokenErr
	case request.IsStable && token.Role != RoleJoinAny:
		return Message{}, fmt.Errorf("%w: it admits only spot agents, not a gateway or an on-demand agent", ErrInvalidToken)
	case !a.IsSigner():
		return Message{}, ErrNoSigningKey
	default:
		peer = request.Host
	}
	if request.Host != 0 && request.Host != peer {
		return Message{}, fmt.Errorf("%w: the certificate names host %s, but the request host %s", ErrInvalidIdentity, peer, request.Host)
	}
	if err := a.CheckRemoval(peer); err != nil {
		return Message{}, err
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.mergeMessageLocked(request, false)
	if request.PeerInstance != a.instance {
		request.PeerSequence = 0
	}
	response := a.buildMessageLocked(local, request.PeerSequence, request.HeldKeys)
	response.SavedKeys = a.savedKeys
	// Until a cluster has a stable node, its spot hosts must pass the keys on, or the last one would take them along.
	if tokenErr == nil && token.Role == RoleJoinAny && (request.IsStable || !a.hasStableSigner) {
		response.Seeds = a.listSeedsLocked()
	}
	if a.getAPILocked().getExpiryTime(a.listTrustedKeysLocked()) > request.APIExpiryTime+int64(maxClockSkew/time.Second) {
		response.API = a.api.encode()
	}
	for index, data := range request.PublicKeys[:min(len(request.PublicKeys), maxIdentityCount)] {
		expiryTime := time.Unix(a.clock, 0).Add(identityLifetime)
		if index == 0 && request.HasRunningKey {
			expiryTime = noExpiryTime
		}
		if publicKey, err := x509.ParsePKIXPublicKey(data); err == nil && peer != 0 && a.isSignerLocked() {
			response.Certificates = append(response.Certificates, a.issueCertificatesLocked(peer, publicKey, expiryTime))
		}
	}
	return response, nil
}

// ApplyResponse ends the exchange that request began, and returns the cursor for the next one.
func (a *Authority) ApplyResponse(local Node, request, response Message) Cursor {
	return a.applyResponse(local, request, response, false)
}

func (a *Authority) applyResponse(local Node, request, response Message, isTrusted bool) Cursor {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.applyResponseLocked(local, request, response, isTrusted)
}

func (a *Authority) applyResponseLocked(local Node, request, response Message, isTrusted bool) Cursor {
	a.mergeMessageLocked(response, isTrusted)
	for _, certificates := range response.Certificates {
		a.getRunningLocked(local.Host).addCertificates(certificates)
		a.stored.addCertificates(certificates)
		a.spare.addCertificates(certificates)
	}
	a.revokeIfDiscardedLocked(local.Host)
	if response.API != nil {
		if api, err := parseIdentity(*response.API); err == nil {
			a.api = api
		}
	}
	if !local.IsStable && response.IsStable && a.isSignerLocked() && a.canDropSigningKeysLocked(local, response.SavedKeys) {
		for _, key := range a.keys {
			key.signer = nil
		}
		a.changeCount++
	}
	next := Cursor{peerInstance: response.Instance, peerSequence: response.Sequence, peerKeys: response.HeldKeys}
	// A peer that has restarted may have lost what it was sent before.
	if request.PeerInstance == 0 || request.PeerInstance == response.Instance {
		next.sentSequence = request.Sequence
	}
	return next
}

// canDropSigningKeysLocked reports whether a stable node has saved every trusted key, and local can run without them.
func (a *Authority) canDropSigningKeysLocked(local Node, savedKeys []KeyID) bool {
	keys := a.listTrustedKeysLocked()
	return local.Host != 0 && len(a.listDueIdentitiesLocked(local)) == 0 && a.getAPILocked().getExpiryTime(keys) != 0 &&
		!slices.ContainsFunc(keys, func(key *clusterKey) bool { return !slices.Contains(savedKeys, key.id) })
}

// SetSigners names some running signing nodes, to which this node refers a joining one that it cannot admit.
// hasStableSigner says whether one of them, or this node, is stable. It stays set once it has been.
func (a *Authority) SetSigners(addresses []string, hasStableSigner bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.signerAddresses, a.hasStableSigner = addresses, a.hasStableSigner || hasStableSigner
}
