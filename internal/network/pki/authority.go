// Package pki holds the keys of a cluster, and issues and verifies its certificates and tokens.
//
// A cluster key is a CA key, which signs, and a secret, from which the gossip, datagram and sealing
// keys are derived. A signing node stores both. Any other node stores neither. It has:
//
//	in memory   the secrets, the API certificate, a running identity and a spare one
//	on disk     a stored identity, with which it obtains the rest from a running node after a restart
//
// An identity is a private key with one certificate from each trusted CA. Revoking the stored identity
// thus makes the data directory useless without cutting off the process.
//
// Keys, tokens and revocations are entries of a registry that only grows, so nodes merge their
// registries in any order and without consensus (see Message). Running nodes are trusted not to lie,
// but an entry that grants access needs the signature of a CA.
//
// Stored identities expire by the signing clock, which advances only while a signing node runs. No outage
// therefore expires them. Tokens expire by the wall clock of the node that verifies them.
//
// # Lifetimes
//
//   - The identity of a running agent or of a signing node never expires.
//   - A spot host erases its stored identity at its release, or 2 s before its deadline. It stores the spare one when the
//     notice or drain ends, or if it is not released a minute after the deadline. An agent that started without a signing node
//     has no spare.
//   - Spot agents store the cluster key only until the first signing node has joined.
//   - The agent of a removed host exits as soon as it reaches another node. A removed gateway is refused by its name and
//     gateway-id.
//   - The revocation of a token also ends its disk imports and exports. A token of cluster version 1 is listed from its first
//     use.
//   - The retirement of a key fails unless each running node confirms it within 5 s. It ends that key's tokens and credentials
//     at once, and its identities and datagrams 10 s later.
//   - A node that has missed a rotation and the retirement reads its token file every 10 s. It learns of the retirement from
//     the first current node that it reaches, and then refuses the old credentials. A signing node that has missed a rotation
//     still admits hosts with an older token.
//
// The Authority is stored as a wire-encoded authorityRecord, mode 0600.
package pki

import (
	"bytes"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"evac/internal/base/durable"
	"evac/internal/base/ids"
	"evac/internal/format/wire"
)

// The files of an Authority. They differ because a gateway may share the directory of a spot agent.
const (
	AgentFile   = "authority"
	GatewayFile = "gateway-authority"
)

const (
	authorityVersion = 2
	secretSize       = 32
)

// ErrNoSigningKey reports that an operation needs a signing node.
var ErrNoSigningKey = wire.NewError("pki.no-signing-key", "this node has no signing key")

// Settings are fixed when the cluster is created and handed to every node that joins.
type Settings struct {
	VMNetwork netip.Prefix `cbor:"1,keyasint" v1:"VMNetwork"`
	GroupSize int          `cbor:"2,keyasint" v1:"GroupSize"`
	// AcceptsDiskRisk admits disks that cannot leave their spot hosts within a notice.
	AcceptsDiskRisk bool `cbor:"3,keyasint,omitempty"`
	// ObjectStore is the result of objectstore.EncodeInitialSetting, or empty.
	ObjectStore string `cbor:"18,keyasint,omitempty"`
}

// Authority is one node's keys and registry. It is safe for concurrent use.
type Authority struct {
	cluster  KeyID
	settings Settings
	// instance identifies the order of the registry, which a restart changes.
	instance uint64
	// joinAddresses has the signing node that has served Join, which saves Resume a second referral.
	joinAddresses []string
	// removedHosts is copied on write, because each call between nodes reads it.
	removedHosts atomic.Pointer[map[ids.HostID]bool]
	// saveMu orders the writes of the file, and guards savedData.
	saveMu    sync.Mutex
	savedData []byte

	mu sync.Mutex
	registry
	// keys holds every key that the cluster has had, oldest first.
	keys     []*clusterKey
	keyrings map[string]*Keyring
	// clock is the signing clock in Unix seconds. clockAdvanceTime is when this node last saw it change.
	clock            int64
	clockAdvanceTime time.Time
	// running has an identity for each host that uses this Authority: one, except in tests.
	running     map[ids.HostID]*identity
	stored, api *identity
	// spare is only in memory. It replaces a revoked stored identity without the help of a signing node.
	spare *identity
	// isDiscarded keeps stored out of the file.
	isDiscarded bool
	// changeCount counts the changes of the signing keys and of stored.
	changeCount uint64
	// savedKeys lists the signing keys that are durable on this node.
	savedKeys       []KeyID
	signerAddresses []string
	hasStableSigner bool
}

