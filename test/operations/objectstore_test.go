//go:build cluster

package operations

import (
	"bufio"
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"io/fs"
	"maps"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	evacv1 "evac/api/evac/v1"
	"evac/internal/base/ids"
	"evac/internal/disk/objectstore"
	"evac/internal/disk/objectstore/objectstoretest"
	"evac/internal/disk/vmhead"
	"evac/internal/network/linksched"
	"evac/internal/testing/drill/scenario"
	"evac/internal/testing/drill/testbed"
	"evac/internal/testing/s3server"
	"evac/test/sandboxtest"
)

const (
	accessKeyID, secretAccessKey = "test-access-key", "test-secret-access-key"
	// chainLength is the number of blocks over which startWriteChain cycles, chainStride blocks apart.
	chainLength, chainStride = 61, 200
	// seaweedPath is where scripts/install-seaweedfs puts the program.
	seaweedPath = "../../.tools/seaweedfs/bin/weed"
)

// storeAddress is in the client namespace, which the hosts reach over their management links.
var storeAddress = testbed.ListClientAddresses()[0].String() + ":8333"

var storeURL = "http://" + storeAddress + "/" + s3server.BucketName + "/prefix"

// startEmbeddedStore returns the server's directory.
func (c *cluster) startEmbeddedStore() string {
	directory := c.TempDir()
	handler, err := s3server.NewHandler(directory, 0)
	c.requireNoError(err)
	listener, err := net.Listen("tcp", storeAddress)
	c.requireNoError(err)
	server := &http.Server{Handler: handler}
	go func() { _ = server.Serve(listener) }()
	c.Cleanup(func() { _ = server.Close() })
	return directory
}

// startSeaweedFS mounts the server's directory at /tmp in a mount namespace of its own, because SeaweedFS connects
// its components through sockets with fixed names there. That mount can hide seaweedPath, so it is passed as descriptor 3.
func (c *cluster) startSeaweedFS() {
	directory := sandboxtest.CreateTestDirectory(c)
	c.requireNoError(os.WriteFile(filepath.Join(directory, "s3.json"), fmt.Appendf(nil,
		`{"identities": [{"name": "test", "credentials": [{"accessKey": %q, "secretKey": %q}], "actions": ["Admin"]}]}`, accessKeyID, secretAccessKey), 0o600))
	executable, err := os.Open(seaweedPath)
	c.requireNoError(err)
	defer executable.Close()
	server := exec.Command("sh", "-c", `mount --bind "$0" /tmp && cd /tmp && TMPDIR=/tmp exec /proc/self/fd/3 "$@"`, directory,
		"-logtostderr", "server", "-s3", "-s3.config", "/tmp/s3.json", "-dir", "/tmp", "-ip", testbed.ListClientAddresses()[0].String(),
		"-master.telemetry=false", "-master.volumeSizeLimitMB=64", "-volume.max=100")
	server.ExtraFiles, server.SysProcAttr = []*os.File{executable}, &syscall.SysProcAttr{Unshareflags: syscall.CLONE_NEWNS}
	c.requireNoError(server.Start())
	c.Cleanup(func() { _, _ = server.Process.Kill(), server.Wait() })
	s3, err := minio.New(storeAddress, &minio.Options{Creds: credentials.NewStaticV4(accessKeyID, secretAccessKey, ""), Region: "us-east-1", MaxRetries: 1, Transport: &http.Transport{}})
	c.requireNoError(err)
	c.waitUntil("SeaweedFS stores an object", func() bool {
		_ = s3.MakeBucket(c.Context(), s3server.BucketName, minio.MakeBucketOptions{})
		_, err := s3.PutObject(c.Context(), s3server.BucketName, "probe", strings.NewReader("a"), 1, minio.PutObjectOptions{})
		return err == nil
	})
}

// addObjectStore returns the path of the new data key.
func (c *cluster) addObjectStore() string {
	c.Setenv("AWS_ACCESS_KEY_ID", accessKeyID)
	c.Setenv("AWS_SECRET_ACCESS_KEY", secretAccessKey)
	c.Setenv("AWS_SESSION_TOKEN", "")
	keyPath := filepath.Join(c.TempDir(), "key")
	c.expectOutput(0, storeURL, "cluster", "set", "--object-store", storeURL, "--object-store-key", keyPath)
	return keyPath
}

