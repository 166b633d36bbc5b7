package diskservice

import (
	"context"
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"evac/internal/base/failpoint"
	"evac/internal/base/ids"
	"evac/internal/base/removal"
	"evac/internal/cluster/liveness"
	"evac/internal/cluster/membership"
	"evac/internal/cluster/multiraft"
	"evac/internal/cluster/placement"
	"evac/internal/disk/objectstore"
	"evac/internal/network/transport"
)

// Config configures a Service.
type Config struct {
	FS        vfs.FS
	Directory string
	// WitnessPath is the prefix of the files outside Directory for the marks of the replicas. If it is empty, only the
	// comparison of replicas detects a rollback.
	WitnessPath string
	// WitnessFS has those files. Nil selects FS.
	WitnessFS vfs.FS
	// CapacityBytes bounds the sum of the full sizes of all replicas and of all reservations.
	CapacityBytes int64
	// ReserveFraction is the part of CapacityBytes that only replicas of existing disks may use.
	ReserveFraction float64
	Removals        removal.Gate
	Transport       *transport.Transport
	Groups          *multiraft.Node
	Liveness        *liveness.Monitor
	Members         membership.Directory
	Logger          *slog.Logger
	// RankHosts returns usable hosts, best first, for one more replica of a disk. It may return none.
	RankHosts func(context.Context, placement.DiskRequest) []ids.HostID
	// GetObjectStore, if set, returns the store for checkpoints, or nil while there is none.
	GetObjectStore func() *objectstore.Store
	// CheckpointInterval is the time after which even a short tail is uploaded. Zero selects a minute.
	CheckpointInterval time.Duration
	// JournalSegmentBytes is the amount of journal between table commits. Zero selects 32 MiB.
	JournalSegmentBytes int64
	// ScrubInterval is the time between the starts of two passes of the scrub. Zero selects 6 hours.
	ScrubInterval time.Duration
	// ReportDamage, if set, is called when a replica has damaged extents.
	ReportDamage func(ctx context.Context, disk ids.VMID, extentCount int64)
	// Failpoints is nil unless failpoints are enabled.
	Failpoints *failpoint.Set
}