type authorityRecord struct {
	Version  int      `cbor:"1,keyasint" v1:"Version"`
	Settings Settings `cbor:"2,keyasint" v1:"Settings"`
	// Version 1 has only the DER encoding of its CA certificate, the Ed25519 seed and the secret.
	Certificate []byte `cbor:"3,keyasint" v1:"Certificate"`
	KeySeed     []byte `cbor:"4,keyasint" v1:"KeySeed"`
	Secret      []byte `cbor:"5,keyasint" v1:"Secret"`

	Cluster  KeyID            `cbor:"6,keyasint,omitempty"`
	Entries  []Entry          `cbor:"7,keyasint,omitempty"`
	Clock    int64            `cbor:"8,keyasint,omitempty"`
	Seeds    map[KeyID][]byte `cbor:"9,keyasint,omitempty"`
	Secrets  map[KeyID][]byte `cbor:"10,keyasint,omitempty"`
	Identity *identityRecord  `cbor:"11,keyasint,omitempty"`
}

// CreateAuthority generates the keys of a new cluster.
func CreateAuthority(settings Settings) (*Authority, error) {
	entry, seed, secret, err := generateKey(0, "")
	if err != nil {
		return nil, err
	}
	return newAuthority(newSingleKeyRecord(settings, entry, seed, secret))
}

func newSingleKeyRecord(settings Settings, key Entry, seed, secret []byte) authorityRecord {
	id := KeyID(key.ID)
	return authorityRecord{
		Version: authorityVersion, Settings: settings, Cluster: id, Entries: []Entry{key}, Clock: time.Now().Unix(),
		Seeds: map[KeyID][]byte{id: seed}, Secrets: map[KeyID][]byte{id: secret},
	}
}

// LoadAuthority reads the Authority from directory, and prefers that of an agent. The error wraps
// fs.ErrNotExist if it has none.
func LoadAuthority(files vfs.FS, directory string) (*Authority, error) {
	authority, err := LoadAuthorityFile(files, files.PathJoin(directory, AgentFile))
	if errors.Is(err, fs.ErrNotExist) {
		return LoadAuthorityFile(files, files.PathJoin(directory, GatewayFile))
	}
	return authority, err
}

// LoadAuthorityFile reads the Authority in the file at path.
func LoadAuthorityFile(files vfs.FS, path string) (*Authority, error) {
	data, err := durable.ReadFile(files, path)
	if err != nil {
		return nil, fmt.Errorf("load cluster authority: %w", err)
	}
	authority, err := decodeAuthority(data)
	if err != nil {
		return nil, fmt.Errorf("load cluster authority from %s: %w", path, err)
	}
	return authority, nil
}

func decodeAuthority(data []byte) (*Authority, error) {
	record, err := wire.Decode[authorityRecord](data)
	if err != nil {
		return nil, err
	}
	if record.Version == 1 {
		entry := newKeyEntry(record.Certificate, record.Secret)
		entry.IsVersion1 = true
		record = newSingleKeyRecord(record.Settings, entry, record.KeySeed, record.Secret)
	}
	return newAuthority(record)
}

func newAuthority(record authorityRecord) (*Authority, error) {
	if record.Version != authorityVersion {
		return nil, fmt.Errorf("authority version is %d, expected 1 or %d", record.Version, authorityVersion)
	}
	a := &Authority{
		cluster: record.Cluster, settings: record.Settings, instance: ids.New[uint64](), registry: registry{indexes: map[entryKey]int{}},
		keyrings: map[string]*Keyring{}, clock: record.Clock, clockAdvanceTime: time.Now(),
		running: map[ids.HostID]*identity{}, stored: newIdentity(), spare: newIdentity(), api: newIdentity(),
	}
	a.removedHosts.Store(&map[ids.HostID]bool{})
	a.mergeEntriesLocked(record.Entries, true)
	if len(a.keys) == 0 {
		return nil, errors.New("it has no valid CA certificate")
	}
	for _, key := range a.keys {
		key.retireTime = time.Time{} // The grace period does not survive a restart.
		if secret, ok := record.Secrets[key.id]; ok && !key.setSecret(secret) {
			return nil, fmt.Errorf("the secret of key %s does not match its hash", key.id)
		}
		if seed, ok := record.Seeds[key.id]; ok && !key.setSeed(seed) {
			return nil, fmt.Errorf("the CA key %s does not match its certificate", key.id)
		}
	}
	var err error
	if record.Identity != nil {
		a.stored, err = parseIdentity(*record.Identity)
	}
	return a, err
}