// startWriteChain writes 1, 2, 3 and so on, each after the last was acknowledged and to another block.
func (c *cluster) startWriteChain(name string) (acknowledged *atomic.Int64, stop func()) {
	connection, err := net.Dial("tcp", c.getVM(name).Address+":6379")
	c.requireNoError(err)
	ctx, cancel := context.WithCancel(c.Context())
	acknowledged = new(atomic.Int64)
	var writer sync.WaitGroup
	writer.Go(func() {
		defer connection.Close()
		for reader, value := bufio.NewReader(connection), int64(1); ctx.Err() == nil; value++ {
			fmt.Fprintf(connection, "DISK.WRITE %d %d\r\n", value%chainLength*chainStride, value)
			if reply, err := reader.ReadString('\n'); reply != "+OK\r\n" {
				c.Errorf("write %d: reply %q and error %v", value, reply, err)
				return
			}
			acknowledged.Store(value)
		}
	})
	stop = func() {
		cancel()
		writer.Wait()
	}
	c.Cleanup(stop)
	c.waitUntil("every block of the chain is written", func() bool { return acknowledged.Load() > chainLength })
	return acknowledged, stop
}

// readWriteChain returns the write after which the disk was as it is now, and fails if there is none.
func (c *cluster) readWriteChain(name string) (lastValue int64) {
	c.Helper()
	c.waitUntil(name+" runs", func() bool { return c.getVM(name).State == evacv1.VMState_VM_STATE_RUNNING })
	connection, err := net.Dial("tcp", c.getVM(name).Address+":6379")
	c.requireNoError(err)
	defer connection.Close()
	reader, values := bufio.NewReader(connection), make([]int64, chainLength)
	for index := range values {
		fmt.Fprintf(connection, "DISK.READ %d\r\n", index*chainStride)
		_, _ = reader.ReadString('\n')
		line, _ := reader.ReadString('\n')
		values[index], err = strconv.ParseInt(strings.TrimSpace(line), 10, 64)
		c.requireNoError(err)
		lastValue = max(lastValue, values[index])
	}
	for value := lastValue; value > lastValue-chainLength; value-- {
		if values[value%chainLength] != value {
			c.Fatalf("the disk of %s has write %d, but not write %d: %v", name, lastValue, value, values)
		}
	}
	return lastValue
}

func (c *cluster) exportFile(arguments ...string) []byte {
	c.Helper()
	path := filepath.Join(c.TempDir(), "export")
	c.runEvac(0, append(arguments, path)...)
	data, err := os.ReadFile(path)
	c.requireNoError(err)
	return data
}

// importRandomImage imports a sparse file with runCount runs of 1 MiB, and returns its content.
func (c *cluster) importRandomImage(name string, sizeBytes, runCount int) []byte {
	data, path := make([]byte, sizeBytes), filepath.Join(c.TempDir(), "image")
	file, err := os.Create(path)
	c.requireNoError(err)
	for index := range runCount {
		offset := index*(sizeBytes/runCount) + 100
		rand.Read(data[offset:][:1<<20])
		_, err := file.WriteAt(data[offset:][:1<<20], int64(offset))
		c.requireNoError(err)
	}
	c.requireNoError(file.Truncate(int64(sizeBytes)))
	c.requireNoError(file.Close())
	c.expectOutput(0, "ready", "image", "import", name, path, "--raw")
	return data
}

// replaceCluster kills every node, and starts a cluster that shares nothing with them.
func (c *cluster) replaceCluster() {
	c.requireNoError(c.local.Crash(c.listNodes()...))
	directory := c.TempDir()
	var hosts []scenario.Host
	for _, zone := range []string{"a", "b", "c"} {
		hosts = append(hosts, scenario.Host{Name: "new-" + zone, Zone: zone, MemoryBytes: 512 << 20, DiskBytes: 1 << 40, LinkBytesPerSecond: 125e6})
	}
	c.launchNodes(directory, c.local, hosts, []string{"new-gateway"})
}

