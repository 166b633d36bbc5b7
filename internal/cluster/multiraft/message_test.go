package multiraft

import (
	"log/slog"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"pgregory.net/rapid"

	"evac/internal/base/ids"
	"evac/internal/format/wire"
)

func encodeTestBatch(cluster string, boot bootID, m *pb.Message) []byte {
	return wire.Encode(messageBatch{Version: protocolVersion, Cluster: cluster, Boot: boot, Envelopes: []envelope{
		{Kind: kindRaft, Group: testGroup, From: m.GetFrom(), To: m.GetTo(), Payload: encodeProto(m)},
	}})
}

func listInvalidMessages(from, to uint64) []*pb.Message {
	messages := []*pb.Message{
		{Type: pb.MsgHeartbeat.Enum(), Commit: new(uint64(1000))},
		{Type: pb.MsgHeartbeatResp.Enum(), Context: []byte{1}},
		{Type: pb.MsgAppResp.Enum(), Index: new(uint64(1000))},
		{Type: pb.MsgApp.Enum(), Index: new(uint64(2)), LogTerm: new(uint64(2)), Entries: []*pb.Entry{{Index: new(uint64(9))}}},
		{Type: pb.MsgSnap.Enum()},
		{Type: pb.MsgProp.Enum()},
		{Type: pb.MsgStorageAppendResp.Enum()},
	}
	for _, m := range messages {
		m.From, m.To, m.Term = new(from), new(to), new(uint64(2))
	}
	return messages
}

func TestInvalidMessagesAreDropped(t *testing.T) {
	t.Parallel()
	runCluster(t, 2, 1, func(c *testCluster) {
		c.createRegister(0, 1)
		c.requireQuiescence()
		for from, to := range []int{1, 0} {
			node := c.getNode(from)
			node.config.Transport.Send(c.hosts[to].id, batchMessageName, []byte("invalid"))
			for _, m := range listInvalidMessages(uint64(from+1), uint64(to+1)) {
				node.config.Transport.Send(c.hosts[to].id, batchMessageName, encodeTestBatch(node.cluster, node.boot, m))
			}
		}
		time.Sleep(time.Second)
		c.incrementRegister(0, 0)
		c.waitUntilSettled(1, 0, 1)
	})
}

func FuzzDecodeBatch(f *testing.F) {
	initial := &pb.Snapshot{Data: wire.Encode(newInitialSnapshot(0, []ids.HostID{1, 2}, nil))}
	valid := &pb.Message{Type: pb.MsgSnap.Enum(), From: new(uint64(1)), To: new(uint64(2)), Term: new(uint64(2)), Snapshot: initial}
	for _, m := range append(listInvalidMessages(1, 2), valid) {
		f.Add(encodeTestBatch("", 1, m))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		batch, err := decodeBatch(data)
		if err != nil {
			return
		}
		for _, e := range batch.Envelopes {
			if e.snapshot != nil {
				newTestRawNode(t, e.To, e.snapshot.Config)
			}
		}
	})
}

func FuzzAddStoreRecord(f *testing.F) {
	record := newInitialSnapshot(0, []ids.HostID{1}, nil).newReplicaRecord(1)
	f.Add(encodeGroupKey(prefixGroup, testGroup, suffixReplica), wire.Encode(record))
	f.Add(encodeEntryKey(testGroup, 2), encodeProto(&pb.Entry{Index: new(uint64(2))}))
	f.Fuzz(func(t *testing.T, key, value []byte) {
		contents := storeContents{
			watermarks: map[ids.HostID]watermark{}, fences: map[ids.GroupID]Generation{}, tombstones: map[ids.GroupID]tombstone{},
			replicas: map[ids.GroupID]*storedReplica{testGroup: {replicaRecord: record}},
		}
		if contents.addRecord(key, value) == nil {
			for _, stored := range contents.replicas {
				newTestRawNode(t, 1, stored.Config)
			}
		}
	})
}

func newTestRawNode(t interface{ Fatal(...any) }, id uint64, config configuration) *raft.RawNode {
	raw, err := raft.NewRawNode(&raft.Config{
		ID: id, ElectionTick: electionTicks, HeartbeatTick: 1, MaxInflightMsgs: 1,
		Storage: &replicaStorage{replicaRecord: replicaRecord{Config: config}},
		Logger:  libraryLogger{slog.New(slog.DiscardHandler)},
	})
	if err != nil {
		t.Fatal(err)
	}
	return raw
}

func TestAcceptedConfigurationChangesMatchRaft(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		config := newInitialSnapshot(0, []ids.HostID{1, 2, 3}[:rapid.IntRange(1, 3).Draw(t, "voterCount")], nil).Config
		raw := newTestRawNode(t, 1, config)
		for range 40 {
			next := config.leaveJoint()
			for range rapid.IntRange(0, 3).Draw(t, "editCount") {
				index := rapid.IntRange(0, len(next.Members)).Draw(t, "index")
				role := memberRole(rapid.IntRange(0, int(roleOutgoing)).Draw(t, "role"))
				if index == len(next.Members) {
					next.Members = append(next.Members, member{ID: next.NextReplicaID, Host: 9, Role: role})
					next.NextReplicaID++
				} else if next.Members[index].Role = role; role == 0 {
					next.Members = slices.Delete(next.Members, index, index+1)
				}
			}
			changes, err := config.computeChanges(next)
			if err != nil {
				continue
			}
			var actual *pb.ConfState
			for _, change := range changes {
				actual = raw.ApplyConfChange(change)
			}
			if err := actual.Equivalent(next.getConfState()); err != nil {
				t.Fatal(err)
			}
			config = next
		}
	})
}
