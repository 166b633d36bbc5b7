package agent

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"evac/internal/agent/datadir"
	"evac/internal/base/durable"
	"evac/internal/base/units"
	"evac/internal/cluster/membership"
	"evac/internal/disk/replicastore"
	"evac/internal/network/pki"
	"evac/internal/network/transport"
)

// ErrInvalidSetup is the class of errors that a restart with the same settings would meet again.
var ErrInvalidSetup = errors.New("invalid setup")

// fitCapacities rejects capacities that the machine does not have, and lowers member.DiskBytes by the headroom that its volume lacks.
// Guest memory and replicas are allocated on first write, so the shortage would appear much later, on all holders at once.
func fitCapacities(member *membership.Member, dataDirectory string, logger *slog.Logger) error {
	var system unix.Sysinfo_t
	var volume unix.Statfs_t
	if err := errors.Join(unix.Sysinfo(&system), unix.Statfs(dataDirectory, &volume)); err != nil {
		return fmt.Errorf("read the machine's capacities: %w", err)
	}
	// The replicas may have a file system of their own. Without one, this call changes nothing.
	_ = unix.Statfs(datadir.Disks.GetPath(vfs.Default, dataDirectory), &volume)
	if memoryBytes := int64(system.Totalram) * int64(system.Unit); member.MemoryBytes > memoryBytes {
		return fmt.Errorf("%w: --memory %s exceeds the machine's %s; lower it or pass --allow-overcommit",
			ErrInvalidSetup, units.FormatBytes(member.MemoryBytes), units.FormatBytes(memoryBytes))
	}
	// A tmpfs without a size limit reports no blocks.
	volumeBytes := int64(volume.Blocks) * volume.Frsize
	if volumeBytes == 0 {
		return nil
	}
	offeredBytes := replicastore.LimitCapacity(member.DiskBytes, volumeBytes)
	if member.DiskBytes > volumeBytes || offeredBytes == 0 {
		return fmt.Errorf("%w: --disk %s exceeds the %s of the file system of %s; lower it or pass --allow-overcommit",
			ErrInvalidSetup, units.FormatBytes(member.DiskBytes), units.FormatBytes(volumeBytes), dataDirectory)
	}
	if offeredBytes < member.DiskBytes {
		logger.Warn("the host offers less than --disk, because its volume lacks the headroom", "offered", units.FormatBytes(offeredBytes),
			"volume", units.FormatBytes(volumeBytes), "needed_volume", units.FormatBytes(member.DiskBytes+replicastore.ComputeHeadroom(member.DiskBytes)))
		member.DiskBytes = offeredBytes
	}
	return nil
}

// openDataDirectory logs what the start has decided about the host's disk replicas.
func openDataDirectory(config Config, authority *pki.Authority) (*datadir.Directory, error) {
	directory, err := datadir.Open(vfs.Default, config.DataDirectory, authority)
	if err != nil {
		return nil, err
	}
	diskPath := datadir.Disks.GetPath(vfs.Default, config.DataDirectory)
	if directory.HasLostDisks {
		config.Logger.Error("this host's disk replicas are missing; it continues without them, and they are rebuilt from other hosts", "directory", diskPath)
	}
	if directory.FormerDiskHost != 0 {
		config.Logger.Warn("keeping the disk replicas of a former host until their disks are at full strength", "directory", diskPath, "former_host", directory.FormerDiskHost)
	}
	return directory, nil
}

// claimIdentity fails if another running agent has the local host ID or name. Otherwise it records the
// local address, at which a later copy of the data directory looks for its original.
func claimIdentity(ctx context.Context, files vfs.FS, dataDirectory string, gossip *membership.Gossip, t *transport.Transport) error {
	path := files.PathJoin(dataDirectory, datadir.AddressFile)
	content, _ := durable.ReadFile(files, path) // The first start has no previous address.
	previous, _ := netip.ParseAddrPort(strings.TrimSpace(string(content)))
	gossip.ServeClaims(t)
	if err := gossip.ClaimIdentity(ctx, t, previous); err != nil || previous == t.GetAddress() {
		return reportDuplicate(ctx, gossip, t, err)
	}
	return durable.ReplaceFile(files, path, []byte(t.GetAddress().String()+"\n"))
}
