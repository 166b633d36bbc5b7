package agent

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"evac/internal/agent/datadir"
	"evac/internal/cluster/membership"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/disk/replicastore"
	"evac/internal/memory"
	"evac/internal/network/pki"
)

const testTimeout = 40 * time.Second

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// newTestConfig returns an agent with an empty data directory and a random loopback address.
func newTestConfig(t *testing.T, name string) Config {
	address := netip.AddrFrom4([4]byte{127, byte(1 + rand.IntN(250)), byte(rand.IntN(250)), byte(1 + rand.IntN(250))})
	return Config{
		Member: membership.Member{
			Name: name, Zone: "a", Address: netip.AddrPortFrom(address, uint16(20000+rand.IntN(10000))),
			MemoryBytes: 1 << 20, DiskBytes: 1 << 20, LinkBytesPerSecond: 1 << 30,
		},
		DataDirectory: t.TempDir(), Logger: slog.New(slog.DiscardHandler),
	}
}

func newClusterConfig(t *testing.T) Config {
	config := newTestConfig(t, "first")
	authority, err := pki.CreateAuthority(pki.Settings{VMNetwork: netip.MustParsePrefix("10.200.0.0/16"), GroupSize: 3})
	requireNoError(t, err)
	_, err = datadir.CreateCluster(vfs.Default, config.DataDirectory, authority)
	requireNoError(t, err)
	return config
}

// startAgent returns when the agent accepts connections. stop requires that it has not failed.
func startAgent(t *testing.T, config Config) (stop func()) {
	stop = startTask(t.Context(), func(ctx context.Context) {
		if err := Run(ctx, config); err != nil {
			t.Errorf("agent %s failed: %v", config.Member.Name, err)
		}
	})
	t.Cleanup(stop)
	waitUntilListening(t, config)
	return stop
}

func waitUntilListening(t *testing.T, config Config) {
	for deadline := time.Now().Add(testTimeout); !isAPIListening(config.Member.Address); time.Sleep(10 * time.Millisecond) {
		if t.Failed() || time.Now().After(deadline) {
			t.Fatalf("agent %s did not start", config.Member.Name)
		}
	}
}

func isAPIListening(node netip.AddrPort) bool {
	connection, err := net.Dial("tcp", netip.AddrPortFrom(node.Addr(), node.Port()+APIPortOffset).String())
	return err == nil && connection.Close() == nil
}

// requireRefusal reports whether the error is of class ErrInvalidSetup.
func requireRefusal(t *testing.T, config Config, expected string) bool {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	err := Run(ctx, config)
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Fatalf("error is %v, expected one with %q", err, expected)
	}
	return errors.Is(err, ErrInvalidSetup)
}

func TestCapacitiesAboveTheMachineNeedAnOption(t *testing.T) {
	config := newClusterConfig(t)
	config.Member.DiskBytes = 1 << 60
	requireRefusal(t, config, "--disk")
	config.Member.MemoryBytes = 1 << 60
	if !requireRefusal(t, config, "--memory") {
		t.Error("the error is not of class ErrInvalidSetup")
	}
	config.AllowOvercommit = true
	startAgent(t, config)
}

func TestSecondAgentCannotUseTheDataDirectory(t *testing.T) {
	config := newClusterConfig(t)
	startAgent(t, config)
	requireRefusal(t, config, "another agent is using it")
}

func TestCopiedDataDirectoryStartsOnlyAfterTheOriginalHasStopped(t *testing.T) {
	original, duplicate := newClusterConfig(t), newTestConfig(t, "second")
	startAgent(t, original)()
	requireNoError(t, os.CopyFS(duplicate.DataDirectory, os.DirFS(original.DataDirectory)))
	stopOriginal := startAgent(t, original)
	requireRefusal(t, duplicate, "is a copy")
	stopOriginal()
	startAgent(t, duplicate)
}

func TestNewerAgentGivesWayToRunningAgentOfItsName(t *testing.T) {
	first, second := newClusterConfig(t), newTestConfig(t, "first")
	startAgent(t, first)
	second.Seeds, second.TokenFile = []string{first.Member.Address.String()}, filepath.Join(first.DataDirectory, datadir.JoinTokenFile)
	requireRefusal(t, second, "is also named first")
}

func newJoiningConfig(t *testing.T, name string, seed Config) Config {
	config := newTestConfig(t, name)
	config.Seeds, config.TokenFile = []string{seed.Member.Address.String()}, filepath.Join(seed.DataDirectory, datadir.JoinTokenFile)
	return config
}

