//go:build cluster

package upgrade

import (
	"bytes"
	"context"
	"fmt"
	"path/filepath"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/network/pki"
)

// TestRecordedDisksConvertToTheLog covers the protocol of package diskprotocol while it is not the default.
func TestRecordedDisksConvertToTheLog(t *testing.T) {
	for _, name := range []string{
		"version1/stopped", "version1/recovered", "version1/killed",
		"version2/stopped", "version2/recovered-stopped", "version2/killed", "version2/resyncing",
		"version3/stopped", "version3/recovered-stopped", "version3/killed", "version3/resyncing",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := &cluster{T: t, directory: t.TempDir()}
			c.runProgram(openFixture(t, name+".tar.zst"), "tar", "--extract")
			startTime := time.Now()
			synctest.Test(t, func(t *testing.T) {
				time.Sleep(time.Until(startTime)) // The simulated clock starts before the recorded certificates are valid.
				(&cluster{T: t, directory: c.directory}).checkDiskConversion()
			})
		})
	}
}

func (c *cluster) checkDiskConversion() {
	disks, expected := newDiskCluster(c.T), c.readContents()
	disks.authority = c.loadSigningAuthority()
	for index := range recordedAgentCount {
		name := fmt.Sprint("host-", index+1)
		disks.startHost(name, name, vfs.Default, filepath.Join(c.directory, name))
	}
	service, groups := disks.hosts[0].service, disks.hosts[0].groups
	ctx, cancel := context.WithTimeout(c.Context(), waitTimeout)
	defer cancel()
	for _, vm := range expected.vms.Vms {
		number, err := strconv.ParseUint(vm.Id, 16, 64)
		requireNoError(c.T, err)
		record, err := diskrecord.Type.Read(ctx, groups, ids.VMID(number))
		requireNoError(c.T, err)
		device := service.Attach(ids.VMID(number), record.SizeBytes, max(record.Epoch, ids.Epoch(vm.Epoch))+1)
		data := make([]byte, 256*blockBytes)
		for offset := int64(0); offset < record.SizeBytes; offset += int64(len(data)) {
			data = data[:min(int64(len(data)), record.SizeBytes-offset)]
			requireNoError(c.T, device.ReadAt(ctx, data, offset))
			for position := range len(data) / blockBytes {
				value := bytes.TrimRight(data[position*blockBytes:][:blockBytes], "\x00")
				c.checkBlock(expected, vm.Spec.Name, int(offset/blockBytes)+position, string(value))
			}
		}
		requireNoError(c.T, device.WriteAt(ctx, make([]byte, blockBytes), 0))
	}
}

// loadSigningAuthority returns the keys of a node that has stored its secrets, which the other nodes would fetch from it.
func (c *cluster) loadSigningAuthority() *pki.Authority {
	paths, err := filepath.Glob(filepath.Join(c.directory, "*", "*authority"))
	requireNoError(c.T, err)
	for _, path := range paths {
		if authority, err := pki.LoadAuthorityFile(vfs.Default, path); err == nil && authority.IsSigner() {
			return authority
		}
	}
	c.Fatalf("none of %v has a signing key", paths)
	return nil
}
