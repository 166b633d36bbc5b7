package membership

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"pgregory.net/rapid"

	"evac/internal/base/ids"
	"evac/internal/network/pki"
)

// testCluster gives its nodes addresses in a random part of the loopback network.
type testCluster struct {
	testing.TB
	authority *pki.Authority
	subnet    byte
	port      uint16
}

func newTestCluster(t testing.TB) testCluster {
	authority, err := pki.CreateAuthority(pki.Settings{VMNetwork: netip.MustParsePrefix("10.200.0.0/16"), GroupSize: 3})
	if err != nil {
		t.Fatal(err)
	}
	return testCluster{t, authority, byte(1 + rand.IntN(250)), uint16(20000 + rand.IntN(10000))}
}

func (c testCluster) getAddress(index int) netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, c.subnet, byte(index / 200), byte(1 + index%200)}), c.port)
}

func (c testCluster) startNode(id ids.HostID, index int, dataDirectory string, seedIndexes ...int) *Gossip {
	config := Config{
		Local:     Member{ID: id, Name: fmt.Sprint("host-", index), Zone: "a", Address: c.getAddress(index), MemoryBytes: 1 << 37},
		Authority: c.authority, DataDirectory: dataDirectory,
	}
	for _, seedIndex := range seedIndexes {
		config.Seeds = append(config.Seeds, c.getAddress(seedIndex).String())
	}
	g, err := Start(config)
	if err != nil {
		c.Fatal(err)
	}
	c.Cleanup(g.Close)
	return g
}

func waitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(40 * time.Second); !condition(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout waiting until %s", description)
		}
	}
}

func waitUntilConverged(t testing.TB, nodes ...*Gossip) {
	t.Helper()
	for _, node := range nodes {
		waitUntil(t, "all members are known", func() bool { return len(node.ListMembers()) == len(nodes) })
	}
}

func TestRemovedHostIsNoMemberAndSupersedesNone(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t)
	observer, successor, running := c.startNode(1, 0, ""), c.startNode(2, 1, "", 0), c.startNode(3, 2, "", 0)
	waitUntilConverged(t, observer, successor, running)
	c.authority.RemoveHost(3, "caller")
	waitUntilConverged(t, observer, successor)

	c.authority.RemoveHost(4, "caller")
	rebooted := successor.table.getLocal()
	rebooted.Member.ID, rebooted.Member.Address, rebooted.Generation = 4, c.getAddress(3), rebooted.Generation+1
	observer.table.applyEvent(rebooted, true)
	if agents := ListAgents(observer); !slices.Equal(agents, []ids.HostID{1, 2}) {
		t.Errorf("the agents are %v after a removed host has started with the name of host 2, expected 1 and 2", agents)
	}
}

func TestJoinUpdateAndLeaveSpread(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t)
	second, third := c.startNode(2, 1, "", 0), c.startNode(3, 2, "", 0)
	first := c.startNode(1, 0, "") // The seed starts last.
	waitUntilConverged(t, first, second, third)
	var notified sync.Map
	second.Subscribe(func(id ids.HostID) { notified.Store(id, nil) })
	third.UpdateLocal(func(m *Member) { m.CatalogShards = 5 })
	waitUntil(t, "the update is reported", func() bool {
		member, _ := second.GetMember(3)
		_, isNotified := notified.Load(ids.HostID(3))
		return member.CatalogShards == 5 && isNotified
	})
	third.Leave()
	waitUntilConverged(t, first, second)
	if address, ok := first.Resolve(3); !ok || address != c.getAddress(2) {
		t.Errorf("dead member resolves to %v, %t", address, ok)
	}
}

func TestRestartRejoinsFromCacheWithoutSeeds(t *testing.T) {
	t.Parallel()
	c, directory := newTestCluster(t), t.TempDir()
	first, second := c.startNode(1, 0, ""), c.startNode(2, 1, directory, 0)
	waitUntilConverged(t, first, second)
	second.Close()
	second = c.startNode(2, 2, directory) // At a new address, the first node cannot find it.
	if address, _ := second.Resolve(1); address != c.getAddress(0) {
		t.Errorf("cached member resolves to %v", address)
	}
	waitUntil(t, "the new address is known", func() bool {
		address, _ := first.Resolve(2)
		return address == c.getAddress(2)
	})
	waitUntilConverged(t, first, second)
}

func TestNewIDSupersedesOldAndCorruptCacheIsIgnored(t *testing.T) {
	t.Parallel()
	c, directory := newTestCluster(t), t.TempDir()
	first, second := c.startNode(1, 0, ""), c.startNode(2, 1, directory, 0)
	waitUntilConverged(t, first, second)
	second.Close()
	if err := os.WriteFile(filepath.Join(directory, cacheFileName), []byte("corrupt"), 0o600); err != nil {
		t.Fatal(err)
	}
	c.startNode(3, 1, directory, 0)
	waitUntil(t, "the new ID is known", func() bool {
		member, _ := first.GetMember(3)
		return member.Alive
	})
	if member, ok := first.GetMember(2); !ok || member.Alive {
		t.Errorf("superseded member is %+v, %t", member, ok)
	}
}

