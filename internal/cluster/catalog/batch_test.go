package catalog

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/netip"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/membership"
	"evac/internal/cluster/multiraft"
	"evac/internal/cluster/ownership/vmrecord"
)

func newTestShard() shardState {
	return shardState{State: multiraft.NewState(nil), commandTime: time.Unix(1, 0)}
}

func newTestSummary(id ids.VMID) Summary {
	address := netip.AddrFrom4([4]byte{10, 0, byte(id >> 8), byte(id)})
	record := vmrecord.NewRecord(id, vmrecord.Spec{Name: fmt.Sprint("vm-", uint64(id))}, address, vmrecord.Owner{Host: 1}, time.Unix(1, 0))
	return Summary{Record: record, Voters: []ids.HostID{1, 2, 3}}
}

func TestBatcherJoinsSummariesAndReturnsEachResult(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const removedVM, summaryCount = 7, maxBatchLength + 10
		shard := newTestShard()
		for id := range ids.VMID(1000) {
			shard.putEntry(Entry{Summary: newTestSummary(id + 1)})
		}
		shard.addTombstone(removedVM)
		var mu sync.Mutex
		proposalCount := 0
		propose := func(_ context.Context, data []byte) ([]byte, error) {
			mu.Lock()
			defer mu.Unlock()
			proposalCount++
			return Machine{}.Apply(shard.State, data)
		}
		var b batcher
		submit := func(id ids.VMID) {
			rejection, err := b.submitSummary(t.Context(), newTestSummary(id), propose)
			if err != nil || (rejection != nil) != (id == removedVM) || rejection != nil && !errors.Is(rejection, ErrRemoved) {
				t.Errorf("VM %d: rejection %v, error %v; expected only ErrRemoved for VM %d", id, rejection, err, removedVM)
			}
		}
		start := time.Now()
		if submit(1000); time.Since(start) != 0 {
			t.Errorf("the first summary waited %v, expected no delay", time.Since(start))
		}
		var calls sync.WaitGroup
		for id := range ids.VMID(summaryCount) {
			calls.Go(func() { submit(id + 1) })
		}
		calls.Wait()
		if proposalCount != 3 || shard.getCounter(nextEventKey) != summaryCount {
			t.Errorf("%d proposals stored %d events, expected 3 and %d", proposalCount, shard.getCounter(nextEventKey), summaryCount)
		}
		errNoQuorum := errors.New("no quorum")
		_, err := b.submitSummary(t.Context(), newTestSummary(1), func(context.Context, []byte) ([]byte, error) { return nil, errNoQuorum })
		if !errors.Is(err, errNoQuorum) {
			t.Errorf("a failed proposal returned %v, expected %v", err, errNoQuorum)
		}
	})
}

func TestTrimmedRecordHasTheSameEffect(t *testing.T) {
	first := newTestSummary(1)
	second := first
	second.Record.Revision++
	second.Record.Events = append(first.Record.Events[:1:1], vmrecord.Event{Sequence: first.Record.Events[0].Sequence + 1, Epoch: 1})
	third := second
	third.Voters, third.ConfigIndex = []ids.HostID{2, 3, 4}, 9

	full, trimmed := newTestShard(), newTestShard()
	full.putEntry(Entry{Summary: first})
	trimmed.putEntry(Entry{Summary: first})
	readValues := func(s shardState) map[string]string {
		values := map[string]string{}
		s.Scan("", func(key string, value []byte) bool { values[key] = string(value); return true })
		return values
	}
	for index, summary := range []Summary{first, second, third, first} {
		fullErr := full.publishSummary(summary)
		summary.Record = trimmed.trimRecord(summary.Record)
		if err := errors.Join(fullErr, trimmed.publishSummary(summary)); err != nil || !maps.Equal(readValues(full), readValues(trimmed)) {
			t.Fatalf("summary %d: the states differ, or the error is not nil: %v", index, err)
		}
		if expectedCount := []int{1, 1, 0, 0}[index]; len(summary.Record.Events) != expectedCount {
			t.Errorf("summary %d keeps %d events, expected %d", index, len(summary.Record.Events), expectedCount)
		}
	}
	third.Record = trimmed.trimRecord(third.Record)
	if err := newTestShard().publishSummary(third); !errors.Is(err, errUnconfirmed) {
		t.Errorf("an emptied record without an entry returned %v, expected errUnconfirmed", err)
	}
}

func TestCollectorsSpreadOverHostsThatHoldAllShards(t *testing.T) {
	fleet, shardCounts := membership.NewStatic(), map[ids.HostID]int{}
	members := fleet.Join(membership.Member{ID: 1, CatalogShards: 1<<ShardCount - 1, Leaving: true})
	for host := range ids.HostID(4) {
		fleet.Join(membership.Member{ID: 2 + host, CatalogShards: 1<<ShardCount - 1})
	}
	for shard := range Shard(ShardCount) {
		collector, _ := chooseCollector(members, shard)
		shardCounts[collector]++
	}
	if expected := map[ids.HostID]int{2: 4, 3: 4, 4: 4, 5: 4}; !maps.Equal(shardCounts, expected) {
		t.Errorf("hosts collect for %v shards, expected %v", shardCounts, expected)
	}
}
