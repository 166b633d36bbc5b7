package multiraft

import (
	"context"
	"log/slog"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"evac/internal/base/ids"
)

func TestFenceArchiveFetchesMissedFenceAndKeepsItAcrossRestart(t *testing.T) {
	t.Parallel()
	runCluster(t, 3, 1, func(c *testCluster) {
		c.createRegister(0, 1, 2)
		c.crashHost(1)
		c.crashHost(2)
		node := c.getNode(0)
		c.requireSuccess(node.ForceRecover(c.newContext(requestTimeout), testGroup, c.getIDs(0)))
		files := vfs.NewMem()
		// Only the first process of the archive meets a host that has the fence.
		for _, digests := range []map[ids.HostID]uint64{{c.hosts[0].id: node.GetFenceDigest()}, nil} {
			host := ids.New[ids.HostID]()
			peers, err := c.network.NewTransport(host)
			c.requireSuccess(err)
			ctx, cancel := context.WithCancel(c.t.Context())
			var archive sync.WaitGroup
			archive.Go(func() {
				LoadFenceArchive(FenceArchiveConfig{
					Transport: peers, FS: files, Directory: "/", Logger: slog.New(slog.DiscardHandler),
					ListFenceDigests: func() map[ids.HostID]uint64 { return digests },
				}).RunFenceArchive(ctx)
			})
			time.Sleep(time.Second)
			found, err := inspectMethod.Call(ctx, node.config.Transport, host, testGroup)
			if expected := node.GetNewestGeneration(testGroup); err != nil || found.Generation != expected || expected == 0 {
				c.t.Errorf("the archive has generation %d with error %v, expected %d", found.Generation, err, expected)
			}
			cancel()
			archive.Wait()
			c.network.Crash(host)
		}
	})
}
