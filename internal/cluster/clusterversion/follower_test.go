package clusterversion

import (
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"evac/internal/cluster/membership"
	"evac/internal/format/version"
)

const nextVersion = version.V4 + 1

var testRange = version.Range{Min: version.V4, Max: nextVersion}

// joiningDirectory lists a member with nextVersion from joinTime on.
type joiningDirectory struct {
	membership.Directory
	joinTime time.Time
}

func (joiningDirectory) UpdateLocal(func(*membership.Member)) {}

func (joiningDirectory) ListRefusedMembers() []membership.Member { return nil }

func (d joiningDirectory) ListMembers() []membership.Member {
	if time.Now().Before(d.joinTime) {
		return nil
	}
	return []membership.Member{{ClusterVersion: nextVersion}}
}

func TestNewNodeAdoptsTheVersionWhenItJoins(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		follower := Follower{
			Tracker: version.NewTracker(testRange), Members: joiningDirectory{joinTime: time.Now().Add(10 * time.Millisecond)}, Logger: slog.New(slog.DiscardHandler),
		}
		go func() { _ = follower.FollowVersion(t.Context()) }()
		if time.Sleep(50 * time.Millisecond); !follower.Tracker.IsEnabled(nextVersion) {
			t.Error("nextVersion is disabled 40 ms after the join")
		}
	})
}

func TestVersionThatCannotBeStoredIsAdoptedOnlyWithAdoptsBeforeSaving(t *testing.T) {
	for _, adoptsBeforeSaving := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			files := vfs.NewMem()
			follower := Follower{
				Tracker: version.NewTracker(testRange), Members: joiningDirectory{}, Logger: slog.New(slog.DiscardHandler),
				FS: files, DataDirectory: "/missing", AdoptsBeforeSaving: adoptsBeforeSaving,
			}
			go func() { _ = follower.FollowVersion(t.Context()) }()
			if time.Sleep(2 * pollInterval); follower.Tracker.IsEnabled(nextVersion) != adoptsBeforeSaving {
				t.Errorf("the version is %d with AdoptsBeforeSaving %t", follower.Tracker.GetClusterVersion(), adoptsBeforeSaving)
			}
			_ = files.MkdirAll(follower.DataDirectory, 0o700)
			time.Sleep(2 * pollInterval)
			if stored, err := LoadDirectoryState(files, follower.DataDirectory, testRange); stored.Committed != nextVersion {
				t.Errorf("the stored version is %+v with error %v, expected %d", stored, err, nextVersion)
			}
		})
	}
}
