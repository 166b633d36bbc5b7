package pki

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"evac/internal/format/wire"
)

// A rotation has two steps. RotateKeys adds a key, which nodes accept and which signs new tokens.
// Nodes keep using the oldest trusted key, so none can be left behind. RetireKeys ends the trust in all
// but the newest.

const (
	// retirementGracePeriod is how long a node accepts the packets and identities of a retired key. It
	// exceeds the time in which all nodes learn of the retirement.
	retirementGracePeriod = 10 * time.Second
	// maxTrustedKeyCount bounds the work for a packet of an unknown session.
	maxTrustedKeyCount = 4
)

// ErrTooManyKeys reports a rotation that must wait for a retirement.
var ErrTooManyKeys = wire.NewError("pki.too-many-keys", "too many keys are trusted")

// KeyID is a prefix of the hash of a CA certificate.
type KeyID uint64

func (id KeyID) String() string { return fmt.Sprintf("%016x", uint64(id)) }

// computeID returns a prefix of the SHA-256 of data.
func computeID(data []byte) uint64 {
	hash := sha256.Sum256(data)
	return binary.BigEndian.Uint64(hash[:])
}

type clusterKey struct {
	id          KeyID
	entry       Entry
	certificate *x509.Certificate
	// secret is nil until the node has reached another one. signer is nil except on a signing node.
	secret []byte
	signer ed25519.PrivateKey

	isRetired bool
	// retireTime is when this process learned of the retirement.
	retireTime time.Time
}

// generateKey returns the unsigned entry of a new key.
func generateKey(number int, caller string) (entry Entry, seed, secret []byte, err error) {
	seed, secret = generateRandomBytes(ed25519.SeedSize), generateRandomBytes(secretSize)
	key := ed25519.NewKeyFromSeed(seed)
	template := &x509.Certificate{
		Subject:   pkix.Name{CommonName: fmt.Sprint("evac cluster CA ", number)},
		NotBefore: time.Unix(0, 0),
		NotAfter:  noExpiryTime,
		KeyUsage:  x509.KeyUsageCertSign,
		IsCA:      true, BasicConstraintsValid: true, MaxPathLenZero: true,
	}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return entry, nil, nil, fmt.Errorf("create CA certificate: %w", err)
	}
	entry = newKeyEntry(certificate, secret)
	entry.Number, entry.Caller, entry.Time = number, caller, time.Now().Unix()
	return entry, seed, secret, nil
}

func newKeyEntry(certificate, secret []byte) Entry {
	return Entry{Kind: kindKey, ID: computeID(certificate), Certificate: certificate, SecretHash: hashSecret(secret)}
}

func hashSecret(secret []byte) []byte { return computeMAC(secret, []byte("secret hash")) }

// setSecret reports whether secret belongs to k.
func (k *clusterKey) setSecret(secret []byte) bool {
	isValid := len(secret) == secretSize && bytes.Equal(hashSecret(secret), k.entry.SecretHash)
	if isValid {
		k.secret = secret
	}
	return isValid
}

// setSeed reports whether seed belongs to k. It does not keep the seed of a retired key.
func (k *clusterKey) setSeed(seed []byte) bool {
	if len(seed) != ed25519.SeedSize {
		return false
	}
	signer := ed25519.NewKeyFromSeed(seed)
	isValid := signer.Public().(ed25519.PublicKey).Equal(k.certificate.PublicKey)
	if isValid && !k.isRetired {
		k.signer = signer
	}
	return isValid
}

func (k *clusterKey) verifySignature(message, signature []byte) bool {
	return k.certificate.CheckSignature(x509.PureEd25519, message, signature) == nil
}

func (k *clusterKey) isAccepted() bool {
	return !k.isRetired || time.Since(k.retireTime) < retirementGracePeriod
}

// encodeForSignature cannot collide with a certificate or a token, which begin with other bytes.
func (e Entry) encodeForSignature() []byte {
	e.Signature = nil
	return append([]byte("evac-key-1."), wire.Encode(e)...)
}

func (e Entry) isSignedBy(key *clusterKey) bool {
	return key.verifySignature(e.encodeForSignature(), e.Signature)
}

