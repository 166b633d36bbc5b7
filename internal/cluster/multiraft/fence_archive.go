package multiraft

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"evac/internal/base/durable"
	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/format/wire"
	"evac/internal/network/transport"
)

const (
	fenceArchiveFileName = "recovery-fences"
	fenceArchiveInterval = time.Second
)

// FenceArchiveConfig holds the dependencies of a FenceArchive.
type FenceArchiveConfig struct {
	Transport *transport.Transport
	FS        vfs.FS
	Directory string
	// ListFenceDigests returns the result of GetFenceDigest on each live host that has fences.
	ListFenceDigests func() map[ids.HostID]uint64
	Logger           *slog.Logger
}

// FenceArchive holds the newest generation of each recovered group. It is safe for concurrent use.
type FenceArchive struct {
	FenceArchiveConfig

	mu          sync.Mutex
	generations map[ids.GroupID]Generation
	isUnsaved   bool
}

// LoadFenceArchive returns an archive with the fences in config.Directory.
func LoadFenceArchive(config FenceArchiveConfig) *FenceArchive {
	a := &FenceArchive{FenceArchiveConfig: config, generations: map[ids.GroupID]Generation{}}
	if err := a.loadFences(); err != nil {
		a.Logger.Warn("cannot read the stored recovery fences, so only those of the running agents are known", "error", err)
	}
	return a
}

// GetGeneration returns the newest known generation of group.
func (a *FenceArchive) GetGeneration(group ids.GroupID) Generation {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.generations[group]
}

// RunFenceArchive stores the fences of the cluster on a node without replicas, until ctx ends. A recovery that reaches
// the node starts a higher generation than any earlier one, even if the hosts of that one are all down.
//
// It passes no fence on: that would remove the old replicas, which are then all that is left to recover from.
func (a *FenceArchive) RunFenceArchive(ctx context.Context) {
	addFencesMethod.Handle(a.Transport, func(_ context.Context, _ ids.HostID, update fenceUpdate) (struct{}, error) {
		a.addFences(update)
		return struct{}{}, nil
	})
	inspectMethod.Handle(a.Transport, func(_ context.Context, _ ids.HostID, group ids.GroupID) (report, error) {
		return report{Generation: a.GetGeneration(group)}, nil
	})
	var mergedDigests map[uint64]bool
	for isRunning, hasSaveFailed := true, false; isRunning; {
		mergedDigests = a.fetchFences(ctx, mergedDigests)
		isRunning = workqueue.Sleep(ctx, workqueue.AlignDelay(fenceArchiveInterval)) == nil
		err := a.saveFences()
		if err != nil && !hasSaveFailed {
			a.Logger.Error("cannot store the recovery fences", "error", err)
		}
		hasSaveFailed = err != nil
	}
}

func (a *FenceArchive) addFences(update fenceUpdate) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, added := range update.Fences {
		if added.Generation > a.generations[added.Group] && added.Generation <= maxGeneration {
			a.generations[added.Group], a.isUnsaved = added.Generation, true
		}
	}
}

// fetchFences asks at most one host whose digest is not in mergedDigests, and returns the current digests that are merged.
func (a *FenceArchive) fetchFences(ctx context.Context, mergedDigests map[uint64]bool) map[uint64]bool {
	ctx, cancel := context.WithTimeout(ctx, inspectionTimeout)
	defer cancel()
	merged, hasAsked := map[uint64]bool{}, false
	for host, digest := range a.ListFenceDigests() {
		if mergedDigests[digest] {
			merged[digest] = true
		} else if !hasAsked {
			hasAsked = true
			if update, err := fetchFencesMethod.Call(ctx, a.Transport, host, fenceKnowledge{}); err == nil && update != nil {
				a.addFences(*update)
				merged[digest] = true
			}
		}
	}
	return merged
}

func (a *FenceArchive) loadFences() error {
	data, err := durable.ReadFile(a.FS, a.FS.PathJoin(a.Directory, fenceArchiveFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	stored, err := wire.Decode[fenceUpdate](data)
	if err == nil {
		a.addFences(stored)
		a.isUnsaved = false
	}
	return err
}

func (a *FenceArchive) saveFences() error {
	var stored fenceUpdate
	a.mu.Lock()
	if a.isUnsaved {
		for group, generation := range a.generations {
			stored.Fences = append(stored.Fences, fence{group, generation})
		}
	}
	a.isUnsaved = false
	a.mu.Unlock()
	if len(stored.Fences) == 0 {
		return nil
	}
	err := durable.ReplaceFile(a.FS, a.FS.PathJoin(a.Directory, fenceArchiveFileName), wire.Encode(stored))
	a.mu.Lock()
	defer a.mu.Unlock()
	a.isUnsaved = a.isUnsaved || err != nil
	return err
}

func (n *Node) listFenceArchives() []ids.HostID {
	if n.config.ListFenceArchives == nil {
		return nil
	}
	return n.config.ListFenceArchives()
}

// FetchArchivedGeneration returns the newest generation of group that a reachable FenceArchive knows.
func (n *Node) FetchArchivedGeneration(ctx context.Context, group ids.GroupID) Generation {
	return inspection(callEachHost(ctx, n, inspectMethod, n.listFenceArchives(), group)).getNewestGeneration()
}

// fetchGenerationBound returns a generation that group may have reached on hosts that are all down, and one that it has reached.
func (n *Node) fetchGenerationBound(ctx context.Context, group ids.GroupID) (bound, archived Generation) {
	archived = n.FetchArchivedGeneration(ctx, group)
	if n.config.GetGenerationBound != nil {
		bound = n.config.GetGenerationBound(group)
	}
	return max(bound, archived), archived
}

// FetchLostRecoveryCount returns how often group has been recovered, if this host has missed the latest of those
// recoveries, and otherwise 0.
func (n *Node) FetchLostRecoveryCount(ctx context.Context, group ids.GroupID) int {
	if bound, _ := n.fetchGenerationBound(ctx, group); bound > n.fences.getGeneration(group) {
		return int(bound >> generationRandomBits)
	}
	return 0
}
