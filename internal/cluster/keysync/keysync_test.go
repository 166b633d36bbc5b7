package keysync

import (
	"cmp"
	"context"
	"errors"
	"net/netip"
	"os"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/cluster/membership"
	"evac/internal/network/pki"
	"evac/internal/network/transport"
)

// testCluster runs services on loopback sockets, because pki.JoinProtocol needs real ones.
type testCluster struct {
	*testing.T
	members *membership.Static
	token   string

	mu    sync.Mutex
	nodes map[ids.HostID]*testNode
}

type testNode struct {
	*Service
	stop func()
}

func (c *testCluster) requireNoError(err error) {
	c.Helper()
	if err != nil {
		c.Fatal(err)
	}
}

func (c *testCluster) waitUntil(description string, isTrue func(*testNode) bool, hosts ...ids.HostID) {
	c.Helper()
	start := time.Now()
	for ; slices.ContainsFunc(hosts, func(host ids.HostID) bool { return !isTrue(c.getNode(host)) }); time.Sleep(20 * time.Millisecond) {
		if time.Since(start) > time.Minute {
			c.Fatalf("timeout while waiting until %s", description)
		}
	}
}

func (c *testCluster) getNode(host ids.HostID) *testNode {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.nodes[host]
}

func (c *testCluster) listAddresses(hosts ...ids.HostID) (addresses []string) {
	for _, host := range hosts {
		addresses = append(addresses, c.getNode(host).Transport.GetAddress().String())
	}
	return addresses
}

func (c *testCluster) startNode(local pki.Node, authority *pki.Authority) error {
	authority.SetSigners(nil, local.IsStable)
	peers, err := transport.New(transport.Config{
		Host: local.Host, Address: netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 9, byte(local.Host >> 8), byte(local.Host)}), 0), Authority: authority,
		Resolve: func(host ids.HostID) (netip.AddrPort, bool) {
			if node := c.getNode(host); node != nil {
				return node.Transport.GetAddress(), true
			}
			return netip.AddrPort{}, false
		},
	})
	if err != nil {
		return err
	}
	files, member := vfs.NewMem(), membership.Member{ID: local.Host, Address: peers.GetAddress(), OnDemand: local.IsStable, LacksSigningKeys: !authority.IsSigner()}
	c.mu.Lock()
	defer c.mu.Unlock()
	service := New(Config{
		Transport: peers, Members: c.members.Join(member), Save: func() error { return authority.SaveChanges(files, pki.AgentFile) },
		Resume: func(ctx context.Context, _ ids.HostID, skipped map[netip.AddrPort]bool) error {
			isSkipped := func(address string) bool { return skipped[netip.MustParseAddrPort(address)] }
			return authority.Resume(ctx, netip.Addr{}, local, slices.DeleteFunc(c.listAddresses(1), isSkipped))
		},
	})
	c.nodes[local.Host] = &testNode{Service: service}
	c.nodes[local.Host].startRounds()
	c.Cleanup(func() {
		c.getNode(local.Host).stop()
		peers.Close()
	})
	return nil
}

func (n *testNode) startRounds() {
	ctx, cancel := context.WithCancel(context.Background())
	var worker sync.WaitGroup
	worker.Go(func() { _ = n.Run(ctx) })
	n.stop = func() {
		cancel()
		worker.Wait()
	}
}

// joinNode retries like an agent.
func (c *testCluster) joinNode(local pki.Node, seed ids.HostID) error {
	local.Token = c.token
	for start := time.Now(); ; time.Sleep(250 * time.Millisecond) {
		authority, err := pki.Join(c.Context(), netip.Addr{}, pki.Node{IsStable: local.IsStable, Token: c.token}, c.listAddresses(seed))
		if err == nil && !authority.IsSigner() {
			err = authority.Resume(c.Context(), netip.Addr{}, local, c.listAddresses(seed))
		}
		if err == nil {
			return c.startNode(local, authority)
		} else if errors.Is(err, pki.ErrRejected) || time.Since(start) > time.Minute {
			return err
		}
	}
}