func TestStartRejectsInvalidConfig(t *testing.T) {
	c := newTestCluster(t)
	for name, config := range map[string]Config{
		"zero ID":           {Local: Member{Address: c.getAddress(0)}},
		"long name":         {Local: Member{ID: 1, Address: c.getAddress(0), Name: strings.Repeat("x", 600)}},
		"seed without port": {Local: Member{ID: 1, Address: c.getAddress(0)}, Seeds: []string{c.getAddress(1).Addr().String()}},
	} {
		config.Authority = c.authority
		if g, err := Start(config); err == nil {
			g.Close()
			t.Errorf("%s was accepted", name)
		}
	}
}

func TestLocalGenerationExceedsPredecessorWithFasterClock(t *testing.T) {
	address := newTestCluster(t).getAddress(0)
	members := newTable(metadata{Member{ID: 1, Address: address}, 100})
	members.applyEvent(metadata{Member{ID: 2, Address: address}, 500}, true)
	if generation, alive := members.getLocal().Generation, members.listAliveMembers(); generation <= 500 || len(alive) != 1 {
		t.Errorf("generation is %d and alive members are %+v", generation, alive)
	}
}

func TestGenerationExceedsThatOfAnEarlierStartWithFasterClock(t *testing.T) {
	t.Parallel()
	c, directory := newTestCluster(t), t.TempDir()
	earlier, err := New(Config{Local: Member{ID: 1, Address: c.getAddress(0)}, Authority: c.authority, DataDirectory: directory})
	if err != nil {
		t.Fatal(err)
	}
	earlier.table.local.Generation += int64(10 * time.Minute)
	if err := earlier.Join(); err != nil {
		t.Fatal(err)
	}
	defer earlier.Close() // The next start must not depend on a shutdown.
	if generation := c.startNode(1, 1, directory).table.getLocal().Generation; generation <= earlier.table.getLocal().Generation {
		t.Errorf("the generation is %d, expected more than %d", generation, earlier.table.getLocal().Generation)
	}
}

func TestAliveMembersNeverShareNameOrAddress(t *testing.T) {
	c := newTestCluster(t)
	rapid.Check(t, func(t *rapid.T) {
		members := newTable(metadata{Member{ID: 100, Address: c.getAddress(100)}, 1})
		var processes []metadata
		for generation := range int64(8) {
			processes = append(processes, metadata{Member{
				ID:      ids.HostID(rapid.IntRange(1, 5).Draw(t, "id")),
				Name:    rapid.SampledFrom([]string{"a", "b", "c"}).Draw(t, "name"),
				Address: c.getAddress(rapid.IntRange(0, 3).Draw(t, "address")), HasTakenName: rapid.Bool().Draw(t, "has taken name"),
			}, generation + 1})
		}
		for range 30 {
			members.applyEvent(rapid.SampledFrom(processes).Draw(t, "process"), rapid.Bool().Draw(t, "reachable"))
			alive := members.listAliveMembers()
			for i, a := range alive {
				for _, b := range alive[:i] {
					if a.Name == b.Name || a.Address == b.Address {
						t.Fatalf("%+v and %+v are both alive", a, b)
					}
				}
			}
		}
	})
}

func TestStaticDirectoriesShareChanges(t *testing.T) {
	static := NewStatic()
	first, second := static.Join(Member{ID: 1}), static.Join(Member{ID: 2})
	second.UpdateLocal(func(m *Member) { m.Cordoned = true })
	static.SetAlive(2, false)
	if member, ok := first.GetMember(2); !ok || !member.Cordoned || member.Alive || len(first.ListMembers()) != 1 {
		t.Errorf("member is %+v and list is %+v", member, first.ListMembers())
	}
}

func FuzzDecodeMetadata(f *testing.F) {
	f.Add(metadata{Member{ID: 1, Name: "a", Address: netip.MustParseAddrPort("127.0.0.1:7400")}, 1}.encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		if decoded, err := decodeMetadata(data); err == nil {
			if again, err := decodeMetadata(decoded.encode()); err != nil || again != decoded {
				t.Fatalf("%+v became %+v, error %v", decoded, again, err)
			}
		}
	})
}

// BenchmarkConvergence400 measures the time from the first start until all nodes know all others.
func BenchmarkConvergence400(b *testing.B) {
	for b.Loop() {
		c := newTestCluster(b)
		var nodes []*Gossip
		for index := range 400 {
			nodes = append(nodes, c.startNode(ids.New[ids.HostID](), index, "", 0))
		}
		waitUntilConverged(b, nodes...)
		b.StopTimer()
		for _, node := range nodes {
			node.Close()
		}
		b.StartTimer()
	}
}

func TestHostReclaimsItsIDAfterItsCopyStops(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t)
	observer, original := c.startNode(1, 0, ""), c.startNode(2, 1, "", 0)
	waitUntilConverged(t, observer, original)
	isResolvedTo := func(index int) func() bool {
		return func() bool {
			member, _ := observer.GetMember(2)
			return member.Alive && member.Address == c.getAddress(index)
		}
	}
	duplicate := c.startNode(2, 2, "", 0, 1)
	waitUntil(t, "the copy has superseded the original", isResolvedTo(2))
	waitUntil(t, "the original knows the copy", func() bool { return original.list.NumMembers() == 3 })
	duplicate.Leave()
	waitUntil(t, "the original is alive again", isResolvedTo(1))
}
