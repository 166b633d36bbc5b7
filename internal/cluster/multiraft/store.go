package multiraft

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"evac/internal/base/ids"
	"evac/internal/format/wire"
)

// Keys of the store. GROUP is the kind (1 byte) and the key (8 bytes). Integers are big-endian,
// and values are wire-encoded unless noted.
//
//	h                  hostRecord
//	q                  sequence number of the last synced batch (8 bytes)
//	w HOST             []watermark, of which the last is the one witnessed of that peer
//	f GROUP            Generation of a group that has been recovered
//	t GROUP            tombstone
//	g GROUP a          replicaRecord
//	g GROUP e INDEX    log entry (protobuf); deleted in the batch that applies it
//	g GROUP s KEY      value of the state machine (raw)
const (
	storeVersion = 2

	prefixHost      = 'h'
	prefixFence     = 'f'
	prefixTombstone = 't'
	prefixGroup     = 'g'
	prefixSequence  = 'q'
	prefixWatermark = 'w'

	suffixReplica = 'a'
	suffixEntry   = 'e'
	suffixState   = 's'

	groupKeyLength = 10
)

type hostRecord struct {
	Version int        `cbor:"1,keyasint" v1:"Version"`
	Host    ids.HostID `cbor:"2,keyasint" v1:"Host"`
	// Boots holds the final sequence number of every boot except the last one.
	Boots []watermark `cbor:"3,keyasint,omitempty" v1:"Boots"`
	// RolledBack occurs only in version 1, and is ignored.
	RolledBack bool   `cbor:"4,keyasint,omitempty" v1:"RolledBack"`
	Cluster    string `cbor:"5,keyasint,omitempty"`
	// LostBoots have witnessed writes that the store lacks. They join Boots once it has caught up.
	LostBoots []bootID `cbor:"6,keyasint,omitempty"`
}

type replicaRecord struct {
	ID      uint64        `cbor:"1,keyasint" v1:"ID"`
	Term    uint64        `cbor:"2,keyasint" v1:"Term"`
	Vote    uint64        `cbor:"3,keyasint" v1:"Vote"`
	Commit  uint64        `cbor:"4,keyasint" v1:"Commit"`
	Applied logPosition   `cbor:"5,keyasint" v1:"Applied"`
	Config  configuration `cbor:"6,keyasint" v1:"Config"`
	// VerifiedOrigin is the origin of the boot in which the replica was created or ended its verification, or 0.
	VerifiedOrigin bootID `cbor:"7,keyasint,omitempty"`
	// AbstentionTerm is the highest term in which a boot of an earlier origin may have voted.
	AbstentionTerm uint64      `cbor:"8,keyasint,omitempty"`
	Ballots        ballotTable `cbor:"9,keyasint,omitempty"`
}

type tombstone struct {
	// MinReplicaID is the lowest ID that a later replica on this host may have.
	MinReplicaID uint64        `cbor:"1,keyasint" v1:"MinReplicaID"`
	Config       configuration `cbor:"2,keyasint" v1:"Config"`
	Destroyed    bool          `cbor:"3,keyasint" v1:"Destroyed"`
}

// storedReplica is the persistent part of a replica.
type storedReplica struct {
	replicaRecord
	entries []*pb.Entry
	items   []item
}

type storeContents struct {
	sequence   uint64
	watermarks map[ids.HostID]watermark
	fences     map[ids.GroupID]Generation
	tombstones map[ids.GroupID]tombstone
	replicas   map[ids.GroupID]*storedReplica
}

func encodeGroupKey(prefix byte, group ids.GroupID, suffix ...byte) []byte {
	return append(binary.BigEndian.AppendUint64([]byte{prefix, byte(group.Kind)}, group.Key), suffix...)
}

func encodePeerKey(prefix byte, host ids.HostID) []byte {
	return binary.BigEndian.AppendUint64([]byte{prefix}, uint64(host))
}

func encodeEntryKey(group ids.GroupID, index uint64) []byte {
	return binary.BigEndian.AppendUint64(encodeGroupKey(prefixGroup, group, suffixEntry), index)
}

func encodeStateKey(group ids.GroupID, key string) []byte {
	return append(encodeGroupKey(prefixGroup, group, suffixState), key...)
}

// writeBatch accumulates the changes of one atomic write. The methods of an unindexed Pebble
// batch return no errors.
type writeBatch struct {
	batch    pebble.Batch
	mustSync bool
	// mustRewrite lets store.rewriteFiles follow the write.
	mustRewrite bool
	// callbacks run on the event loop after this batch and all earlier ones are written.
	callbacks []func()
}

