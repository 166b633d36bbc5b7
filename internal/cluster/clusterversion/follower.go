// Package clusterversion commits the cluster version and spreads it to every node.
//
// The leader of the catalog's settings raises the version once every living node has supported a later
// one for the downgrade window. Nodes learn the version from each other's gossip, store it, and only then use
// it. A node that does not support it must stop. Package version says what the version permits.
package clusterversion

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"strconv"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"evac/internal/base/durable"
	"evac/internal/base/workqueue"
	"evac/internal/cluster/membership"
	"evac/internal/format/version"
)

const (
	// fileName holds the version as one line of decimal text, which every release must be able to read.
	fileName     = "cluster-version"
	pollInterval = time.Second
	// joinPollInterval applies until a new node knows a version. It gets VMs and replicas as soon as it has joined.
	joinPollInterval = 20 * time.Millisecond
)

// SaveVersion stores the cluster version in a data directory.
func SaveVersion(files vfs.FS, directory string, number version.Number) error {
	return durable.ReplaceFile(files, files.PathJoin(directory, fileName), fmt.Appendln(nil, number))
}

// LoadVersion returns the version in a data directory, or version.ErrUnsupported if that is later than
// supported. It returns zero if the file is absent or malformed, because gossip supplies it again.
func LoadVersion(files vfs.FS, directory string, supported version.Range) (version.Number, error) {
	data, err := durable.ReadFile(files, files.PathJoin(directory, fileName))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return 0, err
	}
	number, err := strconv.ParseUint(strings.TrimSpace(string(data)), 10, 32)
	if err != nil {
		return 0, nil
	}
	if err := supported.ValidateClusterVersion(max(version.Number(number), supported.Min)); err != nil {
		return 0, fmt.Errorf("data directory %s: %w", directory, err)
	}
	return version.Number(number), nil
}

// Follower keeps the Tracker of one agent or gateway current.
type Follower struct {
	Tracker *version.Tracker
	Members membership.Directory
	FS      vfs.FS
	// DataDirectory is empty for a node that stores nothing.
	DataDirectory string
	// AdoptsBeforeSaving is for a node whose stored formats do not depend on the version. A gateway must
	// follow the cluster's packet protocol also while its volume is full or stalled.
	AdoptsBeforeSaving bool
	Logger             *slog.Logger
}

// RestoreVersion adopts the stored version. It must precede the opening of the node's stores.
func (f Follower) RestoreVersion() (err error) {
	var stored version.Number
	if f.DataDirectory != "" {
		stored, err = LoadVersion(f.FS, f.DataDirectory, f.Tracker.GetSupportedRange())
	}
	if oldest := f.Tracker.GetSupportedRange().Min; stored != 0 && stored < oldest {
		stored, err = oldest, f.saveVersion(oldest)
	}
	f.adoptVersion(stored)
	return err
}

// FollowVersion returns nil when ctx ends, or version.ErrUnsupported when the node must stop.
func (f Follower) FollowVersion(ctx context.Context) error {
	var unsavedVersion version.Number
	for delay := time.Duration(0); workqueue.Sleep(ctx, delay) == nil; delay = getPollDelay(max(f.Tracker.GetClusterVersion(), unsavedVersion)) {
		latest := findLatestVersion(f.Members.ListMembers())
		if latest <= f.Tracker.GetClusterVersion() && (latest == 0 || latest != unsavedVersion) {
			continue
		}
		if err := f.Tracker.GetSupportedRange().ValidateClusterVersion(latest); err != nil {
			// Further starts then fail before their first heartbeat, which would delay the failover of VMs.
			if latest > f.Tracker.GetSupportedRange().Max {
				err = errors.Join(err, f.saveVersion(latest))
			}
			return err
		}
		if f.AdoptsBeforeSaving {
			f.adoptVersion(latest)
		}
		if err := f.saveVersion(latest); err == nil {
			unsavedVersion = 0
			f.Logger.Info("adopted the cluster version", "version", latest)
			f.adoptVersion(latest)
		} else if unsavedVersion != latest {
			unsavedVersion = latest
			f.Logger.Error("cannot store the cluster version", "version", latest, "features_enabled", f.AdoptsBeforeSaving, "error", err)
		}
	}
	return nil
}

func getPollDelay(seenVersion version.Number) time.Duration {
	if seenVersion == 0 {
		return joinPollInterval
	}
	return workqueue.AlignDelay(pollInterval)
}

func (f Follower) saveVersion(number version.Number) error {
	if f.DataDirectory == "" {
		return nil
	}
	return SaveVersion(f.FS, f.DataDirectory, number)
}

func (f Follower) adoptVersion(number version.Number) {
	f.Tracker.SetClusterVersion(number)
	f.Members.UpdateLocal(func(local *membership.Member) {
		local.Versions, local.ClusterVersion = f.Tracker.GetSupportedRange(), max(local.ClusterVersion, number)
	})
}

func findLatestVersion(members []membership.Member) (latest version.Number) {
	for index := range members {
		latest = max(latest, members[index].ClusterVersion)
	}
	return latest
}