// startCluster starts the signing nodes 1 and 2, and the spot host 3.
func startCluster(t *testing.T) *testCluster {
	c := &testCluster{T: t, members: membership.NewStatic(), nodes: map[ids.HostID]*testNode{}}
	authority, err := pki.CreateAuthority(pki.Settings{})
	c.requireNoError(err)
	c.token, err = authority.CreateJoinToken(time.Hour)
	c.requireNoError(errors.Join(err, c.startNode(pki.Node{Host: 1, IsStable: true}, authority)))
	c.requireNoError(errors.Join(c.joinNode(pki.Node{Host: 2, IsStable: true}, 1), c.joinNode(pki.Node{Host: 3}, 1)))
	return c
}

func (c *testCluster) issueAdminToken() pki.IssuedToken {
	issued, err := c.getNode(1).authority.IssueToken(pki.TokenRequest{Role: pki.RoleAdmin, TTL: time.Hour})
	c.requireNoError(err)
	return issued
}

func TestFleetJoinsAtOnceAndLearnsRevocationsWithAndWithoutSigningNodes(t *testing.T) {
	c, hosts, start := startCluster(t), []ids.HostID{}, time.Now()
	hostCount, err := strconv.Atoi(cmp.Or(os.Getenv("EVAC_KEYSYNC_HOSTS"), "40"))
	c.requireNoError(err)
	for host := range ids.HostID(hostCount) {
		hosts = append(hosts, 4+host)
	}
	// The seed is a spot host, which must refer each node to a signing one.
	c.requireNoError(workqueue.RunForEach(hosts, func(host ids.HostID) error { return c.joinNode(pki.Node{Host: host}, 3) }))
	t.Logf("%d hosts joined in %v", len(hosts), time.Since(start))
	tokens := []pki.IssuedToken{c.issueAdminToken(), c.issueAdminToken()}
	c.waitUntil("all hosts list the tokens", func(node *testNode) bool { return len(node.authority.ListTokens()) == 3 && !node.authority.IsSigner() }, hosts...)
	for index, token := range tokens {
		start := time.Now()
		c.requireNoError(c.getNode(hosts[hostCount-1]).RevokeToken(t.Context(), token.ID, "caller"))
		c.waitUntil("all hosts refuse the token", func(node *testNode) bool {
			state, _ := node.authority.GetToken(token.ID)
			return errors.Is(state.Validate(), pki.ErrRevokedToken)
		}, hosts...)
		t.Logf("a revocation reached all hosts in %v with %d signing nodes", time.Since(start), 2-2*index)
		for _, signer := range []ids.HostID{1, 2} {
			c.getNode(signer).stop()
			c.getNode(signer).Transport.Close()
		}
	}
}

func TestHostThatMissedRetirementRecovers(t *testing.T) {
	c := startCluster(t)
	host, oldToken := c.getNode(3), c.issueAdminToken()
	c.requireNoError(host.RotateKeys(t.Context(), oldToken.Text))
	issued, err := host.IssueToken(t.Context(), oldToken.Text, pki.TokenRequest{Role: pki.RoleAdmin, TTL: time.Hour})
	c.requireNoError(err)
	caller, err := host.authority.VerifyBearerToken(issued.Text)
	c.requireNoError(err)
	c.waitUntil("the host has the new key", func(node *testNode) bool { return node.authority.IsCurrent(node.local) }, 3)

	host.stop()
	// The stopped host would otherwise answer calls, and receive the retirement.
	c.members.SetAlive(3, false)
	host.Transport.SetStarting(true)
	c.requireNoError(c.getNode(1).RetireKeys(t.Context(), caller))
	host.Transport.SetStarting(false)
	c.members.SetAlive(3, true)
	// New connections need the new key once the grace period has ended.
	c.waitUntil("the old identity is refused", func(node *testNode) bool {
		_, _, err := node.authority.IdentifyNode(t.Context(), netip.Addr{}, c.listAddresses(3)[0])
		return errors.Is(err, pki.ErrInvalidIdentity)
	}, 1, 2)
	c.requireNoError(host.Resume(t.Context(), 3, nil))
	if _, _, err := c.getNode(2).authority.IdentifyNode(t.Context(), netip.Addr{}, c.listAddresses(3)[0]); err != nil {
		t.Errorf("the host's identity is refused after Resume: %v", err)
	}
}

