package membership

import (
	"errors"
	"net/netip"
	"slices"
	"testing"

	"evac/internal/base/ids"
	"evac/internal/network/transport"
)

// listenForClaims gives g the transport that answers claims and probes.
func (c testCluster) listenForClaims(g *Gossip) *transport.Transport {
	local := g.config.Local
	peers, err := transport.New(transport.Config{Host: local.ID, Address: local.Address, Authority: c.authority, Resolve: g.Resolve})
	if err != nil {
		c.Fatal(err)
	}
	c.Cleanup(func() { peers.Close() })
	g.ServeClaims(peers)
	return peers
}

func TestDuplicateIsFoundBeforeAndAfterJoin(t *testing.T) {
	for expected, local := range map[error]Member{ErrDuplicateID: {ID: 2, Name: "copy"}, ErrDuplicateName: {ID: 3, Name: "host-1"}} {
		t.Run(expected.Error(), func(t *testing.T) {
			t.Parallel()
			c := newTestCluster(t)
			seed, original := c.startNode(1, 0, ""), c.startNode(2, 1, "", 0)
			c.listenForClaims(seed)
			originalTransport := c.listenForClaims(original)
			waitUntilConverged(t, seed, original)
			local.Address = c.getAddress(2)
			duplicate, err := New(Config{Local: local, Seeds: []string{c.getAddress(0).String()}, Authority: c.authority})
			if err != nil {
				t.Fatal(err)
			}
			defer duplicate.Close()
			peers := c.listenForClaims(duplicate)
			// A claim that times out on a busy machine succeeds, so it is repeated.
			waitUntil(t, "the claim is refused", func() bool {
				return errors.Is(duplicate.ClaimIdentity(t.Context(), peers, netip.AddrPort{}), expected)
			})
			if member, _ := seed.GetMember(2); !member.Alive || member.Address != c.getAddress(1) {
				t.Errorf("after the claim the original is %+v, expected it alive at its address", member)
			}

			if err := duplicate.Join(); err != nil {
				t.Fatal(err)
			}
			waitUntil(t, "the newer process finds the older", func() bool { return errors.Is(duplicate.FindDuplicate(t.Context()), expected) })
			if err := original.FindDuplicate(t.Context()); err != nil {
				t.Errorf("the older process reports %v", err)
			}

			originalTransport.Close()
			if err := errors.Join(duplicate.FindDuplicate(t.Context()), duplicate.ClaimIdentity(t.Context(), peers, netip.AddrPort{})); err != nil {
				t.Errorf("a crashed predecessor counts as a duplicate: %v", err)
			}
		})
	}
}

func TestClaimLogReportsEarlierClaimants(t *testing.T) {
	c := newTestCluster(t)
	first, second := Member{ID: 1, Address: c.getAddress(0)}, Member{ID: 1, Address: c.getAddress(1)}
	var claims claimLog
	if duplicates := append(claims.addClaim(first), claims.addClaim(first)...); len(duplicates) > 0 {
		t.Errorf("a repeated claim has duplicates %+v", duplicates)
	}
	if duplicates := claims.addClaim(second); len(duplicates) != 1 || duplicates[0].Address != first.Address {
		t.Errorf("duplicates are %+v, expected the first claimant", duplicates)
	}
}

// A crashed host returns beside its replacement, and its claim reaches nobody.
func TestNameChangesHostsOnlyAfterItsOwnerHasEnded(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t)
	observer, replacement := c.startNode(1, 0, ""), c.startNode(2, 1, "", 0)
	replacementTransport := c.listenForClaims(replacement)
	waitUntilConverged(t, observer, replacement)
	returning, err := Start(Config{Local: Member{ID: 3, Name: "host-1", Address: c.getAddress(2)}, Seeds: []string{c.getAddress(0).String()}, Authority: c.authority})
	if err != nil {
		t.Fatal(err)
	}
	defer returning.Close()
	for _, node := range []*Gossip{observer, replacement} {
		waitUntil(t, "the returning host is known", func() bool {
			_, isKnown := node.GetMember(3)
			return isKnown
		})
		if agents := ListAgents(node); !slices.Equal(agents, []ids.HostID{1, 2}) {
			t.Errorf("host %s lists the agents %v, expected 1 and the running owner of the name, 2", node.config.Local.ID, agents)
		}
	}

	replacementTransport.Close() // Its gossip continues, as the entry of a crashed host does for 10 s.
	waitUntil(t, "the name has changed hosts", func() bool {
		return returning.FindDuplicate(t.Context()) == nil && slices.Equal(ListAgents(observer), []ids.HostID{1, 3})
	})
}
