package clusterversion

import (
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"evac/internal/cluster/membership"
	"evac/internal/format/version"
)

// joiningDirectory lists a member with cluster version 3 from joinTime on.
type joiningDirectory struct {
	membership.Directory
	joinTime time.Time
}

func (joiningDirectory) UpdateLocal(func(*membership.Member)) {}

func (d joiningDirectory) ListMembers() []membership.Member {
	if time.Now().Before(d.joinTime) {
		return nil
	}
	return []membership.Member{{ClusterVersion: version.V3}}
}

func TestNewNodeAdoptsTheVersionWhenItJoins(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		follower := Follower{
			Tracker: version.NewTracker(version.Supported), Members: joiningDirectory{joinTime: time.Now().Add(10 * time.Millisecond)}, Logger: slog.New(slog.DiscardHandler),
		}
		go func() { _ = follower.FollowVersion(t.Context()) }()
		if time.Sleep(50 * time.Millisecond); !follower.Tracker.IsEnabled(version.V3) {
			t.Error("version 3 is disabled 40 ms after the join")
		}
	})
}