func TestRetirementReachesRunningHostThatGossipReportsDead(t *testing.T) {
	c := startCluster(t)
	host, oldToken := c.getNode(3), c.issueAdminToken()
	c.requireNoError(host.RotateKeys(t.Context(), oldToken.Text))
	issued, err := host.IssueToken(t.Context(), oldToken.Text, pki.TokenRequest{Role: pki.RoleAdmin, TTL: time.Hour})
	c.requireNoError(err)
	caller, err := host.authority.VerifyBearerToken(issued.Text)
	c.requireNoError(err)
	host.stop()
	c.members.SetAlive(3, false)
	c.requireNoError(c.getNode(1).RetireKeys(t.Context(), caller))
	if _, err := host.authority.VerifyBearerToken(oldToken.Text); err == nil {
		t.Error("the host accepts a token of the retired key")
	}
}

func TestEveryNodeHasNewKeyWhenRotationReturns(t *testing.T) {
	c := startCluster(t)
	c.requireNoError(c.getNode(2).RotateKeys(t.Context(), c.issueAdminToken().Text))
	for _, host := range []ids.HostID{1, 2, 3} {
		if node := c.getNode(host); len(node.authority.ListKeys()) != 2 || !node.authority.IsCurrent(node.local) {
			t.Errorf("host %s has the keys %+v, or lacks a certificate", host, node.authority.ListKeys())
		}
	}
}

func TestEveryNodeRefusesOldTokenWhenRetirementReturns(t *testing.T) {
	c := startCluster(t)
	oldToken := c.issueAdminToken()
	c.requireNoError(c.getNode(2).RotateKeys(t.Context(), oldToken.Text))
	caller, err := c.getNode(2).authority.VerifyBearerToken(c.issueAdminToken().Text)
	c.requireNoError(err)
	c.requireNoError(c.getNode(2).RetireKeys(t.Context(), caller))
	for _, host := range []ids.HostID{1, 2, 3} {
		if _, err := c.getNode(host).authority.VerifyBearerToken(oldToken.Text); err == nil {
			t.Errorf("host %s accepts a token of the retired key", host)
		}
	}
}

// The two hosts exchange with each other throughout, and gossip shows them no other node.
func TestHostsThatMissedRotationTogetherRefuseRetiredCredentials(t *testing.T) {
	c := startCluster(t)
	oldToken, joined := c.issueAdminToken(), map[pki.Node]*pki.Authority{}
	for _, host := range []ids.HostID{4, 5} {
		authority, err := pki.Join(t.Context(), netip.Addr{}, pki.Node{IsStable: true, Token: c.token}, c.listAddresses(1))
		c.requireNoError(err)
		joined[pki.Node{Host: host, IsStable: true}] = authority
	}
	signer := c.getNode(1)
	c.requireNoError(signer.RotateKeys(t.Context(), oldToken.Text))
	signer.authority.RetireKeys(signer.getNewestKey(), "caller")
	c.members = membership.NewStatic()
	for local, authority := range joined {
		c.requireNoError(c.startNode(local, authority))
	}
	c.waitUntil("the retired credentials are refused", func(node *testNode) bool {
		_, err := node.authority.VerifyBearerToken(oldToken.Text)
		return errors.Is(err, pki.ErrRevokedToken)
	}, 4, 5)
}

