//go:build cluster

package upgrade

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"evac/test/sandboxtest"
)

// storeURL is that of testdata/record-store, which describes the archive.
const storeURL = "http://10.99.0.250:9000/evac"

// extractClusterWithStore starts only the store.
func extractClusterWithStore(t *testing.T, directory string) *cluster {
	c := extractCluster(t, directory+"/store.tar.zst")
	t.Setenv("EVAC_SERVER", "10.99.0.1")
	c.startStore()
	return c
}

func (c *cluster) startStore() {
	for name, value := range map[string]string{"AWS_ACCESS_KEY_ID": "test", "AWS_SECRET_ACCESS_KEY": "test", "AWS_SESSION_TOKEN": ""} {
		c.Setenv(name, value)
	}
	store := exec.Command("evac", "drill", "object-store", "--listen", "10.99.0.250:9000", "--data-dir", "store")
	store.Dir = c.directory
	requireNoError(c.T, store.Start())
	c.nodes = append(c.nodes, store)
}

func (c *cluster) waitUntilEvacSucceeds(arguments ...string) {
	c.Helper()
	c.waitUntilSuccess(func() error {
		_, err := c.tryProgram(nil, "evac", arguments...)
		return err
	})
}

// checkExport runs an export without its last argument, and expects the file of letter followed by zeros.
func (c *cluster) checkExport(letter string, arguments ...string) {
	c.Helper()
	path := filepath.Join(c.TempDir(), "export.raw")
	c.runEvac(append(arguments, path)...)
	content, err := os.ReadFile(path)
	requireNoError(c.T, err)
	if rest, hasPrefix := bytes.CutPrefix(content, c.readExpectedFile(letter+".raw")); !hasPrefix || len(bytes.Trim(rest, "\x00")) > 0 {
		c.Errorf("the %d bytes of evac %v differ from %s.raw", len(content), arguments, letter)
	}
}

func (c *cluster) checkImages() {
	for name, letter := range map[string]string{"base": "a", "copy": "b"} {
		c.runEvac("vm", "create", "from-"+name, "--from-image", name, "--disk", "4MiB", "--stopped")
		c.checkExport(letter, "vm", "disk", "export", "from-"+name)
	}
}

func TestSnapshotsAndImagesOfVersion2RestoreAfterTheUpgrade(t *testing.T) {
	checkSnapshots(t, "version2")
}

func TestSnapshotsAndImagesOfVersion3RestoreAfterTheUpgrade(t *testing.T) {
	checkSnapshots(t, "version3")
}

func TestSnapshotsAndImagesOfVersion4RestoreAfterTheUpgrade(t *testing.T) {
	checkSnapshots(t, "version4")
}

func checkSnapshots(t *testing.T, directory string) {
	sandboxtest.RunTest(t, func() {
		c := extractClusterWithStore(t, directory)
		c.startAgent(1)
		c.waitUntilEvacSucceeds("vm", "snapshot", "create", "db", "third")
		for _, snapshot := range []struct{ vm, name, letter string }{
			{"db", "first", "b"}, {"db", "third", "d"}, {"db", "second", "c"}, {"clone", "first", "a"}, {"interrupted", "first", "b"},
		} {
			c.waitUntilEvacSucceeds("vm", "snapshot", "list", snapshot.vm)
			c.checkExport(snapshot.letter, "vm", "snapshot", "export", snapshot.vm, snapshot.name)
			c.runEvac("vm", "snapshot", "restore", snapshot.vm, snapshot.name)
			c.checkExport(snapshot.letter, "vm", "disk", "export", snapshot.vm)
		}
		c.checkImages()
	})
}

func TestBucketOfVersion2RestoresIntoANewCluster(t *testing.T) { checkClusterRestore(t, "version2") }

func TestBucketOfVersion3RestoresIntoANewCluster(t *testing.T) { checkClusterRestore(t, "version3") }

func TestBucketOfVersion4RestoresIntoANewCluster(t *testing.T) { checkClusterRestore(t, "version4") }

// checkClusterRestore expects the five VMs and images that were not deleted.
func checkClusterRestore(t *testing.T, directory string) {
	sandboxtest.RunTest(t, func() {
		c := extractClusterWithStore(t, directory)
		c.waitUntilEvacSucceeds("init", "--data-dir", "host-2", "--object-store", storeURL, "--object-store-key", "new-key")
		t.Setenv("EVAC_SERVER", "10.99.0.2")
		t.Setenv("EVAC_CREDENTIALS", "host-2/admin-credentials.json")
		c.startAgent(2)
		c.waitUntilEvacSucceeds("vm", "create", "probe", "--disk", "4MiB", "--stopped")
		for range 2 {
			output, err := c.tryProgram(nil, "evac", "cluster", "restore", "--object-store", storeURL, "--object-store-key", "key")
			if err == nil || !strings.Contains(err.Error(), "1 of 5 restores failed") || !strings.Contains(err.Error(), "vm interrupted") {
				t.Fatalf("the restore returned %v, expected a failure of only the interrupted import", err)
			} else if strings.Contains(string(output), "  before 20") != (directory == "version2") {
				t.Errorf("the output is %q, expected upper bounds exactly for the checkpoints of version 2, which have no time", output)
			}
		}
		for name, letter := range map[string]string{"clone": "c", "db": "d", "interrupted": "b"} {
			c.checkExport(letter, "vm", "disk", "export", name)
		}
		c.checkImages()
	})
}
