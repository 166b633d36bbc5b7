package pki

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"pgregory.net/rapid"

	"evac/internal/base/ids"
	"evac/internal/format/wire"
)

type testNode struct {
	*Authority
	Node
	files   vfs.FS
	cursors map[*testNode]Cursor
}

func newTestNode(authority *Authority, isStable bool) *testNode {
	n := &testNode{authority, Node{Host: ids.New[ids.HostID](), IsStable: isStable}, vfs.NewMem(), map[*testNode]Cursor{}}
	n.SetSigners(nil, isStable)
	return n
}

// addNode joins a node through the signing node seed.
func addNode(seed *testNode, isStable bool) *testNode {
	request := Message{Token: requireSuccess(seed.CreateJoinToken(time.Hour)), IsStable: isStable}
	response := requireSuccess(seed.ServeRequest(Node{}, 0, request))
	n := newTestNode(requireSuccess(newAuthority(authorityRecord{Version: authorityVersion, Cluster: seed.cluster, Entries: response.Entries})), isStable)
	n.applyResponse(n.Node, request, response, true)
	n.exchangeWith(seed)
	return n
}

// exchangeWith passes both messages through their encoding, and saves both nodes.
func (n *testNode) exchangeWith(peer *testNode) {
	request := requireSuccess(wire.Decode[Message](wire.Encode(n.BuildRequest(n.Node, n.cursors[peer]))))
	response := requireSuccess(wire.Decode[Message](wire.Encode(requireSuccess(peer.ServeRequest(peer.Node, n.Host, request)))))
	n.cursors[peer] = n.ApplyResponse(n.Node, request, response)
	requireSuccess(0, errors.Join(n.SaveChanges(n.files, AgentFile), peer.SaveChanges(peer.files, AgentFile)))
}

// loadCopy returns the node that a copy of n's file yields.
func (n *testNode) loadCopy() *testNode {
	return &testNode{requireSuccess(LoadAuthorityFile(n.files, AgentFile)), n.Node, vfs.NewMem(), map[*testNode]Cursor{}}
}

// verifyNode checks the certificate that peer presents.
func (n *testNode) verifyNode(peer *testNode) error {
	certificate, err := peer.getNodeCertificate(peer.Host)
	if err == nil {
		_, err = n.VerifyPeer(tls.ConnectionState{PeerCertificates: requireSuccess(x509.ParseCertificates(bytes.Join(certificate.Certificate, nil)))})
	}
	return err
}

func requireError(t *testing.T, description string, err, expected error) {
	t.Helper()
	if !errors.Is(err, expected) {
		t.Fatalf("%s: error is %v, expected %v", description, err, expected)
	}
}

// runFor lets the nodes exchange with signer once a minute.
func runFor(duration time.Duration, signer *testNode, nodes ...*testNode) {
	for range duration / time.Minute {
		time.Sleep(time.Minute)
		signer.AdvanceTime()
		for _, node := range nodes {
			node.exchangeWith(signer)
		}
	}
}

func TestIdentityExpiresOnlyWhileSigningNodeRuns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		signer := newTestNode(createTestAuthority(t), true)
		running, silent := addNode(signer, false), addNode(signer, false)
		time.Sleep(90 * 24 * time.Hour)
		signer, running, silent = signer.loadCopy(), running.loadCopy(), silent.loadCopy()
		runFor(11*time.Hour, signer, running)
		requireError(t, "silent host after a long outage", signer.verifyNode(silent), nil)
		runFor(2*time.Hour, signer, running)
		requireError(t, "silent host after its lifetime", running.verifyNode(silent), ErrInvalidIdentity)
		requireError(t, "running host", signer.verifyNode(running), nil)
		requireError(t, "running host after a restart", signer.verifyNode(running.loadCopy()), nil)
	})
}

func TestReleaseRevokesStoredIdentityButNotProcess(t *testing.T) {
	signer := newTestNode(createTestAuthority(t), true)
	host, other := addNode(signer, false), addNode(signer, false)
	earlier := host.loadCopy()
	host.SetDiscarded(host.Host, true)
	host.exchangeWith(other)
	requireError(t, "earlier copy", other.verifyNode(earlier), ErrInvalidIdentity)
	requireError(t, "process", other.verifyNode(host), nil)
	if other.verifyNode(host.loadCopy()) == nil {
		t.Error("the file of a released host has an identity")
	}
	host.SetDiscarded(host.Host, false)
	host.exchangeWith(signer)
	requireError(t, "copy after the notice has ended", signer.verifyNode(host.loadCopy()), nil)
	requireError(t, "earlier copy after the notice has ended", signer.verifyNode(earlier), ErrInvalidIdentity)
}