func (c *cluster) checkImagesSnapshotsAndRecovery() {
	c.expectOutput(4, "no object store", "vm", "create", "early", "--snapshot-interval", "1h")
	keyPath := c.addObjectStore()
	c.expectOutput(2, "another data key", "cluster", "set", "--object-store", storeURL, "--object-store-key", keyPath+"-other")
	c.expectOutput(2, "cannot change", "cluster", "set", "--object-store", storeURL+"-other", "--object-store-key", keyPath)

	imageData := c.importRandomImage("base", 8<<20+5, 3)
	c.expectOutput(2, "cannot hold", "vm", "create", "small", "--driver", "process", "--from-image", "base", "--disk", "8MiB")
	c.expectOutput(3, "no such image", "vm", "create", "orphan", "--driver", "process", "--from-image", "other")
	c.expectOutput(2, "add --driver qemu", "vm", "create", "synthetic", "--from-image", "base")
	c.runEvac(0, "vm", "create", "clone", "--from-image", "base", "--disk", "16MiB", "--stopped")
	c.runEvac(0, "vm", "create", "writer", "--driver", "process", "--from-image", "base", "--disk", "64MiB", "--memory", "32MiB", "--label", "a=b")
	c.runEvac(0, "vm", "create", "empty", "--stopped")
	c.runEvac(0, "image", "delete", "base")
	expectClone := func() {
		if !bytes.Equal(c.exportFile("vm", "disk", "export", "clone"), append(imageData, make([]byte, 16<<20-len(imageData))...)) {
			c.Fatal("the clone differs from its image")
		}
	}
	expectClone()

	acknowledged, stop := c.startWriteChain("writer")
	var bounds [3][2]int64
	for index := range bounds {
		bounds[index][0] = acknowledged.Load()
		c.runEvac(0, "vm", "snapshot", "create", "writer", fmt.Sprint("s", index))
		bounds[index][1] = acknowledged.Load() + 1
	}
	c.runEvac(0, "vm", "snapshot", "create", "writer", "s0") // A repetition keeps the first.
	exported := c.exportFile("vm", "snapshot", "export", "writer", "s0")
	c.runEvac(0, "image", "import", "configured", "--snapshot", "writer/s0")
	stop()
	var restoredValue int64
	for _, index := range []int{1, 2, 0} {
		c.runEvac(0, "vm", "snapshot", "restore", "writer", fmt.Sprint("s", index))
		if restoredValue = c.readWriteChain("writer"); restoredValue < bounds[index][0] || restoredValue > bounds[index][1] {
			c.Fatalf("snapshot %d ends with write %d, expected one in %v", index, restoredValue, bounds[index])
		}
	}
	c.Logf("snapshot s0 has write %d of %d; the bounds were %v", restoredValue, acknowledged.Load(), bounds)
	c.runEvac(0, "vm", "snapshot", "delete", "writer", "s0")
	c.expectOutput(3, "no snapshot", "vm", "snapshot", "restore", "writer", "s0")
	c.expectOutput(0, "object store size  ", "cost")
	c.expectNoSecretOnHosts(keyPath)

	recovery := []string{"cluster", "restore", "--object-store", storeURL, "--object-store-key", keyPath}
	c.runEvac(0, "vm", "update", "writer", "--priority", "1") // It marks the last document.
	c.waitUntilPublished(keyPath, recovery)
	c.replaceCluster()
	c.expectOutput(2, "new key file", "cluster", "set", "--object-store", storeURL, "--object-store-key", keyPath)
	c.addObjectStore()
	c.Log(c.runEvac(0, recovery...))
	if output := c.runEvac(0, recovery...); strings.Count(output, " exists ") != 4 {
		c.Fatalf("the repetition should find three VMs and one image:\n%s", output)
	}
	expectClone()
	if value := c.readWriteChain("writer"); value != restoredValue || c.getVM("writer").Spec.Labels["a"] != "b" {
		c.Fatalf("the recovered VM has write %d and the spec %v, expected write %d", value, c.getVM("writer").Spec, restoredValue)
	}
	c.runEvac(0, "vm", "create", "second", "--from-image", "configured", "--disk", "64MiB", "--stopped")
	if !bytes.Equal(c.exportFile("vm", "disk", "export", "second"), exported) {
		c.Fatal("the clone of the recovered image differs from the export of its snapshot")
	}
}

func (c *cluster) openStore(key objectstore.Key) *objectstore.Store {
	secrets := objectstore.Secrets{Key: key, Credentials: objectstore.Credentials{AccessKeyID: accessKeyID, SecretAccessKey: secretAccessKey}}
	store, err := objectstore.OpenStore(objectstore.OpenS3Bucket, linksched.New(0), storeURL, secrets)
	c.requireNoError(err)
	return store
}

