package migration

import (
	"bytes"
	"context"
	"encoding/binary"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"evac/internal/base/ids"
	"evac/internal/memory"
	"evac/internal/network/linksched"
	"evac/internal/network/transport/simnet"
)

// guestSpecification describes a simulated guest. The first networkPageCount pages stand for TCP
// state, which a network thread rewrites on every request.
type guestSpecification struct {
	pageCount int
	// The fractions of zero and compressible pages; the rest is random.
	zeroFraction, compressibleFraction float64
	workingSetFraction                 float64
	pagesPerSecond                     float64
	// writeBytes, if not zero, is how much of a page the running guest changes per write.
	writeBytes int
}

const (
	networkPageCount = 6
	requestInterval  = 10 * time.Millisecond
)

// simulatedGuest keeps a reference copy of its memory.
type simulatedGuest struct {
	t             testing.TB
	specification guestSpecification
	reference     []byte
	// Each thread has its own random source and writes its own pages.
	writerRandom, networkRandom *rand.Rand
	workingSet                  []int
	region                      *memory.Region
	throttlePercent             atomic.Int64
	stop                        context.CancelFunc
	threads                     sync.WaitGroup
	// These fields belong to the network thread while the guest runs.
	lastReplyTime time.Time
	maxReplyGap   time.Duration
}

func (g *simulatedGuest) writePage(random *rand.Rand, page int, kind float64) error {
	content := g.reference[page*memory.PageSize:][:memory.PageSize]
	if length := g.specification.writeBytes; length > 0 && g.stop != nil {
		offset := random.IntN(memory.PageSize - length + 1)
		for index := range length {
			content[offset+index] = byte(random.Uint32())
		}
		return g.region.WriteAsGuest(int64(page*memory.PageSize+offset), content[offset:][:length])
	}
	clear(content)
	randomLength := memory.PageSize
	if kind < g.specification.zeroFraction {
		randomLength = 0
	} else if kind < g.specification.zeroFraction+g.specification.compressibleFraction {
		randomLength = memory.PageSize / 3
	}
	for index := 0; index < randomLength; index += 8 {
		binary.LittleEndian.PutUint64(content[index:], random.Uint64())
	}
	return g.region.WriteAsGuest(int64(page)*memory.PageSize, content)
}

func (g *simulatedGuest) resume(region *memory.Region) {
	ctx, cancel := context.WithCancel(context.Background())
	g.region, g.stop = region, cancel
	g.threads.Go(func() {
		var credit float64
		for ; ctx.Err() == nil; time.Sleep(2 * time.Millisecond) {
			credit += g.specification.pagesPerSecond / 500 * float64(100-g.throttlePercent.Load()) / 100
			for ; credit >= 1 && ctx.Err() == nil; credit-- {
				if g.writePage(g.writerRandom, g.workingSet[g.writerRandom.IntN(len(g.workingSet))], g.writerRandom.Float64()) != nil {
					return
				}
			}
		}
	})
	g.threads.Go(func() {
		for ctx.Err() == nil {
			err := region.ReadAsGuest(int64(g.workingSet[g.networkRandom.IntN(len(g.workingSet))])*memory.PageSize, make([]byte, 1))
			for page := 0; page < networkPageCount && err == nil; page++ {
				err = g.writePage(g.networkRandom, page, 1)
			}
			if err != nil {
				return
			}
			g.maxReplyGap, g.lastReplyTime = max(g.maxReplyGap, time.Since(g.lastReplyTime)), time.Now()
			select {
			case <-time.After(requestInterval):
			case <-ctx.Done():
			}
		}
	})
}

func (g *simulatedGuest) pause() {
	g.stop()
	g.threads.Wait()
}

func (g *simulatedGuest) verifyMemory() {
	g.t.Helper()
	g.pause()
	content := make([]byte, memory.PageSize)
	for page := range g.specification.pageCount {
		requireSuccess(g.t, g.region.ReadAsGuest(int64(page)*memory.PageSize, content))
		if !bytes.Equal(content, g.reference[page*memory.PageSize:][:memory.PageSize]) {
			g.t.Fatalf("page %d differs from its last write", page)
		}
	}
}

// simulation is three hosts and one guest in a synctest bubble.
type simulation struct {
	t          testing.TB
	ctx        context.Context
	network    *simnet.Network
	engines    map[ids.HostID]*Engine
	schedulers map[ids.HostID]*linksched.Scheduler
	guest      *simulatedGuest
	host       ids.HostID
	epoch      ids.Epoch
}

func startSimulation(t testing.TB, seed uint64, linkRate int64, options Options, specification guestSpecification) *simulation {
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
	t.Cleanup(cancel)
	s := &simulation{t: t, ctx: ctx, network: simnet.New(seed), engines: map[ids.HostID]*Engine{}, schedulers: map[ids.HostID]*linksched.Scheduler{}, host: 1}
	for host := ids.HostID(1); host <= 3; host++ {
		s.schedulers[host] = linksched.New(linkRate)
		t.Cleanup(s.schedulers[host].Close)
		hostTransport, err := s.network.NewPacedTransport(host, s.schedulers[host])
		requireSuccess(t, err)
		s.engines[host] = NewEngine(Config{Transport: hostTransport, Options: options})
		t.Cleanup(func() {
			if pageCount := s.engines[host].inFlightPageCount.Load(); pageCount != 0 {
				t.Errorf("host %d counts %d pages in flight after its senders have closed", host, pageCount)
			}
		})
	}
	t.Cleanup(s.network.Close)
	s.guest = s.bootGuest(seed, specification)
	return s
}