func TestEndOfNoticeRestoresIdentityWithoutSigningNode(t *testing.T) {
	signer := newTestNode(createTestAuthority(t), true)
	host, other := addNode(signer, false), addNode(signer, false)
	for _, hasSpare := range []bool{true, false} {
		earlier := host.loadCopy()
		host.SetDiscarded(host.Host, true)
		host.SetDiscarded(host.Host, false)
		host.exchangeWith(other)
		requireError(t, "copy from before the release", other.verifyNode(earlier), ErrInvalidIdentity)
		if err := other.verifyNode(host.loadCopy()); (err == nil) != hasSpare || host.CanRestart() != hasSpare {
			t.Errorf("a restart gives %v and CanRestart is %t, expected %t", err, host.CanRestart(), hasSpare)
		}
	}
	if host.exchangeWith(signer); !host.CanRestart() {
		t.Error("the signing node has not restored the identity")
	}
}

func TestSpotHostDropsKeysOnlyAfterStableNodeHasSavedThem(t *testing.T) {
	first := newTestNode(createTestAuthority(t), false)
	sealed := first.SealSecret("purpose", []byte("value"))
	if second := addNode(first, false); !second.IsSigner() {
		t.Fatal("a cluster without a stable node did not pass its keys on")
	}
	stable := addNode(first, true)
	requireError(t, "rotation", first.RotateKeys("caller"), nil)
	for round, isSigner := range []bool{true, true, false} {
		if first.exchangeWith(stable); first.loadCopy().IsSigner() != isSigner {
			t.Fatalf("round %d: expected the spot host to store its keys: %t", round, isSigner)
		}
	}
	_, err := stable.loadCopy().CreateJoinToken(time.Hour)
	requireError(t, "token from the stable node", err, nil)
	restarted := first.loadCopy()
	if _, err := restarted.OpenSecret("purpose", sealed); err == nil {
		t.Error("the file of a spot host opens a secret")
	}
	restarted.exchangeWith(addNode(stable, false))
	if value, err := restarted.OpenSecret("purpose", sealed); err != nil || string(value) != "value" {
		t.Errorf("the secret is %q with error %v after an exchange with a spot host", value, err)
	}
}

func TestNodeWithoutSigningKeyCannotGainOne(t *testing.T) {
	signer := newTestNode(createTestAuthority(t), true)
	host := addNode(signer, false)
	requireError(t, "rotation", signer.RotateKeys("caller"), nil)
	request := host.BuildRequest(Node{Host: host.Host, IsStable: true}, Cursor{})
	request.HeldKeys = []KeyID{signer.cluster}
	request.Token = requireSuccess(signer.IssueToken(TokenRequest{Role: RoleJoinSpot, TTL: time.Hour})).Text
	if host.ApplyResponse(host.Node, request, requireSuccess(signer.ServeRequest(signer.Node, host.Host, request))); host.IsSigner() {
		t.Error("a spot host obtained a signing key by claiming to have one")
	}
	requireError(t, "reset", host.ResetKeys("caller"), nil)
	host.exchangeWith(signer)
	requireError(t, "identity from an unsigned key", signer.verifyNode(host), ErrInvalidIdentity)
	if keys := signer.ListKeys(); len(keys) != 2 || keys[1].IsRetired {
		t.Errorf("the keys are %+v after an exchange with a node that has reset its own", keys)
	}
}

// Whatever the order of exchanges and restarts, nodes accept each other during a rotation, and agree afterwards.
func TestNodesConvergeAndStayCompatible(t *testing.T) {
	rapid.Check(t, func(r *rapid.T) {
		nodes := []*testNode{newTestNode(createTestAuthority(t), true)}
		nodes = append(nodes, addNode(nodes[0], true), addNode(nodes[0], false), addNode(nodes[0], false))
		var revoked []string
		for range rapid.IntRange(1, 12).Draw(r, "stepCount") {
			index := rapid.IntRange(0, 3).Draw(r, "node")
			node, peer := nodes[index], nodes[(index+rapid.IntRange(1, 3).Draw(r, "peer"))%4]
			switch rapid.IntRange(0, 3).Draw(r, "operation") {
			case 0:
				_ = node.RotateKeys("caller") // Not every node can.
			case 1:
				issued, err := nodes[0].IssueToken(TokenRequest{Role: RoleAdmin, TTL: time.Hour})
				if node.exchangeWith(nodes[0]); err == nil && node.RevokeToken(issued.ID, "caller") == nil {
					revoked = append(revoked, issued.Text)
				}
			case 2:
				requireSuccess(0, node.SaveChanges(node.files, AgentFile))
				node.Authority, node.cursors = node.loadCopy().Authority, map[*testNode]Cursor{}
				fallthrough
			default:
				node.exchangeWith(peer)
			}
			if err := errors.Join(node.verifyNode(peer), peer.verifyNode(node)); err != nil || node.GetKeyring("a").GetKeys()[0] != peer.GetKeyring("a").GetKeys()[0] {
				r.Fatalf("two nodes use different keys, or have error %v", err)
			}
		}
		for range 4 {
			for _, node := range nodes[1:] {
				node.exchangeWith(nodes[0])
			}
		}
		for index, node := range nodes {
			if !node.IsCurrent(node.Node) || len(node.ListKeys()) != len(nodes[0].ListKeys()) || node.IsSigner() != node.IsStable {
				r.Fatalf("node %d has not converged: its keys are %+v", index, node.ListKeys())
			}
			for _, token := range revoked {
				if _, err := node.VerifyBearerToken(token); !errors.Is(err, ErrRevokedToken) {
					r.Fatalf("node %d answers a revoked token with error %v", index, err)
				}
			}
		}
	})
}

