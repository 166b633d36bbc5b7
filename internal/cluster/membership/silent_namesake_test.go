package membership

import (
	"net"
	"net/netip"
	"slices"
	"testing"
	"time"

	"evac/internal/base/ids"
)

// The kernel of a paused agent accepts connections, and nothing answers on them.
func TestSilentNamesakeKeepsItsName(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t)
	observer, paused := c.startNode(1, 0, ""), c.startNode(2, 1, "", 0)
	c.listenForClaims(observer)
	listener, err := net.Listen("tcp", c.getAddress(1).String())
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	waitUntilConverged(t, observer, paused)
	returning, err := New(Config{Local: Member{ID: 3, Name: "host-1", Address: c.getAddress(2)}, Seeds: []string{c.getAddress(0).String()}, Authority: c.authority})
	if err != nil {
		t.Fatal(err)
	}
	defer returning.Close()
	if err := returning.ClaimIdentity(t.Context(), c.listenForClaims(returning), netip.AddrPort{}); err != nil {
		t.Fatal(err)
	}
	if err := returning.Join(); err != nil {
		t.Fatal(err)
	}
	waitUntil(t, "the namesakes are known", func() bool {
		_, isKnown := observer.GetMember(3)
		return isKnown && len(returning.table.listOlderDuplicates()) > 0
	})
	if err := returning.FindDuplicate(t.Context()); err != nil || returning.table.getLocal().Member.HasTakenName {
		t.Errorf("FindDuplicate returned %v and the member is %+v, expected neither an error nor a taken name", err, returning.table.getLocal().Member)
	}
	paused.Leave()
	waitUntil(t, "the name has changed hosts", func() bool { return slices.Equal(ListAgents(observer), []ids.HostID{1, 3}) })
}

// The earlier process has had a faster clock, memberlist has forgotten it, and the host has no member cache.
func TestProcessOutranksDeadPredecessorThatOnlyPeersRemember(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t)
	observer := c.startNode(1, 0, "")
	observer.table.applyEvent(metadata{Member{ID: 2, Name: "host-1", Address: c.getAddress(2)}, time.Now().Add(time.Hour).UnixNano()}, false)
	waitUntilConverged(t, observer, c.startNode(2, 1, "", 0))
}