func (c *cluster) loadKey(path string) objectstore.Key {
	text, err := os.ReadFile(path)
	c.requireNoError(err)
	key, err := objectstore.ParseKey(string(text))
	c.requireNoError(err)
	return key
}

// waitUntilPublished waits until the bucket has the only image, and the documents of all VMs as they are now.
func (c *cluster) waitUntilPublished(keyPath string, restore []string) {
	store := c.openStore(c.loadKey(keyPath))
	c.waitUntil("the bucket describes the cluster", func() bool {
		heads, err := vmhead.LoadHeads(c.Context(), store)
		maps.DeleteFunc(heads, func(_ ids.VMID, head vmhead.Head) bool { return head.IsDeleted() })
		for _, head := range heads {
			if document := head.Document; !head.HasDocument() || document.IsImporting || document.Spec.Name == "writer" && (!document.IsRunning || document.Spec.Priority != 1) {
				return false
			}
		}
		return err == nil && len(heads) == 3 && strings.Contains(c.runEvac(0, append(restore, "--dry-run")...), "configured")
	})
}

func (c *cluster) expectNoSecretOnHosts(keyPath string) {
	key := c.loadKey(keyPath)
	c.requireNoError(filepath.WalkDir(filepath.Join(c.directory, "data"), func(path string, entry fs.DirEntry, _ error) error {
		if info, err := os.Stat(path); err != nil || !entry.Type().IsRegular() || strings.Contains(path, "/disks/") || info.Size() > 64<<20 {
			return nil
		}
		if data, _ := os.ReadFile(path); bytes.Contains(data, key[:]) || bytes.Contains(data, []byte(secretAccessKey)) {
			return fmt.Errorf("%s has a secret of the object store", path)
		}
		return nil
	}))
}

func TestImagesSnapshotsAndRecoveryOfALostCluster(t *testing.T) {
	if enterSandbox(t) {
		c := startCluster(t, 3)
		c.startEmbeddedStore()
		c.checkImagesSnapshotsAndRecovery()
	}
}

// testdata/record-bucket describes the bucket.
func TestRestoreFromABucketOfVersion2(t *testing.T) {
	if !enterSandbox(t) {
		return
	}
	c := startCluster(t, 3)
	directory := c.startEmbeddedStore()
	c.requireNoError(exec.Command("tar", "--extract", "--no-same-owner", "--file", "testdata/bucket-version2.tar.gz", "-C", directory).Run())
	c.addObjectStore()
	const requestedAddress = "10.200.0.77"
	c.runEvac(0, "vm", "create", "holder", "--address", requestedAddress, "--stopped")
	restore := []string{"cluster", "restore", "--object-store", storeURL, "--object-store-key", filepath.Join(directory, "key")}
	for range 2 {
		c.expectOutput(1, "1 of 4 restores failed", restore...)
	}
	c.expectOutput(0, requestedAddress+" is taken", append(restore, "db")...)
	c.runEvac(0, "vm", "create", "second", "--from-image", "base", "--disk", "4MiB", "--stopped")
	for name, letter := range map[string]byte{"clone": 'a', "second": 'a', "damaged": 'b', "db": 'c'} {
		if !bytes.Equal(c.exportFile("vm", "disk", "export", name), append(bytes.Repeat([]byte{letter}, 1<<20), make([]byte, 3<<20)...)) {
			t.Errorf("the disk of %s differs from 1 MiB of %q and 3 MiB of zeros", name, letter)
		}
	}
}

func TestSeaweedFSServesAsTheObjectStore(t *testing.T) {
	if _, err := os.Stat(seaweedPath); err != nil {
		t.Skipf("run scripts/install-seaweedfs .tools/seaweedfs: %v", err)
	}
	if enterSandbox(t) {
		c := startCluster(t, 3)
		c.startSeaweedFS()
		objectstoretest.CheckConformance(t, c.openStore(objectstore.GenerateKey()))
		t.Setenv("AWS_ACCESS_KEY_ID", accessKeyID)
		t.Setenv("AWS_SECRET_ACCESS_KEY", "wrong")
		t.Setenv("AWS_SESSION_TOKEN", "")
		c.expectOutput(6, "signature", "cluster", "set", "--object-store", storeURL, "--object-store-key", filepath.Join(t.TempDir(), "key"))
		c.checkImagesSnapshotsAndRecovery()
	}
}