func TestOneRoundPassesManyDeadHubs(t *testing.T) {
	c := startCluster(t)
	const firstDeadHost, deadCount, lastHost = 10, 20, 100
	c.requireNoError(c.joinNode(pki.Node{Host: lastHost, IsStable: true}, 1))
	for _, host := range []ids.HostID{1, 2, 3, lastHost} {
		c.getNode(host).stop()
	}
	c.getNode(2).Transport.Close()
	for index := range ids.HostID(deadCount) {
		c.members.Join(membership.Member{ID: firstDeadHost + index, OnDemand: true})
	}
	signer := c.getNode(1)
	signer.syncWithHub(t.Context())
	if _, wasAsked := signer.cursors[lastHost]; !wasAsked {
		t.Errorf("one round has not reached the hub after %d dead ones", deadCount)
	}
}

func TestSigningNodeDemandsAdminToken(t *testing.T) {
	c := startCluster(t)
	readOnly, err := c.getNode(1).authority.CreateCredentials(pki.RoleReadOnly, time.Hour)
	c.requireNoError(err)
	for _, token := range []string{"", c.token, readOnly.Token} {
		if _, err := c.getNode(3).IssueToken(t.Context(), token, pki.TokenRequest{Role: pki.RoleJoinAny, TTL: time.Hour}); !errors.Is(err, pki.ErrInvalidToken) {
			t.Errorf("error is %v for the token %.11q, expected ErrInvalidToken", err, token)
		}
	}
}

// The signing nodes have been cut off for days, during which the host has restarted with its stored identity.
func TestHostWithExpiredIdentityUsesTokenAlthoughAnotherHostAnswers(t *testing.T) {
	c, files := startCluster(t), vfs.NewMem()
	local := pki.Node{Host: 4, Token: c.token}
	authority, err := pki.Join(t.Context(), netip.Addr{}, pki.Node{Token: c.token}, c.listAddresses(1))
	c.requireNoError(err)
	c.requireNoError(errors.Join(authority.Resume(t.Context(), netip.Addr{}, local, c.listAddresses(1)), authority.SaveChanges(files, pki.AgentFile)))
	authority, err = pki.LoadAuthorityFile(files, pki.AgentFile)
	c.requireNoError(err)
	c.requireNoError(authority.Resume(t.Context(), netip.Addr{}, local, c.listAddresses(3)))
	for _, host := range []ids.HostID{3, 2, 1} {
		c.getNode(host).stop()
	}
	for _, host := range []ids.HostID{1, 2} {
		signer := c.getNode(host)
		signer.authority.ApplyResponse(signer.local, pki.Message{}, pki.Message{Clock: time.Now().Add(72 * time.Hour).Unix()})
	}
	c.requireNoError(c.startNode(local, authority))
	c.waitUntil("a signing node accepts the host", func(node *testNode) bool {
		_, _, err := node.authority.IdentifyNode(t.Context(), netip.Addr{}, c.listAddresses(4)[0])
		return err == nil
	}, 1)
}

func TestSigningNodeThatMissedRotationDoesNotCountAsIssuer(t *testing.T) {
	c := startCluster(t)
	signer, outdated, host := c.getNode(1), c.getNode(2), c.getNode(3)
	outdated.stop()
	// Only the spot host, which stores no signing key, learns of the rotation before the signing node is lost.
	signer.stop()
	c.requireNoError(signer.authority.RotateKeys("caller"))
	c.waitUntil("the spot host knows the key", func(node *testNode) bool {
		return node.exchangeWith(t.Context(), 1) == nil && len(node.authority.ListKeys()) == 2
	}, 3)
	signer.Transport.Close()
	outdated.startRounds()
	c.waitUntil("gossip has the outdated node as no issuer", func(*testNode) bool {
		member, _ := host.Members.GetMember(2)
		return !member.CanIssueTokens() && !member.LacksSigningKeys
	}, 3)
}