// A spot host stores the entry of a key but not its secret, so after a restart it passes on only the entry.
func TestNodeObtainsSecretOfKeyWhoseEntryArrivedAlone(t *testing.T) {
	hub := newTestNode(createTestAuthority(t), true)
	rotating, restarted, host := addNode(hub, true), addNode(hub, false), addNode(hub, false)
	requireError(t, "rotation", rotating.RotateKeys("caller"), nil)
	restarted.exchangeWith(rotating)
	restarted.loadCopy().exchangeWith(hub)
	host.exchangeWith(hub)
	for range 2 {
		rotating.exchangeWith(hub)
	}
	if host.exchangeWith(hub); !hub.IsCurrent(hub.Node) || !host.IsCurrent(host.Node) {
		t.Errorf("IsCurrent is %t on the hub and %t on the host, expected true", hub.IsCurrent(hub.Node), host.IsCurrent(host.Node))
	}
}

func TestRetiredKeyIsRefusedAfterGracePeriod(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		signer := newTestNode(createTestAuthority(t), true)
		current, stale, oldToken := addNode(signer, false), addNode(signer, false), requireSuccess(signer.CreateCredentials(RoleAdmin, time.Hour)).Token
		keyring := signer.GetKeyring("a")
		requireError(t, "rotation", signer.RotateKeys("caller"), nil)
		current.exchangeWith(signer)
		current.exchangeWith(signer)
		signer.RetireKeys(signer.ListKeys()[1].ID, "caller")
		_, err := signer.VerifyBearerToken(oldToken)
		requireError(t, "old token", err, ErrRevokedToken)
		requireError(t, "node that has not heard of the retirement", errors.Join(signer.verifyNode(current), current.verifyNode(signer)), nil)
		current.exchangeWith(signer)
		time.Sleep(retirementGracePeriod)
		signer.AdvanceTime()
		requireError(t, "current node", signer.verifyNode(current), nil)
		requireError(t, "stale node", signer.verifyNode(stale), ErrInvalidIdentity)
		if keys := keyring.GetKeys(); len(keys) != 1 || keys[0] == stale.GetKeyring("a").GetKeys()[0] {
			t.Errorf("the keyring has %d keys, or still the retired one", len(keys))
		}
	})
}

func TestIdleExchangeIsSmall(t *testing.T) {
	signer := newTestNode(createTestAuthority(t), true)
	host := addNode(signer, false)
	host.exchangeWith(signer)
	host.exchangeWith(signer)
	request := host.BuildRequest(host.Node, host.cursors[signer])
	if size := len(wire.Encode(request)) + len(wire.Encode(requireSuccess(signer.ServeRequest(signer.Node, host.Host, request)))); size > 128 {
		t.Errorf("an idle exchange has %d bytes, expected at most 128", size)
	}
}

// requireMutualTrust fails unless the two nodes can open a connection.
func requireMutualTrust(t *testing.T, description string, first, second *testNode) {
	t.Helper()
	requireError(t, description, errors.Join(first.verifyNode(second), second.verifyNode(first)), nil)
}

// This is also a backup that is restored after the loss of every signing node.
func TestSigningNodeReturnsAfterDaysWithoutToken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		signer := newTestNode(createTestAuthority(t), true)
		absent, host := addNode(signer, true), addNode(signer, false)
		runFor(3*identityLifetime, signer, host)
		absent = absent.loadCopy()
		requireMutualTrust(t, "returning signing node", absent, host)

		// After a power loss it may be the first to start, and admit a host before it has learned the time.
		host = host.loadCopy()
		host.exchangeWith(absent)
		requireMutualTrust(t, "host that it has admitted", host, signer)
	})
}

func TestRunningHostsOutlastIsolationOfSigningNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		signer := newTestNode(createTestAuthority(t), true)
		first, second := addNode(signer, false), addNode(signer, false)
		runFor(2*identityLifetime, signer)
		requireMutualTrust(t, "signing node and host", signer, first)
		first.exchangeWith(signer)
		requireMutualTrust(t, "hosts of which one has learned the time", first, second)
		first.exchangeWith(signer)
		requireError(t, "restarted host", signer.verifyNode(first.loadCopy()), nil)
		requireError(t, "data directory that was not renewed", signer.verifyNode(second.loadCopy()), ErrInvalidIdentity)
	})
}

// Hosts keep the API certificate that ends last, also after the clock of its issuer has been corrected.
func TestAPICertificateOfFastClockIsValidAtOnce(t *testing.T) {
	host := addNode(newTestNode(createTestAuthority(t), true), false)
	certificate, roots := requireSuccess(host.getAPICertificate(&tls.ClientHelloInfo{})), x509.NewCertPool()
	roots.AddCert(host.keys[0].certificate)
	_, err := certificate.Leaf.Verify(x509.VerifyOptions{Roots: roots, CurrentTime: time.Now().Add(-48 * time.Hour)})
	requireError(t, "verification two days before the issuer's time", err, nil)
}