func TestAtMostOneOfSimultaneousCopiesStarts(t *testing.T) {
	const copyCount = 3
	seed := newClusterConfig(t)
	startAgent(t, seed)
	original := newJoiningConfig(t, "original", seed)
	startAgent(t, original)()
	var copies []Config
	for index := range copyCount {
		copies = append(copies, newJoiningConfig(t, fmt.Sprint("copy-", index), seed))
		requireNoError(t, os.CopyFS(copies[index].DataDirectory, os.DirFS(original.DataDirectory)))
	}
	results := make(chan error, copyCount)
	for _, config := range copies {
		t.Cleanup(startTask(t.Context(), func(ctx context.Context) { results <- Run(ctx, config) }))
	}
	for range copyCount - 1 {
		if err := receiveResult(t, results); !errors.Is(err, membership.ErrDuplicateID) {
			t.Errorf("error is %v, expected ErrDuplicateID", err)
		}
	}
}

func receiveResult[T any](t *testing.T, results <-chan T) (result T) {
	t.Helper()
	select {
	case result = <-results:
	case <-time.After(testTimeout):
		t.Fatalf("no result within %v", testTimeout)
	}
	return result
}

func TestTokenOfAnotherClusterIsRefused(t *testing.T) {
	recycled, seed := newClusterConfig(t), newClusterConfig(t)
	config := newJoiningConfig(t, "recycled", seed)
	config.DataDirectory = recycled.DataDirectory
	requireRefusal(t, config, "belongs to cluster")
	requireNoError(t, os.Remove(filepath.Join(config.DataDirectory, "authority")))
	requireRefusal(t, config, "belongs to cluster")
}

func TestJoinPassesSilentSeedsAndConnectsFromListenAddress(t *testing.T) {
	seed := newClusterConfig(t)
	startAgent(t, seed)
	config := newJoiningConfig(t, "second", seed)
	var listeners []net.Listener
	for range 3 {
		silent := newTestConfig(t, "silent").Member.Address
		config.Seeds = append([]string{silent.String()}, config.Seeds...)
		for _, port := range []uint16{silent.Port(), silent.Port() + membership.GossipPortOffset} {
			listener, err := net.ListenTCP("tcp", net.TCPAddrFromAddrPort(netip.AddrPortFrom(silent.Addr(), port)))
			requireNoError(t, err)
			defer listener.Close()
			requireNoError(t, listener.SetDeadline(time.Now().Add(testTimeout)))
			listeners = append(listeners, listener)
		}
	}
	startAgent(t, config)
	for _, listener := range listeners {
		connection, err := listener.Accept()
		requireNoError(t, err)
		if source := netip.MustParseAddrPort(connection.RemoteAddr().String()).Addr(); source != config.Member.Address.Addr() {
			t.Errorf("the connection to %s came from %s, expected %s", listener.Addr(), source, config.Member.Address.Addr())
		}
		connection.Close()
	}
}

func TestAgentExitsWhenItsDirectoryIsReplaced(t *testing.T) {
	config, results := newClusterConfig(t), make(chan error, 1)
	t.Cleanup(startTask(t.Context(), func(ctx context.Context) { results <- Run(ctx, config) }))
	waitUntilListening(t, config)
	path := filepath.Join(config.DataDirectory, "disks")
	requireNoError(t, errors.Join(os.Rename(path, path+".hidden"), os.Mkdir(path, 0o700)))
	err := receiveResult(t, results)
	if entries, _ := os.ReadDir(path); err == nil || !strings.Contains(err.Error(), "mounted over") || len(entries) > 0 {
		t.Errorf("error is %v and the new directory holds %v, expected an exit and no files", err, entries)
	}
}

func TestCleanupThatHangsDoesNotPreventTheExit(t *testing.T) {
	var cleanup cleanupStack
	cleanup.pushCloser(func() { <-t.Context().Done() })
	if err := cleanup.runWithTimeout(time.Millisecond); err == nil {
		t.Error("the cleanup reported no timeout")
	}
}

func TestEveryValidSpecFitsTheStorageLimits(t *testing.T) {
	if vmrecord.MaxMemoryBytes > memory.MaxSizeBytes || vmrecord.MaxDiskBytes > replicastore.MaxSizeBytes {
		t.Errorf("a spec may have %d bytes of memory and %d of disk, expected at most %d and %d",
			vmrecord.MaxMemoryBytes, vmrecord.MaxDiskBytes, memory.MaxSizeBytes, replicastore.MaxSizeBytes)
	}
}
