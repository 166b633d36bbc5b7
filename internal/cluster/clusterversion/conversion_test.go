package clusterversion

import (
	"context"
	"errors"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"evac/internal/cluster/membership"
	"evac/internal/format/version"
)

// fixedDirectory has the local node as its first member.
type fixedDirectory struct {
	membership.Directory
	members, refused []membership.Member
}

func (d *fixedDirectory) ListMembers() []membership.Member            { return d.members }
func (d *fixedDirectory) ListRefusedMembers() []membership.Member     { return d.refused }
func (d *fixedDirectory) UpdateLocal(update func(*membership.Member)) { update(&d.members[0]) }

func newTestFollower(members *fixedDirectory, files vfs.FS) Follower {
	return Follower{Tracker: version.NewTracker(testRange), Members: members, FS: files, DataDirectory: "/", Logger: slog.New(slog.DiscardHandler)}
}

func TestConvertedNodeGossipsNoVersionBeforeTheCommit(t *testing.T) {
	for _, former := range []version.Number{0, version.V2, version.V3} {
		synctest.Test(t, func(t *testing.T) {
			files, members := vfs.NewMem(), &fixedDirectory{members: make([]membership.Member, 2)}
			if former != 0 {
				_ = SaveVersion(files, "/", former)
			}
			requireState := func(expected DirectoryState) {
				t.Helper()
				restoreErr := newTestFollower(members, files).RestoreVersion()
				actual, err := LoadDirectoryState(files, "/", testRange)
				if gossiped := members.members[0].ClusterVersion; restoreErr != nil || err != nil || actual != expected || gossiped != expected.Committed {
					t.Fatalf("the state is %+v with gossiped version %d and errors %v and %v, expected %+v", actual, gossiped, restoreErr, err, expected)
				}
			}
			requireState(DirectoryState{ConvertedFrom: former})
			requireState(DirectoryState{ConvertedFrom: former})
			if _, err := LoadDirectoryState(files, "/", version.Range{Min: version.V2, Max: version.V3}); !errors.Is(err, version.ErrUnsupported) {
				t.Errorf("the earlier release opened the converted directory with error %v, expected ErrUnsupported", err)
			}

			members.members[1].ClusterVersion = version.V4
			ctx, cancel := context.WithTimeout(t.Context(), pollInterval)
			defer cancel()
			if err := newTestFollower(members, files).FollowVersion(ctx); err != nil {
				t.Fatal(err)
			}
			requireState(DirectoryState{Committed: version.V4})
		})
	}
}

func TestOnlyAnOutnumberedNodeWithoutACommittedVersionStops(t *testing.T) {
	for name, test := range map[string]struct {
		committed                 version.Number
		memberCount, refusedCount int
		expected                  error
	}{
		"alone":                        {0, 1, 0, nil},
		"beside an earlier cluster":    {0, 1, 4, version.ErrUnsupported},
		"beside one forgotten node":    {0, 4, 1, nil},
		"outnumbered after the commit": {version.V4, 1, 4, nil},
	} {
		synctest.Test(t, func(t *testing.T) {
			members := &fixedDirectory{members: make([]membership.Member, test.memberCount), refused: make([]membership.Member, test.refusedCount)}
			members.members[0].ClusterVersion = test.committed
			ctx, cancel := context.WithTimeout(t.Context(), 2*outnumberedTimeout)
			defer cancel()
			start := time.Now()
			if err := newTestFollower(members, vfs.NewMem()).FollowVersion(ctx); !errors.Is(err, test.expected) || time.Since(start) < outnumberedTimeout {
				t.Errorf("%s: the node ended with %v after %v, expected %v after at least %v", name, err, time.Since(start), test.expected, outnumberedTimeout)
			}
		})
	}
}
