package agent

import (
	"context"
	"errors"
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
	for deadline := time.Now().Add(testTimeout); !isAPIListening(config.Member.Address); time.Sleep(10 * time.Millisecond) {
		if t.Failed() || time.Now().After(deadline) {
			t.Fatalf("agent %s did not start", config.Member.Name)
		}
	}
	return stop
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

func TestEveryValidSpecFitsTheStorageLimits(t *testing.T) {
	if vmrecord.MaxMemoryBytes > memory.MaxSizeBytes || vmrecord.MaxDiskBytes > replicastore.MaxSizeBytes {
		t.Errorf("a spec may have %d bytes of memory and %d of disk, expected at most %d and %d",
			vmrecord.MaxMemoryBytes, vmrecord.MaxDiskBytes, memory.MaxSizeBytes, replicastore.MaxSizeBytes)
	}
}
