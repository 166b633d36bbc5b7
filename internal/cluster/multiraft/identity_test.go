package multiraft

import (
	"errors"
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"evac/internal/base/ids"
	"evac/internal/cluster/liveness"
	"evac/internal/format/wire"
)

var testShard = ids.GroupID{Kind: ids.KindCatalog}

func TestStoreOfAnotherClusterIsRefused(t *testing.T) {
	t.Parallel()
	runCluster(t, 0, 1, func(c *testCluster) {
		files := vfs.NewMem()
		c.requireSuccess(Bootstrap(files, testDirectory, "other", []ids.GroupID{testShard}))
		host, err := LoadHostID(files, testDirectory)
		c.requireSuccess(err)
		peers, err := c.network.NewTransport(host)
		c.requireSuccess(err)
		monitor := liveness.New(peers, 1)
		defer monitor.Close()
		if _, err := Open(Config{FS: files, Directory: testDirectory, Transport: peers, Liveness: monitor}); !errors.Is(err, ErrForeignStore) {
			c.t.Fatalf("Open returned %v, expected ErrForeignStore", err)
		}
		c.requireSuccess(Bootstrap(files, testDirectory, "other", nil))
	})
}

// The tombstone has a newer configuration than the shard, and that configuration lacks every current replica.
func TestForeignTombstoneInVersion1StoreRemovesNoReplica(t *testing.T) {
	t.Parallel()
	runCluster(t, 4, 1, func(c *testCluster) {
		c.crashHost(3)
		s, err := openStore(c.hosts[3].fs, testDirectory, slog.New(slog.DiscardHandler))
		c.requireSuccess(err)
		foreign := configuration{Position: logPosition{Term: 9, Index: 900}, Members: []member{{ID: 50, Host: 1, Role: roleVoter}}, NextReplicaID: 51}
		var w writeBatch
		w.setHostRecord(hostRecord{Version: 1, Host: s.host.Host, Boots: []watermark{{Boot: 1}}, RolledBack: true})
		w.setValue(encodeGroupKey(prefixTombstone, testShard), wire.Encode(tombstone{MinReplicaID: 6, Config: foreign}))
		c.requireSuccess(errors.Join(s.commitBatch(&w), s.closeStore()))
		c.startHost(3)
		if record := c.getNode(3).store.host; record.Version != storeVersion || record.Cluster != c.network.GetAuthority().GetClusterID() {
			c.t.Errorf("host record is %+v, expected the current version and cluster", record)
		}

		node := c.getNode(0)
		c.requireSuccess(node.CreateGroup(c.newContext(requestTimeout), testShard, c.getIDs(0, 1, 2), map[string][]byte{"vm": nil}))
		c.requireSuccess(node.SetMembers(c.newContext(requestTimeout), testShard, c.getIDs(0, 1, 2, 3)))
		if keys, err := c.getNode(3).Query(c.newContext(requestTimeout), testShard, nil); string(keys) != "vm;" {
			c.t.Errorf("query returned %q, %v", keys, err)
		}
	})
}
