//go:build cluster

package qemu

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"strconv"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"evac/test/qemu/keyvalue"
)

const (
	// requestsPerBatch requests per shard and probeInterval are 2,400 per second.
	requestsPerBatch = 3
	writeFraction    = 0.1
	zipfExponent     = 0.99
	// scatterFactor is a prime above any key count, so it maps the ranks to distinct keys all over the heap.
	scatterFactor = 2654435761
)

// storeLoad is a client of storeserver with one connection per shard. It checks every reply.
type storeLoad struct {
	b        *testing.B
	control  *lineClient
	keyCount uint32
	shards   []*shardLoad
	stop     func() error
	// startTime is when the load last started.
	startTime time.Time

	mu      sync.Mutex
	current loadStatistics
}

type loadStatistics struct {
	// gap is the longest time between two replies on one connection.
	gap          time.Duration
	requestCount int
}

type shardLoad struct {
	index       uint32
	connection  *lineClient
	client      *keyvalue.Client
	random      *rand.Rand
	generations []uint32
}

func connectStore(b *testing.B, address string, keyCount uint32) *storeLoad {
	l := &storeLoad{b: b, control: connectClient(b, address, strconv.Itoa(keyvalue.ControlPort)), keyCount: keyCount}
	for index := range uint32(keyvalue.ShardCount) {
		connection := connectClient(b, address, fmt.Sprint(keyvalue.FirstShardPort+index))
		l.shards = append(l.shards, &shardLoad{
			index: index, connection: connection, client: keyvalue.NewClient(connection.connection),
			random: rand.New(rand.NewPCG(1, uint64(index))), generations: make([]uint32, keyCount),
		})
	}
	return l
}

func (l *storeLoad) fillStore() error {
	reply, err := l.control.exchangeLine("fill %d", l.keyCount)
	return expect(reply == "0", "fill got %q and error %v", reply, err)
}

// drawKey inverts the continuous approximation of Zipf's distribution.
func (s *shardLoad) drawKey() uint32 {
	keyCount := len(s.generations)
	rank := math.Pow(1+s.random.Float64()*(math.Pow(float64(keyCount), 1-zipfExponent)-1), 1/(1-zipfExponent))
	return uint32(int(rank) * scatterFactor % keyCount)
}

func (s *shardLoad) exchangeBatch() error {
	var versions [requestsPerBatch]keyvalue.Version
	var isWrite [requestsPerBatch]bool
	for index := range versions {
		key := s.drawKey()
		if isWrite[index] = s.random.Float64() < writeFraction; isWrite[index] {
			s.generations[key]++
		}
		if versions[index] = (keyvalue.Version{Shard: s.index, Key: key, Generation: s.generations[key]}); isWrite[index] {
			s.client.QueueSet(versions[index])
		} else {
			s.client.QueueGet(key)
		}
	}
	_ = s.connection.connection.SetDeadline(time.Now().Add(waitTimeout))
	err := s.client.Flush()
	for index := 0; index < requestsPerBatch && err == nil; index++ {
		var version keyvalue.Version
		if isWrite[index] {
			err = s.client.ReadSetReply()
		} else if version, err = s.client.ReadGetReply(s.index, versions[index].Key); err == nil {
			err = expect(version == versions[index], "got %+v, expected %+v", version, versions[index])
		}
	}
	return err
}

func (l *storeLoad) startLoad() {
	ctx, cancel := context.WithCancel(l.b.Context())
	var group errgroup.Group
	for _, shard := range l.shards {
		group.Go(func() error {
			ticker := time.NewTicker(probeInterval)
			defer ticker.Stop()
			for lastReplyTime := time.Now(); ctx.Err() == nil; <-ticker.C {
				if err := shard.exchangeBatch(); err != nil {
					return err
				}
				gap := time.Since(lastReplyTime)
				lastReplyTime = lastReplyTime.Add(gap)
				l.mu.Lock()
				l.current = loadStatistics{gap: max(l.current.gap, gap), requestCount: l.current.requestCount + requestsPerBatch}
				l.mu.Unlock()
			}
			return nil
		})
	}
	l.startTime, l.stop = time.Now(), func() error {
		cancel()
		return group.Wait()
	}
}

// takeStatistics returns the statistics since the previous call.
func (l *storeLoad) takeStatistics() (statistics loadStatistics) {
	l.mu.Lock()
	defer l.mu.Unlock()
	statistics, l.current = l.current, loadStatistics{}
	return statistics
}

// verifyStore requires that every key has its last acknowledged value. The load must be stopped.
func (l *storeLoad) verifyStore() {
	var checksum uint64
	for _, shard := range l.shards {
		for key, generation := range shard.generations {
			checksum += keyvalue.Version{Shard: shard.index, Key: uint32(key), Generation: generation}.ComputeHash()
		}
	}
	l.control.requireReply(fmt.Sprint(checksum), "verify %d", l.keyCount)
}
