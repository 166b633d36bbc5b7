// Package pki holds the secrets of a cluster and issues its certificates and tokens.
//
// Nodes are fully trusted. A node that presents a join token receives the Authority, including
// the CA key, and from then on issues its own short-lived certificates, so renewal needs no other
// node. A compromised node therefore compromises the cluster; there is no revocation.
//
// The Authority is stored in the file "authority" as wire-encoded authorityRecord, mode 0600.
// Certificates tolerate a clock difference of maxClockSkew. Tokens expire by the clock of the node
// that verifies them.
package pki

import (
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/hex"
	"errors"
	"fmt"
	"net/netip"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"evac/internal/base/durable"
	"evac/internal/format/wire"
)

const (
	authorityFileName = "authority"
	authorityVersion  = 1
	secretSize        = 32
)

// Settings are fixed when the cluster is created and handed to every node that joins.
type Settings struct {
	VMNetwork netip.Prefix `cbor:"1,keyasint" v1:"VMNetwork"`
	GroupSize int          `cbor:"2,keyasint" v1:"GroupSize"`
	// AcceptsDiskRisk admits disks that cannot leave their spot hosts within a notice.
	AcceptsDiskRisk bool `cbor:"3,keyasint,omitempty"`
	// ObjectStore is the result of objectstore.EncodeInitialSetting, or empty.
	ObjectStore string `cbor:"18,keyasint,omitempty"`
}

// Authority is immutable and safe for concurrent use.
type Authority struct {
	record      authorityRecord
	key         ed25519.PrivateKey
	certificate *x509.Certificate
	pool        *x509.CertPool
}

type authorityRecord struct {
	Version     int      `cbor:"1,keyasint" v1:"Version"`
	Settings    Settings `cbor:"2,keyasint" v1:"Settings"`
	Certificate []byte   `cbor:"3,keyasint" v1:"Certificate"` // DER encoding of the CA certificate
	KeySeed     []byte   `cbor:"4,keyasint" v1:"KeySeed"`     // Ed25519 seed of the CA key
	Secret      []byte   `cbor:"5,keyasint" v1:"Secret"`      // input of DeriveKey
}

// CreateAuthority generates the secrets of a new cluster.
func CreateAuthority(settings Settings) (*Authority, error) {
	record := authorityRecord{
		Version: authorityVersion, Settings: settings,
		KeySeed: generateRandomBytes(ed25519.SeedSize), Secret: generateRandomBytes(secretSize),
	}
	key := ed25519.NewKeyFromSeed(record.KeySeed)
	template := &x509.Certificate{
		Subject:   pkix.Name{CommonName: "evac cluster CA"},
		NotBefore: time.Unix(0, 0),
		NotAfter:  time.Date(9999, 12, 31, 23, 59, 59, 0, time.UTC), // RFC 5280: no expiration
		KeyUsage:  x509.KeyUsageCertSign,
		IsCA:      true, BasicConstraintsValid: true, MaxPathLenZero: true,
	}
	var err error
	if record.Certificate, err = x509.CreateCertificate(rand.Reader, template, template, key.Public(), key); err != nil {
		return nil, fmt.Errorf("create CA certificate: %w", err)
	}
	return newAuthority(record)
}

// LoadAuthority reads the Authority from directory. The error wraps fs.ErrNotExist if it has none.
func LoadAuthority(files vfs.FS, directory string) (*Authority, error) {
	path := files.PathJoin(directory, authorityFileName)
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
	return newAuthority(record)
}

func newAuthority(record authorityRecord) (*Authority, error) {
	if record.Version != authorityVersion {
		return nil, fmt.Errorf("authority version is %d, expected %d", record.Version, authorityVersion)
	}
	if len(record.KeySeed) != ed25519.SeedSize || len(record.Secret) != secretSize {
		return nil, fmt.Errorf("key seed and secret have %d and %d bytes, expected %d and %d",
			len(record.KeySeed), len(record.Secret), ed25519.SeedSize, secretSize)
	}
	certificate, err := x509.ParseCertificate(record.Certificate)
	if err != nil {
		return nil, fmt.Errorf("parse CA certificate: %w", err)
	}
	key := ed25519.NewKeyFromSeed(record.KeySeed)
	if !key.Public().(ed25519.PublicKey).Equal(certificate.PublicKey) {
		return nil, errors.New("the CA key does not match the CA certificate")
	}
	pool := x509.NewCertPool()
	pool.AddCert(certificate)
	return &Authority{record: record, key: key, certificate: certificate, pool: pool}, nil
}

// Save writes the Authority atomically and durably. It creates directory if necessary.
func (a *Authority) Save(files vfs.FS, directory string) error {
	err := durable.CreateDirectory(files, directory)
	if err == nil {
		err = durable.ReplaceFile(files, files.PathJoin(directory, authorityFileName), wire.Encode(a.record))
	}
	if err != nil {
		return fmt.Errorf("save cluster authority: %w", err)
	}
	return nil
}

// GetClusterID returns a public identifier: a prefix of the hash of the CA certificate.
func (a *Authority) GetClusterID() string {
	return formatClusterID(sha256.Sum256(a.record.Certificate))
}

func formatClusterID(caHash [sha256.Size]byte) string { return hex.EncodeToString(caHash[:8]) }

// GetSettings returns the settings that the cluster was created with.
func (a *Authority) GetSettings() Settings { return a.record.Settings }

// CopyWithSettings returns the authority of the same cluster with other settings. It is only for a
// cluster that has never run.
func (a *Authority) CopyWithSettings(settings Settings) *Authority {
	copied := *a
	copied.record.Settings = settings
	return &copied
}

// DeriveKey returns a cluster-wide key. Keys of different purposes are independent.
func (a *Authority) DeriveKey(purpose string) [32]byte {
	return [32]byte(computeMAC(a.record.Secret, []byte(purpose)))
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
