//go:build cluster

package upgrade

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"evac/internal/agent/datadir"
	"evac/internal/base/ids"
	"evac/internal/cluster/catalog"
	"evac/internal/cluster/liveness"
	"evac/internal/cluster/membership"
	"evac/internal/cluster/multiraft"
	"evac/internal/cluster/ownership/addressrecord"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/cluster/placement"
	"evac/internal/disk/blockstore"
	"evac/internal/disk/diskservice"
	"evac/internal/network/linksched"
	"evac/internal/network/pki"
	"evac/internal/network/transport"
	"evac/internal/network/transport/simnet"
)

// TestRecordedDisksConvertToTheLog runs only the Raft groups and the disk services of the agents, because no flag of the
// program selects the protocol of package diskprotocol.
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
	network, members, expected := simnet.New(1), membership.NewStatic(), c.readContents()
	c.Cleanup(network.Close)
	var (
		service diskservice.Service
		groups  *multiraft.Node
	)
	for index := range recordedAgentCount {
		service, groups = c.startDiskService(network, members, fmt.Sprint("host-", index+1))
	}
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

func (c *cluster) startDiskService(network *simnet.Network, members *membership.Static, name string) (diskservice.Service, *multiraft.Node) {
	dataDirectory, logger, scheduler := filepath.Join(c.directory, name), slog.New(slog.DiscardHandler), linksched.New(0)
	raftDirectory := datadir.Raft.GetPath(vfs.Default, dataDirectory)
	host, err := multiraft.LoadHostID(vfs.Default, raftDirectory)
	requireNoError(c.T, err)
	authority := c.loadSigningAuthority()
	peers, err := network.NewPacedTransport(host, scheduler, func(config *transport.Config) { config.Authority = authority })
	requireNoError(c.T, err)
	directory, monitor := members.Join(membership.Member{ID: host, Name: name, Role: membership.RoleAgent}), liveness.New(peers, ids.New[ids.Incarnation]())
	groups, err := multiraft.Open(multiraft.Config{
		FS: vfs.Default, Directory: raftDirectory, Transport: peers, Liveness: monitor, Logger: logger,
		Machines: map[ids.GroupKind]multiraft.Machine{
			ids.KindVM: vmrecord.Type.GetMachine(), ids.KindDisk: diskrecord.Type.GetMachine(),
			ids.KindAddress: addressrecord.Type.GetMachine(), ids.KindCatalog: catalog.Machine{},
		},
		Locate: func(context.Context, ids.GroupID) []ids.HostID { return membership.ListAgents(directory) },
	})
	requireNoError(c.T, err)
	service, err := diskservice.Open(blockstore.Config{
		FS: vfs.Default, Directory: datadir.Disks.GetPath(vfs.Default, dataDirectory), WitnessPath: filepath.Join(raftDirectory, datadir.DiskProgressFile),
		CapacityBytes: 100 << 30, Transport: peers, Groups: groups, Liveness: monitor, Members: directory, Logger: logger,
		RankHosts: func(context.Context, placement.DiskRequest) []ids.HostID { return nil },
	}, true)
	requireNoError(c.T, err)
	c.Cleanup(func() {
		requireNoError(c.T, errors.Join(service.Close(), groups.Close()))
		monitor.Close()
		peers.Close()
		scheduler.Close()
	})
	return service, groups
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
