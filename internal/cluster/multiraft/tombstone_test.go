package multiraft

import (
	"errors"
	"log/slog"
	"testing"
	"time"

	"evac/internal/testing/knownbug"
)

const longDowntime = 365 * 24 * time.Hour

// destroyGroupAndRestartHosts destroys testGroup, and restarts the hosts with the given indexes after longDowntime.
// No other host may run.
func (c *testCluster) destroyGroupAndRestartHosts(indexes ...int) {
	c.requireSuccess(c.getNode(indexes[0]).DestroyGroup(c.newContext(requestTimeout), testGroup))
	time.Sleep(10 * time.Second)
	for _, index := range indexes {
		c.crashHost(index)
	}
	time.Sleep(longDowntime)
	for _, index := range indexes {
		c.startHost(index)
	}
	time.Sleep(time.Minute)
}

// Every member has applied the deletion. Without their tombstones, the former member would seed the group with its
// outdated state. See journal/consensus/tombstone-expiry.md.
func TestFormerMemberDoesNotRecreateGroupLongAfterItsDeletion(t *testing.T) {
	t.Parallel()
	runCluster(t, 4, 1, func(c *testCluster) {
		c.createRegister(0, 1, 2)
		c.requireQuiescence()
		c.crashHost(0)
		c.setMembers(1, 1, 2, 3)
		c.destroyGroupAndRestartHosts(1, 2, 3)
		c.startHost(0)
		c.waitUntil(time.Minute, "the former member has deleted its replica", func() bool { return !c.hasReplica(0) })
		if value, err := register.Read(c.newContext(requestTimeout), c.getNode(0), testVM); !errors.Is(err, ErrGroupNotFound) {
			c.t.Errorf("the read returned %d and %v, expected %v", value, err, ErrGroupNotFound)
		}
	})
}

func TestTombstoneExpiresIfNoHostHasAReplica(t *testing.T) {
	t.Parallel()
	runCluster(t, 3, 1, func(c *testCluster) {
		c.createRegister(0, 1, 2)
		c.destroyGroupAndRestartHosts(0, 1, 2)
		c.crashHost(0)
		s, err := openStore(c.hosts[0].fs, testDirectory, slog.New(slog.DiscardHandler))
		c.requireSuccess(err)
		contents, err := s.loadContents()
		c.requireSuccess(errors.Join(err, s.closeStore()))
		knownbug.ExpectFailure(t, "tombstones-never-expire", func(t testing.TB) {
			if len(contents.tombstones) > 0 {
				t.Errorf("the store has %d tombstones %v after the deletion, expected none", len(contents.tombstones), longDowntime)
			}
		})
	})
}
