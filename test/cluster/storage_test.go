//go:build cluster

package cluster

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/zeebo/xxh3"

	evacv1 "evac/api/evac/v1"
)

// fillFileSystem creates the file path with all free space of its file system.
func fillFileSystem(t *testing.T, path string) {
	t.Helper()
	file, err := os.Create(path)
	requireNoError(t, err)
	defer file.Close()
	for chunk := make([]byte, 1<<20); err == nil; {
		_, err = file.Write(chunk)
	}
	if !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("write %s: %v, expected ENOSPC", path, err)
	}
}

// crashHost crashes a host that may have ended by itself.
func (f *fixture) crashHost(name string) {
	f.t.Helper()
	requireNoError(f.t, f.Crash(name))
	if len(f.exitedNodes) > 0 && <-f.exitedNodes != name {
		f.t.Fatalf("a node other than %s has ended", name)
	}
}

func TestFullDiskRemovesReplicaAndLosesNoWrite(t *testing.T) {
	for name, tmpfsPath := range map[string]string{"ReplicaDirectory": "disks", "DataDirectory": "."} {
		t.Run(name, func(t *testing.T) {
			runInSandbox(t, func(directory string) {
				const firstBlock, blockCount = writerBlockCount, 4096
				f := startFixture(t, directory, tmpfsPath)
				vm := f.createVM("ledger")
				fullHost := vm.DiskReplicas[slices.IndexFunc(vm.DiskReplicas, func(replica *evacv1.DiskReplica) bool {
					return replica.Host != vm.Host && replica.Host != hostNames[0]
				})].Host
				f.avoidHost(fullHost)
				writer, connection := startDiskWriter(t, vm), connectToGuest(t, vm, netip.Addr{})

				fillerPath := filepath.Join(f.nodes[fullHost].DataDirectory, tmpfsPath, "filler")
				fillFileSystem(t, fillerPath)
				writer.waitForWrites(writerBlockCount / 4)
				writer.stopWriting()
				connection.getReply(t, "DISK.FILL", firstBlock, blockCount, 1)
				f.waitForVM(vm.Spec.Name, "the disk has three complete replicas on other hosts", func(vm *evacv1.VM) error {
					if len(vm.DiskReplicas) != 3 || slices.ContainsFunc(vm.DiskReplicas, func(replica *evacv1.DiskReplica) bool {
						return replica.Host == fullHost || !replica.Complete
					}) {
						return fmt.Errorf("host %s is full and the replicas are %v", fullHost, vm.DiskReplicas)
					}
					return nil
				})
				writer.verifyBlocks()
				if hash, expected := connection.getReply(t, "DISK.HASH", firstBlock, blockCount), computeFillHash(firstBlock, blockCount, 1); hash != expected {
					t.Errorf("DISK.HASH returned %s, expected %s", hash, expected)
				}
				f.requireSameBoot(vm)

				// An agent may end or fail to start without space, but must start once there is some.
				f.crashHost(fullHost)
				startCtx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
				defer cancel()
				t.Logf("the start with a full disk returned %v", f.cluster.StartNode(startCtx, fullHost, hostNames))
				f.crashHost(fullHost)
				requireNoError(t, os.Remove(fillerPath))
				f.startNodes(fullHost)
				f.waitUntilConverged(vm)
			})
		})
	}
}

// corruptMarker changes the first byte of marker in the only replica file of host, and returns a
// function that reports whether the file contains marker again.
func (f *fixture) corruptMarker(host, marker string) (isRepaired func() bool) {
	t := f.t
	t.Helper()
	paths, err := filepath.Glob(filepath.Join(f.nodes[host].DataDirectory, "disks", "replica-*"))
	if err != nil || len(paths) != 1 {
		t.Fatalf("host %s has the replica files %v (%v), expected one", host, paths, err)
	}
	findMarker := func() int {
		content, err := os.ReadFile(paths[0])
		requireNoError(t, err)
		return bytes.Index(content, []byte(marker))
	}
	waitUntil(t, "the block is in the replica file", func() error {
		if findMarker() < 0 {
			return fmt.Errorf("%s does not contain %q", paths[0], marker)
		}
		return nil
	})
	file, err := os.OpenFile(paths[0], os.O_WRONLY, 0)
	requireNoError(t, err)
	_, err = file.WriteAt([]byte{'#'}, int64(findMarker()))
	requireNoError(t, errors.Join(err, file.Close()))
	return func() bool { return findMarker() >= 0 }
}

func TestCorruptBlockIsRepairedAndNeverServed(t *testing.T) {
	runInSandbox(t, func(directory string) {
		f := startFixture(t, directory, "")
		vm := f.createVM("ledger")
		connection := connectToGuest(t, vm, netip.Addr{})
		formatMarker := func(block int) string { return fmt.Sprintf("content of block %d.", block) }
		replicaCount := len(vm.DiskReplicas)
		for block := range replicaCount + 1 {
			connection.getReply(t, "DISK.WRITE", block, formatMarker(block))
		}

		// Block i is intact only on replica i, so reads meet corruption whichever replica they prefer.
		var repairChecks []func() bool
		for index, replica := range vm.DiskReplicas {
			for block := range replicaCount {
				if block != index {
					repairChecks = append(repairChecks, f.corruptMarker(replica.Host, formatMarker(block)))
				}
			}
		}
		waitUntil(t, "a corrupt block is repaired", func() error {
			for block := range replicaCount {
				if value := connection.getReply(t, "DISK.READ", block); value != formatMarker(block) {
					t.Fatalf("block %d is %q, expected %q", block, value, formatMarker(block))
				}
			}
			if !slices.ContainsFunc(repairChecks, func(isRepaired func() bool) bool { return isRepaired() }) {
				return errors.New("every corrupt block is still in its file")
			}
			return nil
		})
		f.requireSameBoot(vm)
		f.waitUntilConverged(vm)

		// Without an intact copy, a read may fail or block, but must not return data.
		for _, replica := range vm.DiskReplicas {
			f.corruptMarker(replica.Host, formatMarker(replicaCount))
		}
		if value, err := connection.executeCommand(callTimeout/3, "DISK.READ", replicaCount); err == nil && value != formatMarker(replicaCount) {
			t.Errorf("a block without an intact copy was read as %q", value)
		} else {
			t.Logf("the read without an intact copy returned %q and %v", value, err)
		}
	})
}

// computeFillHash returns the reply of DISK.HASH for blocks that DISK.FILL wrote with seed.
func computeFillHash(firstBlock, blockCount, seed uint64) string {
	var hash uint64
	for block := firstBlock; block < firstBlock+blockCount; block++ {
		generator, content := rand.NewPCG(seed, block), make([]byte, 0, 4096)
		for len(content) < cap(content) {
			content = binary.LittleEndian.AppendUint64(content, generator.Uint64())
		}
		hash ^= xxh3.HashSeed(content, block)
	}
	return fmt.Sprintf("%016x", hash)
}