func (s *simulation) createRegion(pageCount int) *memory.Region {
	region := memory.NewSimulatedRegion(int64(pageCount) * memory.PageSize)
	s.t.Cleanup(func() { _ = region.Close() })
	return region
}

func (s *simulation) bootGuest(seed uint64, specification guestSpecification) *simulatedGuest {
	guest := &simulatedGuest{
		t: s.t, specification: specification, reference: make([]byte, specification.pageCount*memory.PageSize),
		writerRandom: rand.New(rand.NewPCG(seed, 1)), networkRandom: rand.New(rand.NewPCG(seed, 2)), lastReplyTime: time.Now(),
	}
	// Cleanups run in reverse order, so the regions are closed first, which unblocks the threads.
	s.t.Cleanup(guest.pause)
	guest.region = s.createRegion(specification.pageCount)
	for page := networkPageCount; page < specification.pageCount; page++ {
		if kind := guest.writerRandom.Float64(); kind >= specification.zeroFraction {
			requireSuccess(s.t, guest.writePage(guest.writerRandom, page, kind))
		}
		if page == networkPageCount || guest.writerRandom.Float64() < specification.workingSetFraction {
			guest.workingSet = append(guest.workingSet, page)
		}
	}
	guest.resume(guest.region)
	return guest
}

type simulatedAttempt struct {
	*simulation
	key      Key
	target   ids.HostID
	region   *memory.Region
	sender   *Sender
	receiver *Receiver
}

func (s *simulation) startAttempt(target ids.HostID, options SenderOptions) *simulatedAttempt {
	return s.startAttemptInto(s.createRegion(s.guest.specification.pageCount), target, options)
}

func (s *simulation) startAttemptInto(region *memory.Region, target ids.HostID, options SenderOptions) *simulatedAttempt {
	s.epoch++
	a := &simulatedAttempt{simulation: s, key: Key{VM: 7, Epoch: s.epoch}, target: target, region: region}
	options.Throttle = func(fraction float64) { s.guest.throttlePercent.Store(int64(fraction * 100)) }
	a.receiver = s.engines[target].Receive(a.key, a.region)
	a.sender = s.engines[s.host].NewSender(a.key, target, s.guest.region, options)
	s.t.Cleanup(a.closeTransfer)
	return a
}

func (a *simulatedAttempt) closeTransfer() {
	a.sender.Close()
	a.receiver.Close()
}

func (a *simulatedAttempt) precopyFor(duration time.Duration) {
	ctx, cancel := context.WithTimeout(a.ctx, duration)
	defer cancel()
	if err := a.sender.Precopy(ctx); ctx.Err() == nil {
		requireSuccess(a.t, err)
	}
}

func (a *simulatedAttempt) handOff() Handoff {
	a.guest.pause()
	requireSuccess(a.t, a.sender.Finalize(a.ctx, []byte("state")))
	handoff, err := a.receiver.WaitUntilResumable(a.ctx)
	requireSuccess(a.t, err)
	return handoff
}

// cutOver includes the time of a commit.
func (a *simulatedAttempt) cutOver() Handoff {
	handoff := a.handOff()
	time.Sleep(2 * time.Millisecond)
	a.receiver.Activate()
	a.host = a.target
	a.guest.resume(a.region)
	return handoff
}

func (a *simulatedAttempt) waitUntilComplete() {
	requireSuccess(a.t, a.receiver.WaitUntilComplete(a.ctx))
	a.receiver.Close()
	requireSuccess(a.t, a.sender.WaitUntilComplete(a.ctx))
	a.sender.Close()
}

// outcome describes one migration in virtual time.
type outcome struct {
	// ratio is the duration divided by non-zero memory / link rate.
	ratio       float64
	sentRatio   float64
	maxReplyGap time.Duration
	postcopy    bool
}

func (s *simulation) migrateGuest(target ids.HostID, options SenderOptions) outcome {
	nonZeroBytes, start := float64(s.guest.region.GetProfile().NonZeroBytes), time.Now()
	attempt := s.startAttempt(target, options)
	requireSuccess(s.t, attempt.sender.Precopy(s.ctx))
	handoff := attempt.cutOver()
	attempt.waitUntilComplete()
	result := outcome{
		ratio:     time.Since(start).Seconds() / (nonZeroBytes / float64(s.engines[1].getLinkRate())),
		sentRatio: float64(attempt.sender.GetProgress().SentBytes) / nonZeroBytes,
		postcopy:  handoff.Postcopy,
	}
	time.Sleep(2 * requestInterval)
	s.guest.verifyMemory()
	result.maxReplyGap, s.guest.maxReplyGap = s.guest.maxReplyGap, 0
	s.guest.resume(s.guest.region)
	return result
}