// addKeyLocked reports whether entry is valid. Unless it isTrusted, a trusted key must have signed it.
func (a *Authority) addKeyLocked(entry Entry, isTrusted bool) bool {
	certificate, err := x509.ParseCertificate(entry.Certificate)
	if err != nil || entry.ID != computeID(entry.Certificate) || !isTrusted && !slices.ContainsFunc(a.listTrustedKeysLocked(), entry.isSignedBy) {
		return false
	}
	a.keys = append(a.keys, &clusterKey{id: KeyID(entry.ID), entry: entry, certificate: certificate})
	slices.SortFunc(a.keys, func(x, y *clusterKey) int {
		return cmp.Or(cmp.Compare(x.entry.Number, y.entry.Number), cmp.Compare(x.id, y.id))
	})
	return true
}

// retireKeyLocked never retires the newest key.
func (a *Authority) retireKeyLocked(id KeyID) bool {
	key := a.findKeyLocked(id)
	if key == nil || key == a.getNewestKeyLocked() {
		return false
	}
	key.isRetired, key.retireTime, key.signer = true, time.Now(), nil
	return true
}

func (a *Authority) findKeyLocked(id KeyID) *clusterKey {
	if index := slices.IndexFunc(a.keys, func(key *clusterKey) bool { return key.id == id }); index >= 0 {
		return a.keys[index]
	}
	return nil
}

func (a *Authority) getNewestKeyLocked() *clusterKey { return a.keys[len(a.keys)-1] }

// listTrustedKeysLocked returns at least one key, oldest first.
func (a *Authority) listTrustedKeysLocked() []*clusterKey {
	return slices.DeleteFunc(slices.Clone(a.keys), func(key *clusterKey) bool { return key.isRetired })
}

// Key describes a cluster key.
type Key struct {
	ID KeyID
	// CreateTime is zero for a key of version 1, which every host of that version has stored.
	CreateTime time.Time
	Creator    string
	IsRetired  bool
	Retirer    string
}

// ListKeys returns every key that the cluster has had, oldest first.
func (a *Authority) ListKeys() (keys []Key) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, key := range a.keys {
		retirement, _ := a.findEntry(kindKeyRetired, uint64(key.id))
		keys = append(keys, Key{ID: key.id, CreateTime: convertTime(key.entry.Time), Creator: key.entry.Caller, IsRetired: key.isRetired, Retirer: retirement.Caller})
	}
	return keys
}

// RotateKeys adds a key.
func (a *Authority) RotateKeys(caller string) error {
	a.mu.Lock()
	defer a.mu.Unlock()
	if count := len(a.listTrustedKeysLocked()); count >= maxTrustedKeyCount {
		return fmt.Errorf("%w: %d, the limit; run evac keys retire first", ErrTooManyKeys, count)
	}
	if a.getNewestKeyLocked().signer == nil {
		return ErrNoSigningKey
	}
	return a.generateNextKeyLocked(caller)
}

func (a *Authority) generateNextKeyLocked(caller string) error {
	predecessor := a.getNewestKeyLocked()
	entry, seed, secret, err := generateKey(predecessor.entry.Number+1, caller)
	if err != nil {
		return err
	}
	if predecessor.signer != nil {
		entry.Signature = ed25519.Sign(predecessor.signer, entry.encodeForSignature())
	}
	a.mergeEntriesLocked([]Entry{entry}, true)
	a.getNewestKeyLocked().setSecret(secret)
	a.getNewestKeyLocked().setSeed(seed)
	a.refreshKeyringsLocked()
	return nil
}

// RetireKeys ends the trust in the keys that precede successor, and in their tokens and identities.
func (a *Authority) RetireKeys(successor KeyID, caller string) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, key := range a.keys[:max(slices.Index(a.keys, a.findKeyLocked(successor)), 0)] {
		a.mergeEntriesLocked([]Entry{{Kind: kindKeyRetired, ID: uint64(key.id), Caller: caller, Time: time.Now().Unix()}}, true)
	}
	a.refreshKeyringsLocked()
}

// ResetKeys replaces all keys without the help of a signing node, for a cluster that has lost every one.
// Other nodes accept the new key only together with one of its join tokens.
func (a *Authority) ResetKeys(caller string) error {
	a.mu.Lock()
	a.clock = max(a.clock, time.Now().Unix())
	err := a.generateNextKeyLocked(caller)
	newest := a.getNewestKeyLocked().id
	a.mu.Unlock()
	if err == nil {
		a.RetireKeys(newest, caller)
	}
	return err
}