// Save writes the Authority to the AgentFile in directory, which it creates if necessary.
func (a *Authority) Save(files vfs.FS, directory string) error {
	return a.saveFile(files, files.PathJoin(directory, AgentFile), true)
}

// SaveChanges writes the Authority to path, atomically and durably, unless nothing that the file
// holds has changed since the last write.
func (a *Authority) SaveChanges(files vfs.FS, path string) error {
	return a.saveFile(files, path, false)
}

func (a *Authority) saveFile(files vfs.FS, path string, isForced bool) error {
	if !isForced { // Simulated hosts share an Authority, and must not wait for each other's disks.
		a.saveMu.Lock()
		defer a.saveMu.Unlock()
	}
	record := a.buildRecord()
	data := wire.Encode(record)
	if !isForced && bytes.Equal(data, a.savedData) {
		return nil
	}
	err := durable.CreateDirectory(files, files.PathDir(path))
	if err == nil {
		err = durable.ReplaceFile(files, path, data)
	}
	if err != nil {
		return fmt.Errorf("save cluster authority: %w", err)
	}
	if !isForced {
		a.mu.Lock()
		defer a.mu.Unlock()
		a.savedData, a.savedKeys = data, slices.Collect(maps.Keys(record.Seeds))
	}
	return nil
}

func (a *Authority) buildRecord() authorityRecord {
	a.mu.Lock()
	defer a.mu.Unlock()
	record := authorityRecord{Version: authorityVersion, Settings: a.settings, Cluster: a.cluster, Entries: a.listEntries(0)}
	if a.isSignerLocked() {
		record.Clock, record.Seeds, record.Secrets = a.clock, a.listSeedsLocked(), a.listSecretsLocked()
		return record
	}
	// The node learns the other entries together with the secrets. A wave of releases thus causes it no write.
	record.Entries = slices.DeleteFunc(record.Entries, func(entry Entry) bool { return entry.Kind == kindIdentityRevoked || entry.Kind == kindToken })
	if !a.isDiscarded && len(a.stored.leaves) > 0 {
		record.Identity = a.stored.encode()
	}
	return record
}

// GetClusterID returns a public identifier: the ID of the cluster's first key.
func (a *Authority) GetClusterID() string { return a.cluster.String() }

// GetSettings returns the settings that the cluster was created with.
func (a *Authority) GetSettings() Settings { return a.settings }

// CopyWithSettings returns the authority of the same cluster with other settings. It is only for a
// cluster that has never run.
func (a *Authority) CopyWithSettings(settings Settings) *Authority {
	record := a.buildRecord()
	record.Settings = settings
	copied, err := newAuthority(record)
	if err != nil {
		panic(err) // The record comes from a valid Authority.
	}
	return copied
}

// IsSigner reports whether the node has a signing key that the cluster trusts.
func (a *Authority) IsSigner() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.isSignerLocked()
}

// LacksNewestKey reports whether the node signs only with older keys, and so can neither issue a token nor rotate.
func (a *Authority) LacksNewestKey() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.isSignerLocked() && a.getNewestKeyLocked().signer == nil
}

func (a *Authority) isSignerLocked() bool {
	return slices.ContainsFunc(a.keys, func(key *clusterKey) bool { return key.signer != nil })
}

func (a *Authority) listSeedsLocked() map[KeyID][]byte {
	seeds := map[KeyID][]byte{}
	for _, key := range a.keys {
		if key.signer != nil {
			seeds[key.id] = key.signer.Seed()
		}
	}
	return seeds
}

func (a *Authority) listSecretsLocked() map[KeyID][]byte {
	secrets := map[KeyID][]byte{}
	for _, key := range a.keys {
		if key.secret != nil {
			secrets[key.id] = key.secret
		}
	}
	return secrets
}

func computeMAC(key, message []byte) []byte {
	mac := hmac.New(sha256.New, key)
	mac.Write(message)
	return mac.Sum(nil)
}

func generateRandomBytes(length int) []byte {
	data := make([]byte, length)
	_, _ = rand.Read(data) // crypto/rand.Read does not return errors.
	return data
}
