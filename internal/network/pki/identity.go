package pki

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"fmt"
	"slices"
	"time"

	"evac/api/client"
	"evac/internal/base/ids"
)

const (
	// A stored identity is valid for identityLifetime of the signing clock.
	identityLifetime = 24 * time.Hour
	// Clients verify the API certificate by their wall clocks, so it must outlast an outage of the signing nodes.
	apiLifetime = 30 * 24 * time.Hour
	// renewalAge is the age at which a certificate is replaced.
	renewalAge   = time.Hour
	maxClockSkew = 12 * time.Hour
)

// noExpiryTime has that meaning in RFC 5280. A running identity has it, like the secrets beside it in memory: nodes
// whose signing clocks have drifted apart must still be able to connect, or they could never merge them.
var noExpiryTime = time.Date(9999, 12, 31, 23, 59, 59, 0, time.UTC)

// identity is a private key and its certificates, by issuer.
type identity struct {
	// key is nil until it is first used.
	key    *ecdsa.PrivateKey
	leaves map[KeyID]*x509.Certificate
}

type identityRecord struct {
	Key          []byte           `cbor:"1,keyasint"` // SEC 1
	Certificates map[KeyID][]byte `cbor:"2,keyasint"`
}

func newIdentity() *identity { return &identity{leaves: map[KeyID]*x509.Certificate{}} }

func parseIdentity(record identityRecord) (*identity, error) {
	parsed := newIdentity()
	var err error
	if parsed.key, err = x509.ParseECPrivateKey(record.Key); err != nil {
		return nil, fmt.Errorf("parse the key of an identity: %w", err)
	}
	parsed.addCertificates(record.Certificates)
	return parsed, nil
}

// requireSuccess is for operations on keys that this process has generated, which cannot fail.
func requireSuccess[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func (i *identity) getKey() *ecdsa.PrivateKey {
	if i.key == nil {
		i.key = requireSuccess(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))
	}
	return i.key
}

func (i *identity) getPublicKey() []byte {
	return requireSuccess(x509.MarshalPKIXPublicKey(i.getKey().Public()))
}

func (i *identity) encode() *identityRecord {
	record := &identityRecord{Key: requireSuccess(x509.MarshalECPrivateKey(i.getKey())), Certificates: map[KeyID][]byte{}}
	for id, leaf := range i.leaves {
		record.Certificates[id] = leaf.Raw
	}
	return record
}

// addCertificates ignores those of another key.
func (i *identity) addCertificates(certificates map[KeyID][]byte) {
	for id, data := range certificates {
		if leaf, err := x509.ParseCertificate(data); err == nil && i.getKey().PublicKey.Equal(leaf.PublicKey) {
			i.leaves[id] = leaf
		}
	}
}

// belongsTo reports whether every certificate names host.
func (i *identity) belongsTo(host ids.HostID) bool {
	for _, leaf := range i.leaves {
		if !slices.Contains(leaf.DNSNames, GetNodeName(host)) {
			return false
		}
	}
	return true
}

// getExpiryTime returns the earliest end of the certificates from keys in Unix seconds, or zero if one is missing.
func (i *identity) getExpiryTime(keys []*clusterKey) (earliest int64) {
	for index, key := range keys {
		leaf := i.leaves[key.id]
		if leaf == nil {
			return 0
		}
		if index == 0 || leaf.NotAfter.Unix() < earliest {
			earliest = leaf.NotAfter.Unix()
		}
	}
	return earliest
}

// isDue reports whether a certificate that ends at expiryTime must be renewed at now.
func isDue(expiryTime, now int64, lifetime time.Duration) bool {
	return expiryTime-now < int64((lifetime - renewalAge).Seconds())
}

// issueCertificatesLocked returns a certificate from each signing key of this node. Host zero selects the API.
// It is valid from 1970 on, because the issuer's clock may be ahead.
func (a *Authority) issueCertificatesLocked(host ids.HostID, publicKey any, expiryTime time.Time) map[KeyID][]byte {
	certificates := map[KeyID][]byte{}
	for _, key := range a.keys {
		names := []string{GetNodeName(host)}
		if host == 0 {
			names = []string{client.ServerName, getServerName(key.id)}
		}
		if key.signer == nil {
			continue
		}
		// The only error is a type of publicKey that X.509 does not support.
		if leaf, err := x509.CreateCertificate(rand.Reader, &x509.Certificate{
			Subject: pkix.Name{CommonName: names[0]}, DNSNames: names, NotBefore: time.Unix(0, 0), NotAfter: expiryTime,
			KeyUsage: x509.KeyUsageDigitalSignature, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
		}, key.certificate, publicKey, key.signer); err == nil {
			certificates[key.id] = leaf
		}
	}
	return certificates
}

// getRunningLocked returns the running identity of host, which a signing node issues by itself.
func (a *Authority) getRunningLocked(host ids.HostID) *identity {
	running := a.running[host]
	if running == nil {
		running = newIdentity()
		a.running[host] = running
	}
	if a.isSignerLocked() && running.getExpiryTime(a.listTrustedKeysLocked()) == 0 {
		running.addCertificates(a.issueCertificatesLocked(host, running.getKey().Public(), noExpiryTime))
	}
	return running
}

// getAPILocked returns the API's identity, which a signing node renews by itself, also after a step of its clock.
func (a *Authority) getAPILocked() *identity {
	expiryTime, now := a.api.getExpiryTime(a.listTrustedKeysLocked()), time.Now()
	if a.isSignerLocked() && (isDue(expiryTime, now.Unix(), apiLifetime) || expiryTime > now.Add(apiLifetime+renewalAge).Unix()) {
		a.api.addCertificates(a.issueCertificatesLocked(0, a.api.getKey().Public(), now.Add(apiLifetime)))
	}
	return a.api
}

// selectCertificate returns the certificate from the first of keys that has issued one, or nil.
// The chain includes the CA certificate because a joining node knows only its hash.
func selectCertificate(owner *identity, keys []*clusterKey) *tls.Certificate {
	for _, key := range keys {
		if leaf := owner.leaves[key.id]; leaf != nil {
			return &tls.Certificate{Certificate: [][]byte{leaf.Raw, key.certificate.Raw}, PrivateKey: owner.key, Leaf: leaf}
		}
	}
	return nil
}
