package pki

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"slices"
	"strings"

	"evac/api/client"
	"evac/internal/base/ids"
)

const nodeNameSuffix = ".node.evac.internal"

// ErrInvalidIdentity reports a missing, foreign, expired or revoked certificate of a node.
var ErrInvalidIdentity = errors.New("invalid identity")

// GetNodeName returns the DNS name in the certificate of host.
func GetNodeName(host ids.HostID) string { return host.String() + nodeNameSuffix }

// getServerName returns the name by which a client asks for the API certificate from one CA.
func getServerName(key KeyID) string { return key.String() + "." + client.ServerName }

// getAPICertificate answers a client that names no trusted key with the oldest.
func (a *Authority) getAPICertificate(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	keys := a.listTrustedKeysLocked()
	keys = keys[max(slices.IndexFunc(keys, func(key *clusterKey) bool { return hello.ServerName == getServerName(key.id) }), 0):]
	if certificate := selectCertificate(a.getAPILocked(), keys); certificate != nil {
		return certificate, nil
	}
	return nil, errors.New("this node has no API certificate")
}

func (a *Authority) getNodeCertificate(host ids.HostID) (*tls.Certificate, error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	keys := a.listTrustedKeysLocked()
	if certificate := cmp.Or(selectCertificate(a.getRunningLocked(host), keys), selectCertificate(a.stored, keys)); certificate != nil {
		return certificate, nil
	}
	return nil, fmt.Errorf("host %s has no certificate from a trusted key", host)
}

// GetAPIServerTLSConfig returns the configuration of a public API listener.
func (a *Authority) GetAPIServerTLSConfig() *tls.Config {
	return &tls.Config{MinVersion: tls.VersionTLS13, GetCertificate: a.getAPICertificate, NextProtos: []string{"h2", "http/1.1"}}
}

// GetDialerTLSConfig returns the configuration with which host connects to peer.
func (a *Authority) GetDialerTLSConfig(host, peer ids.HostID) *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS13, SessionTicketsDisabled: true, DynamicRecordSizingDisabled: true,
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return a.getNodeCertificate(host) },
		// VerifyConnection replaces the default verification, which has fixed roots and the wall clock.
		InsecureSkipVerify: true,
		VerifyConnection: func(state tls.ConnectionState) error {
			actual, err := a.VerifyPeer(state)
			if err == nil && actual != peer {
				err = fmt.Errorf("the certificate names host %s, expected %s", actual, peer)
			}
			return err
		},
	}
}

// GetListenerTLSConfig returns the configuration with which host accepts connections. It also admits
// joining nodes, which have no certificate, so the listener must call VerifyPeer before it trusts a connection.
func (a *Authority) GetListenerTLSConfig(host ids.HostID) *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS13, SessionTicketsDisabled: true, DynamicRecordSizingDisabled: true, ClientAuth: tls.RequestClientCert,
		GetCertificate: func(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
			// A joining node knows no revocation, so only a key that is on no spot host's disk can authenticate its seed.
			if slices.Contains(hello.SupportedProtos, JoinProtocol) {
				return a.getAPICertificate(hello)
			}
			return a.getNodeCertificate(host)
		},
	}
}

// parseNodeChain returns the host that a leaf and a CA certificate name. It verifies no signature.
func parseNodeChain(chain []*x509.Certificate) (ids.HostID, error) {
	if len(chain) != 2 || len(chain[0].DNSNames) != 1 {
		return 0, fmt.Errorf("%w: the peer presented no node certificate", ErrInvalidIdentity)
	}
	text, isNode := strings.CutSuffix(chain[0].DNSNames[0], nodeNameSuffix)
	host, err := ids.Parse[ids.HostID](text)
	if !isNode || err != nil || host == 0 {
		return 0, fmt.Errorf("%w: certificate name %q is not that of a node", ErrInvalidIdentity, chain[0].DNSNames[0])
	}
	return host, nil
}

// verifyAPIChain returns nil if chain is an API certificate and the CA that has signed it.
func verifyAPIChain(chain []*x509.Certificate) error {
	if len(chain) != 2 {
		return fmt.Errorf("the node presented %d certificates, expected 2", len(chain))
	}
	roots := x509.NewCertPool()
	roots.AddCert(chain[1])
	_, err := chain[0].Verify(x509.VerifyOptions{Roots: roots, DNSName: client.ServerName})
	return err
}

// VerifyPeer returns the host in the certificate of the peer. Its errors wrap ErrInvalidIdentity.
func (a *Authority) VerifyPeer(state tls.ConnectionState) (ids.HostID, error) {
	chain := state.PeerCertificates
	host, err := parseNodeChain(chain)
	if err != nil {
		return 0, err
	}
	leaf := chain[0]
	a.mu.Lock()
	issuer := a.findKeyLocked(KeyID(computeID(chain[1].Raw)))
	isAccepted, isExpired := issuer != nil && issuer.isAccepted(), leaf.NotAfter.Unix() < a.clock
	isRevoked := a.hasEntry(kindIdentityRevoked, computeID(leaf.RawSubjectPublicKeyInfo))
	a.mu.Unlock()
	switch {
	case !isAccepted || leaf.CheckSignatureFrom(issuer.certificate) != nil:
		return 0, fmt.Errorf("%w: no trusted key of cluster %s has signed the certificate of host %s", ErrInvalidIdentity, a.cluster, host)
	case isExpired:
		return 0, fmt.Errorf("%w: the certificate of host %s has expired", ErrInvalidIdentity, host)
	case isRevoked || a.IsHostRemoved(host):
		return 0, fmt.Errorf("%w: host %s was released or removed", ErrInvalidIdentity, host)
	}
	return host, nil
}