func (w *writeBatch) setValue(key, value []byte) { _ = w.batch.Set(key, value, nil) }
func (w *writeBatch) deleteKey(key []byte)       { _ = w.batch.Delete(key, nil) }

func (w *writeBatch) deleteReplica(group ids.GroupID) {
	_ = w.batch.DeleteRange(encodeGroupKey(prefixGroup, group), encodeGroupKey(prefixGroup, group, 0xff), nil)
	w.mustSync = true
}

func (w *writeBatch) setReplicaRecord(group ids.GroupID, record replicaRecord) {
	w.setValue(encodeGroupKey(prefixGroup, group, suffixReplica), wire.Encode(record))
}

// replaceReplica replaces everything that is stored for group.
func (w *writeBatch) replaceReplica(group ids.GroupID, record replicaRecord, items []item) {
	w.deleteReplica(group)
	w.deleteKey(encodeGroupKey(prefixTombstone, group))
	w.setReplicaRecord(group, record)
	for _, element := range items {
		w.setValue(encodeStateKey(group, element.Key), element.Value)
	}
}

func (w *writeBatch) setHostRecord(record hostRecord) {
	w.setValue([]byte{prefixHost}, wire.Encode(record))
	w.mustSync = true
}

func (s *store) loadContents() (*storeContents, error) {
	contents := &storeContents{
		watermarks: map[ids.HostID]watermark{},
		fences:     map[ids.GroupID]Generation{},
		tombstones: map[ids.GroupID]tombstone{},
		replicas:   map[ids.GroupID]*storedReplica{},
	}
	iterator, err := s.db.NewIter(nil)
	if err != nil {
		return nil, err
	}
	for iterator.First(); iterator.Valid(); iterator.Next() {
		value, err := iterator.ValueAndErr()
		if err == nil {
			err = contents.addRecord(iterator.Key(), value)
		}
		if err != nil {
			return nil, errors.Join(fmt.Errorf("consensus store key %x: %w", iterator.Key(), err), iterator.Close())
		}
	}
	return contents, iterator.Close()
}

// addRecord decodes one key-value pair. Pairs must be added in key order.
func (c *storeContents) addRecord(key, value []byte) (err error) {
	var group ids.GroupID
	if len(key) >= groupKeyLength {
		group = ids.GroupID{Kind: ids.GroupKind(key[1]), Key: binary.BigEndian.Uint64(key[2:])}
	}
	switch {
	case len(key) == 1 && key[0] == prefixHost:
	case len(key) == 1 && key[0] == prefixSequence && len(value) == 8:
		c.sequence = binary.BigEndian.Uint64(value)
	case len(key) == 9 && key[0] == prefixWatermark:
		var watermarks []watermark
		if watermarks, err = wire.Decode[[]watermark](value); len(watermarks) > 0 {
			c.watermarks[ids.HostID(binary.BigEndian.Uint64(key[1:]))] = watermarks[len(watermarks)-1]
		}
	case len(key) == groupKeyLength && key[0] == prefixFence:
		c.fences[group], err = wire.Decode[Generation](value)
	case len(key) == groupKeyLength && key[0] == prefixTombstone:
		c.tombstones[group], err = wire.Decode[tombstone](value)
	case len(key) > groupKeyLength && key[0] == prefixGroup:
		err = c.addReplicaRecord(group, key[groupKeyLength:], value)
	default:
		err = errors.New("unknown record type")
	}
	return err
}

func (c *storeContents) addReplicaRecord(group ids.GroupID, suffix, value []byte) error {
	stored := c.replicas[group]
	switch {
	case suffix[0] == suffixReplica:
		record, err := wire.Decode[replicaRecord](value)
		if err != nil {
			return err
		}
		c.replicas[group] = &storedReplica{replicaRecord: record}
		return record.Config.validateFields()
	case stored != nil && suffix[0] == suffixState:
		stored.items = append(stored.items, item{Key: string(suffix[1:]), Value: append([]byte{}, value...)})
		return nil
	case stored != nil && suffix[0] == suffixEntry:
		entry := &pb.Entry{}
		if err := proto.Unmarshal(value, entry); err != nil {
			return err
		}
		if expected := stored.Applied.Index + uint64(len(stored.entries)) + 1; entry.GetIndex() != expected {
			return fmt.Errorf("log entry has index %d, expected %d", entry.GetIndex(), expected)
		}
		stored.entries = append(stored.entries, entry)
		return nil
	}
	return fmt.Errorf("group %s has no replica record or an unknown record type", group)
}
