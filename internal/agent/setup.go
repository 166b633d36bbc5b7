package agent

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"evac/internal/base/units"
	"evac/internal/base/workqueue"
	"evac/internal/cluster/membership"
	"evac/internal/network/pki"
)

// ErrInvalidSetup is the class of errors that a restart with the same settings would meet again.
var ErrInvalidSetup = errors.New("invalid setup")

const (
	// nameCheckDuration is how long after its start an agent gives way to an older one of its name.
	// After that it may run guests, so a conflict is only logged, every nameReportInterval.
	nameCheckDuration  = 10 * time.Second
	nameCheckInterval  = 250 * time.Millisecond
	nameReportInterval = time.Minute
)

// validateCapacities rejects capacities that the machine does not have. Guest memory and replicas
// are allocated on first write, so the shortage would appear much later, on all holders at once.
func validateCapacities(member membership.Member, dataDirectory string) error {
	var system unix.Sysinfo_t
	var volume unix.Statfs_t
	if err := errors.Join(unix.Sysinfo(&system), unix.Statfs(dataDirectory, &volume)); err != nil {
		return fmt.Errorf("read the machine's capacities: %w", err)
	}
	// The replicas may have a file system of their own. Without one, this call changes nothing.
	_ = unix.Statfs(filepath.Join(dataDirectory, diskDirectory), &volume)
	if memoryBytes := int64(system.Totalram) * int64(system.Unit); member.MemoryBytes > memoryBytes {
		return fmt.Errorf("%w: --memory %s exceeds the machine's %s; lower it or pass --allow-overcommit",
			ErrInvalidSetup, units.FormatBytes(member.MemoryBytes), units.FormatBytes(memoryBytes))
	}
	// A tmpfs without a size limit reports no blocks.
	if diskBytes := int64(volume.Blocks) * volume.Frsize; diskBytes > 0 && member.DiskBytes > diskBytes {
		return fmt.Errorf("%w: --disk %s exceeds the %s of the file system of %s; lower it or pass --allow-overcommit",
			ErrInvalidSetup, units.FormatBytes(member.DiskBytes), units.FormatBytes(diskBytes), dataDirectory)
	}
	return nil
}

// watchName returns an error if an older agent with the local name runs at another address, and nil
// when ctx ends. Gossip hides the older one, which would make the cluster look smaller than it is.
func watchName(ctx context.Context, gossip *membership.Gossip, authority *pki.Authority, logger *slog.Logger) error {
	for start, delay := time.Now(), nameCheckInterval; workqueue.Sleep(ctx, delay) == nil; {
		isStarting := delay == nameCheckInterval
		for _, other := range gossip.ListSupersededByName() {
			// Gossip takes 10 s to report the crash of a host that this one replaces.
			if !isHostRunning(ctx, authority, other.ID, other.Address) {
				continue
			}
			if isStarting {
				return fmt.Errorf("%w: the running agent at %s is also named %s; choose another --name", ErrInvalidSetup, other.Address, other.Name)
			}
			logger.Error("another running agent has this name and is hidden by it; drain one and give it another --name", "address", other.Address)
		}
		if time.Since(start) >= nameCheckDuration {
			delay = nameReportInterval
		}
	}
	return nil
}
