package repair

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/cluster/hoststate"
	"evac/internal/cluster/liveness"
	"evac/internal/cluster/membership"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/cluster/placement/copyrank"
	"evac/internal/disk/checkpoint"
	"evac/internal/disk/checkpointer"
	"evac/internal/disk/diskpeers"
	"evac/internal/disk/replicastore"
	"evac/internal/network/transport"
	"evac/internal/network/transport/simnet"
)

// noCheckpoints is the Checkpoints of a cluster without an object store.
type noCheckpoints struct{ Checkpoints }

func (noCheckpoints) HasObjectStore() bool                  { return false }
func (noCheckpoints) GetReadFailure() *checkpointer.Failure { return nil }
func (noCheckpoints) ReleaseReader() *checkpoint.Reader     { return nil }

func startNode(t *testing.T, network *simnet.Network, members *membership.Static, host ids.HostID) diskpeers.Node {
	peers, err := network.NewTransport(host)
	if err != nil {
		t.Fatal(err)
	}
	monitor := liveness.New(peers, ids.New[ids.Incarnation]())
	t.Cleanup(func() {
		monitor.Close()
		peers.Close()
	})
	directory := members.Join(membership.Member{ID: host, Role: membership.RoleAgent})
	return diskpeers.Node{Transport: peers, Hosts: hoststate.View{Members: directory, Liveness: monitor}, Logger: slog.New(slog.DiscardHandler)}
}

// TestFillOverSeveralStreams runs a Filler against a sender. The record's checkpoint makes it expect a large job. brokenIndex, unless it is
// negative, is the stream that the source closes after the first offers.
func TestFillOverSeveralStreams(t *testing.T) {
	const extentCount, sizeBytes = 96, 96 * replicastore.ExtentBytes
	var extents []int64
	for extent := range int64(extentCount) {
		extents = append(extents, extent)
	}
	for _, brokenIndex := range []int{-1, 0, maxStreamCount - 1} {
		t.Run(fmt.Sprint("brokenIndex=", brokenIndex), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				network, members, engine := simnet.New(1), membership.NewStatic(), openEngine(t, sizeBytes)
				t.Cleanup(network.Close)
				network.SetLatency(time.Millisecond, 20*time.Millisecond)
				source, receiver := startNode(t, network, members, 1), startNode(t, network, members, 2)
				original, target := createCopyInEngine(t, engine, sizeBytes, extents...), createCopy(t, sizeBytes)

				fills := NewReceiver(receiver)
				var mu sync.Mutex
				var streams []*transport.Stream
				ServeFills(t.Context(), source, engine)
				server := &sender{ctx: t.Context(), node: source, engine: engine, slots: copyrank.NewOutgoingLimiter()}
				source.Transport.HandleStream(streamName, func(from ids.HostID, stream *transport.Stream) {
					mu.Lock()
					if streams = append(streams, stream); len(streams) == maxStreamCount && brokenIndex >= 0 {
						broken := streams[brokenIndex]
						// The other requests follow the first answer. After a fixed delay, all of them could have been answered.
						go func() {
							for isActive := true; isActive && fills.GetReceivedBytes() == 0; {
								isActive = workqueue.SleepWhileActive(t.Context(), 100*time.Microsecond)
							}
							broken.Close()
						}()
					}
					mu.Unlock()
					server.handleStream(from, stream)
				})

				record := diskrecord.NewLogRecord(sizeBytes, []ids.HostID{1, 2})
				record.Checkpoints.Latest.StoredBytes = 100 * maxStreamCount * minStreamBytes
				filler := fills.NewFiller(1, func() diskrecord.Record { return record }, noCheckpoints{})
				defer filler.Close()
				ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
				defer cancel()
				for outcome, err := Delayed, error(nil); outcome != Complete; {
					if outcome, err = filler.RunPass(ctx, target); ctx.Err() != nil || err != nil && brokenIndex < 0 {
						t.Fatalf("the pass has the outcome %d and the error %v", outcome, err)
					}
				}
				mu.Lock()
				defer mu.Unlock()
				if len(streams) < maxStreamCount || (len(streams) > maxStreamCount) != (brokenIndex >= 0) {
					t.Errorf("the fill has opened %d streams, expected %d, and more only after a failure", len(streams), maxStreamCount)
				}
				requireEqualCopies(t, original, target)
			})
		})
	}
}

func requireEqualCopies(t *testing.T, original, target *replicastore.Copy) {
	for first := int64(0); first < original.GetSizeBytes()/replicastore.BlockSize; first += replicastore.ExtentBlockCount {
		expected, expectedErr := original.ReadBlocks(testStamp, first, replicastore.ExtentBlockCount)
		actual, err := target.ReadBlocks(testStamp, first, replicastore.ExtentBlockCount)
		if expectedErr != nil || err != nil || !slices.EqualFunc(expected, actual, func(a, b replicastore.Block) bool {
			return b.IsIntact() && a.Stamp == b.Stamp && bytes.Equal(a.Data, b.Data)
		}) {
			t.Fatalf("the extent of block %d differs; the reads return %v and %v", first, expectedErr, err)
		}
	}
}
