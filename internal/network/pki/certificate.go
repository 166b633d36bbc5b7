package pki

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"

	"evac/api/client"
	"evac/internal/base/ids"
)

const (
	// A certificate is used for renewalInterval and is valid for maxClockSkew before and after.
	renewalInterval = 12 * time.Hour
	maxClockSkew    = 12 * time.Hour

	nodeNameSuffix = ".node.evac.internal"
)

// certificateSource issues a leaf certificate on demand and renews it when it is due.
type certificateSource struct {
	authority *Authority
	dnsName   string

	mu        sync.Mutex
	current   *tls.Certificate
	issueTime time.Time // wall clock only, so that a clock step causes a renewal
}

func (s *certificateSource) getCertificate() (*tls.Certificate, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := time.Now().Round(0)
	if age := now.Sub(s.issueTime); s.current != nil && age >= 0 && age < renewalInterval {
		return s.current, nil
	}
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, fmt.Errorf("generate key for %s: %w", s.dnsName, err)
	}
	leaf, err := x509.CreateCertificate(rand.Reader, &x509.Certificate{
		Subject:     pkix.Name{CommonName: s.dnsName},
		DNSNames:    []string{s.dnsName},
		NotBefore:   now.Add(-maxClockSkew),
		NotAfter:    now.Add(renewalInterval + maxClockSkew),
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}, s.authority.certificate, key.Public(), s.authority.key)
	if err != nil {
		return nil, fmt.Errorf("issue certificate for %s: %w", s.dnsName, err)
	}
	// The chain includes the CA certificate because a joining node knows only its hash.
	s.current = &tls.Certificate{Certificate: [][]byte{leaf, s.authority.record.Certificate}, PrivateKey: key}
	s.issueTime = now
	return s.current, nil
}

func (a *Authority) newTLSConfig(dnsName string) *tls.Config {
	source := &certificateSource{authority: a, dnsName: dnsName}
	return &tls.Config{
		MinVersion:           tls.VersionTLS13,
		GetCertificate:       func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return source.getCertificate() },
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return source.getCertificate() },
	}
}

// GetAPIServerTLSConfig returns the configuration of a public API listener.
func (a *Authority) GetAPIServerTLSConfig() *tls.Config {
	config := a.newTLSConfig(client.ServerName)
	config.NextProtos = []string{"h2", "http/1.1"}
	return config
}

// GetNodeTLSConfig returns the configuration of host for both ends of peer connections. A dialer
// sets ServerName to GetNodeName(peer). A listener also admits joining nodes, which have no
// certificate, so it must call GetPeerHost before it trusts a connection.
func (a *Authority) GetNodeTLSConfig(host ids.HostID) *tls.Config {
	config := a.newTLSConfig(GetNodeName(host))
	config.RootCAs, config.ClientCAs = a.pool, a.pool
	config.ClientAuth = tls.VerifyClientCertIfGiven
	config.SessionTicketsDisabled = true
	config.DynamicRecordSizingDisabled = true
	return config
}

// GetNodeName returns the DNS name in the certificate of host.
func GetNodeName(host ids.HostID) string { return host.String() + nodeNameSuffix }

// GetPeerHost returns the HostID in the verified certificate of the peer.
func GetPeerHost(state tls.ConnectionState) (ids.HostID, error) {
	if len(state.VerifiedChains) == 0 {
		return 0, errors.New("the peer presented no certificate")
	}
	return parseNodeName(state.VerifiedChains[0][0].DNSNames)
}

func parseNodeName(names []string) (ids.HostID, error) {
	for _, name := range names {
		if text, ok := strings.CutSuffix(name, nodeNameSuffix); ok {
			return ids.Parse[ids.HostID](text)
		}
	}
	return 0, fmt.Errorf("certificate names %q contain no node name", names)
}
