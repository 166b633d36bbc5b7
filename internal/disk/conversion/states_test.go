package conversion_test

import (
	"os"
	"path"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/fxamacker/cbor/v2"
	"github.com/klauspost/compress/zstd"

	"evac/internal/base/durable"
	"evac/internal/base/ids"
	"evac/internal/disk/objectstore/objectstoretest"
	"evac/internal/network/pki"
)

const stateSuffix = ".cbor.zst"

// storedState is what a power loss of all hosts has left of a testCluster that ran the protocol of format version 3, and from
// which that protocol could serve the disk. testdata/README.md describes the states.
type storedState struct {
	// Elapsed is the simulated time of the power loss.
	Elapsed time.Duration
	Epoch   ids.Epoch
	Log     *accessLog
	// Secrets has the file of the cluster's authority.
	Secrets map[string][]byte
	// Hosts is indexed by name, and lacks a destroyed host.
	Hosts map[string]storedHost
	// Objects is nil without an object store.
	Objects map[string][]byte
}

// storedHost has the content of each file by its path.
type storedHost struct{ GroupFiles, DiskFiles map[string][]byte }

// conversionRun is a cluster with the operations on its disk.
type conversionRun struct {
	*testCluster
	log *accessLog
}

func getStatePath(name string) string { return "testdata/" + name + stateSuffix }

// loadState starts no host.
func (c *testCluster) loadState(name string) *conversionRun {
	file, err := os.Open(getStatePath(name))
	c.requireSuccess(err)
	defer file.Close()
	reader, err := zstd.NewReader(file)
	c.requireSuccess(err)
	defer reader.Close()
	var state storedState
	c.requireSuccess(cbor.NewDecoder(reader).Decode(&state))

	time.Sleep(state.Elapsed)
	secrets := vfs.NewMem()
	c.createFiles(secrets, state.Secrets)
	c.authority, err = pki.LoadAuthority(secrets, "/")
	c.requireSuccess(err)
	c.epoch = state.Epoch
	c.hosts = slices.DeleteFunc(slices.Clone(c.hosts), func(host *testHost) bool { return state.Hosts[host.name].GroupFiles == nil })
	for _, host := range c.listAllHosts() {
		c.createFiles(host.groupFS, state.Hosts[host.name].GroupFiles)
		c.createFiles(host.diskFS, state.Hosts[host.name].DiskFiles)
	}
	if state.Objects != nil {
		c.bucket = objectstoretest.NewBucket()
		for name, data := range state.Objects {
			c.bucket.EditObject(name, func([]byte) []byte { return data })
		}
	}
	return &conversionRun{testCluster: c, log: state.Log}
}

func (c *testCluster) createFiles(files vfs.FS, contents map[string][]byte) {
	for name, data := range contents {
		c.requireSuccess(durable.CreateDirectory(files, path.Dir(name)))
		c.requireSuccess(durable.ReplaceFile(files, name, data))
	}
}
