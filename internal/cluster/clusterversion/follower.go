// Package clusterversion commits the cluster version and spreads it to every node.
//
// The leader of the catalog's settings raises the version once every living node has supported a later
// one for the downgrade window. Nodes learn the version from each other's gossip, store it, and only then use
// it. A node that does not support it must stop. Package version says what the version permits.
//
// A release that supports none of the cluster's versions converts the data directories in a restart of the whole
// cluster. Gossip of the new version would end every earlier node that hears it, so a converted node gossips none
// until the settings have committed it, for which a majority of their voters must have been converted.
//
// The file cluster-version of a data directory names the latest version whose formats it may hold, and converted-from
// exists until the cluster has committed that. A node that starts while a partition hides all earlier nodes converts its
// data and stays outside the cluster. It exits about 30 s after the partition ends, and can return after the upgrade. The
// conversion from version 1 takes 2,048 random reads per GiB of written data.
package clusterversion

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"evac/internal/base/workqueue"
	"evac/internal/cluster/membership"
	"evac/internal/format/version"
)

const (
	pollInterval = time.Second
	// joinPollInterval applies until a new node knows a version. It gets VMs and replicas as soon as it has joined.
	joinPollInterval = 20 * time.Millisecond
	// outnumberedTimeout exceeds the time for which gossip can report ended nodes as alive.
	outnumberedTimeout = 30 * time.Second
	// ConversionFailoverTimeout is how long a converted agent waits for the others to start. Their keepers hold the
	// guests for as long.
	ConversionFailoverTimeout = time.Minute
)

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

// RestoreVersion adopts the stored version, or else excludes earlier releases from the data directory. It must precede
// the opening of the node's stores.
func (f Follower) RestoreVersion() (err error) {
	var state DirectoryState
	if supported := f.Tracker.GetSupportedRange(); f.DataDirectory != "" {
		state, err = LoadDirectoryState(f.FS, f.DataDirectory, supported)
		if err == nil && state.Committed == 0 && !f.AdoptsBeforeSaving {
			err = markConverted(f.FS, f.DataDirectory, state.ConvertedFrom, supported.Min)
		}
	}
	f.adoptVersion(state.Committed)
	return err
}

// FollowVersion returns nil when ctx ends, or version.ErrUnsupported when the node must stop.
func (f Follower) FollowVersion(ctx context.Context) error {
	var unsavedVersion version.Number
	lastMajorityTime := time.Now()
	for delay := time.Duration(0); workqueue.Sleep(ctx, delay) == nil; delay = getPollDelay(max(f.Tracker.GetClusterVersion(), unsavedVersion)) {
		members := f.Members.ListMembers()
		latest := findLatestVersion(members)
		// The probe at the start of the node misses an earlier cluster that is partitioned from it.
		if refused := f.Members.ListRefusedMembers(); latest != 0 || len(refused) < max(len(members), 1) {
			lastMajorityTime = time.Now()
		} else if time.Since(lastMajorityTime) >= outnumberedTimeout {
			return f.Tracker.GetSupportedRange().DescribeEarlierNode(refused[0].Address.String())
		}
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
