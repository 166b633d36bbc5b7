package pki

import (
	"crypto/tls"
	"crypto/x509"
	"net/netip"
	"testing"
	"time"

	"evac/internal/base/ids"
)

// listen serves JoinProtocol on a loopback port, and returns its address.
func (n *testNode) listen(t *testing.T) string {
	config := n.GetListenerTLSConfig(n.Host)
	config.NextProtos = []string{JoinProtocol}
	listener := requireSuccess(tls.Listen("tcp", "127.0.0.1:0", config))
	t.Cleanup(func() { listener.Close() })
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			if conn.(*tls.Conn).Handshake() == nil {
				_ = n.ServeJoin(conn.(*tls.Conn)) // The client checks the response.
			}
			conn.Close()
		}
	}()
	return listener.Addr().String()
}

func (n *testNode) resumeAt(t *testing.T, peers ...*testNode) error {
	var addresses []string
	for _, peer := range peers {
		addresses = append(addresses, peer.listen(t))
	}
	return n.Resume(t.Context(), netip.Addr{}, n.Node, addresses)
}

func (n *testNode) createAdminToken() string {
	return requireSuccess(n.CreateCredentials(RoleAdmin, time.Hour)).Token
}

// replaceKeys rotates and retires, and ends the grace period.
func (n *testNode) replaceKeys() {
	requireSuccess(0, n.RotateKeys("caller"))
	n.RetireKeys(n.getNewestKeyLocked().id, "caller")
	n.restart()
}

func (n *testNode) restart() {
	requireSuccess(0, n.SaveChanges(n.files, AgentFile))
	n.Authority = n.loadCopy().Authority
	n.SetSigners(nil, n.IsStable)
}

func requireInvalidToken(t *testing.T, description string, node *testNode, token string) {
	t.Helper()
	_, err := node.VerifyBearerToken(token)
	requireError(t, description, err, ErrInvalidToken)
}

func TestNewTokenIsUsedAlthoughOutdatedNodeAcceptsIdentity(t *testing.T) {
	for _, isStable := range []bool{false, true} {
		signer := newTestNode(createTestAuthority(t), true)
		host, outdated, oldToken := addNode(signer, isStable), addNode(signer, true), signer.createAdminToken()
		signer.replaceKeys()
		host.restart()
		host.Token = requireSuccess(signer.CreateJoinToken(time.Hour))
		requireError(t, "resume", host.resumeAt(t, outdated, signer), nil)
		requireMutualTrust(t, "host and signing node", host, signer)
		requireInvalidToken(t, "retired credentials", host, oldToken)
		if host.IsSigner() != isStable {
			t.Errorf("IsSigner is %t, expected %t", host.IsSigner(), isStable)
		}
	}
}

func TestNodeWithoutNewTokenLearnsRetirement(t *testing.T) {
	signer := newTestNode(createTestAuthority(t), true)
	host, outdated, oldToken := addNode(signer, true), addNode(signer, true), signer.createAdminToken()
	host.Token = requireSuccess(signer.CreateJoinToken(time.Hour))
	signer.replaceKeys()
	signer.replaceKeys()
	requireError(t, "resume", host.resumeAt(t, signer), ErrRejected)
	host.restart()
	requireInvalidToken(t, "retired credentials", host, oldToken)
	_, err := host.CreateJoinToken(time.Hour)
	requireError(t, "signing with the retired key", err, ErrNoSigningKey)
	requireError(t, "old token at an outdated node", host.resumeAt(t, outdated), ErrRejected)
	if secret := host.getNewestKeyLocked().secret; secret != nil {
		t.Error("the refusal has revealed the new secret")
	}

	host.Token = requireSuccess(signer.CreateJoinToken(time.Hour))
	requireError(t, "resume with a new token", host.resumeAt(t, signer), nil)
	requireMutualTrust(t, "host and signing node", host, signer)
}

func TestRefusalNeedsServerWithSuccessorKey(t *testing.T) {
	signer, foreign := newTestNode(createTestAuthority(t), true), newTestNode(createTestAuthority(t), true)
	host, outdated := addNode(signer, true), addNode(signer, true)
	requireError(t, "resume at another cluster", host.resumeAt(t, foreign), ErrOtherKey)
	signer.replaceKeys()
	for _, server := range []*testNode{foreign, outdated} {
		certificate := requireSuccess(server.getAPICertificate(&tls.ClientHelloInfo{}))
		for _, issuer := range []*clusterKey{server.keys[0], signer.keys[1]} {
			if host.applyRefusal(signer.listEntries(0), []*x509.Certificate{certificate.Leaf, issuer.certificate}) || !host.IsSigner() {
				t.Fatal("a server without the new key has retired the old one")
			}
		}
	}
}

func TestKeyFromRotationUnderRetiredKeyIsDropped(t *testing.T) {
	signer := newTestNode(createTestAuthority(t), true)
	host, oldToken := addNode(signer, true), signer.createAdminToken()
	signer.replaceKeys()
	host.replaceKeys()
	forkedToken := host.createAdminToken()
	host.Token = requireSuccess(signer.CreateJoinToken(time.Hour))
	requireError(t, "resume", host.resumeAt(t, signer), nil)
	host.restart()
	requireMutualTrust(t, "host and signing node", host, signer)
	requireInvalidToken(t, "retired credentials", host, oldToken)
	requireInvalidToken(t, "credentials from the forked key", host, forkedToken)
}

func TestResetOnNodeThatMissedRotationsReplacesAllKeys(t *testing.T) {
	signer := newTestNode(createTestAuthority(t), true)
	reset, host := addNode(signer, false), addNode(signer, false)
	for range 2 {
		requireError(t, "rotation", signer.RotateKeys("caller"), nil)
		host.exchangeWith(signer)
		host.exchangeWith(signer)
	}
	lostToken := signer.createAdminToken()
	reset.restart()
	host.restart()
	requireError(t, "reset", reset.ResetKeys("caller"), nil)
	host.Token = requireSuccess(reset.CreateJoinToken(time.Hour))
	requireError(t, "resume", host.resumeAt(t, reset), nil)
	requireMutualTrust(t, "host and reset node", host, reset)
	requireInvalidToken(t, "credentials from a lost key", host, lostToken)
	if !host.IsCurrent(host.Node) {
		t.Errorf("the host waits for one of the keys %+v", host.ListKeys())
	}
}

func TestHostWithNewIDDoesNotUseFormerIdentity(t *testing.T) {
	signer := newTestNode(createTestAuthority(t), true)
	host := addNode(signer, false)
	former := host.Host
	host.restart()
	host.Host = ids.New[ids.HostID]()
	_, err := signer.ServeRequest(signer.Node, former, host.BuildRequest(host.Node, Cursor{}))
	requireError(t, "request for another host", err, ErrInvalidIdentity)
	requireError(t, "resume without a token", host.resumeAt(t, signer), ErrRejected)
	host.Token = requireSuccess(signer.CreateJoinToken(time.Hour))
	requireError(t, "resume", host.resumeAt(t, signer), nil)
	host.restart()
	if certificate := requireSuccess(host.getNodeCertificate(host.Host)); certificate.Leaf.DNSNames[0] != GetNodeName(host.Host) {
		t.Errorf("the stored identity names %v, expected host %s", certificate.Leaf.DNSNames, host.Host)
	}
}
