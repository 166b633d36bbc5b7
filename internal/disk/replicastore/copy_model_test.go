package replicastore

import (
	"errors"
	"flag"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/coverage"
)

var crashInterval = flag.Int("crash-interval", 60, "mean number of file operations between two checked power losses of a copy; 1 checks every operation")

const (
	modelStepCount = 50
	// The disk grows from initialBlockCount to copyBlockCount.
	initialBlockCount = 2*ExtentBlockCount + 8
)

// modelExtents are those that entries write. A discard may also cover the extents between them.
var modelExtents = []int64{0, 2, 3, chunkRowCount - 1, chunkRowCount, copyBlockCount / ExtentBlockCount}

// modelHistory is the reference: the committed entries in their order.
type modelHistory []LogEntry

func (h modelHistory) getHead() diskrecord.Stamp {
	if len(h) == 0 {
		return diskrecord.Stamp{}
	}
	return h[len(h)-1].Stamp
}

// getBlock returns the value of a block as of commitPoint.
func (h modelHistory) getBlock(index int64, commitPoint diskrecord.Stamp) Block {
	for _, entry := range slices.Backward(h) {
		if commitPoint.IsBefore(entry.Stamp) {
			continue
		}
		if position, isFound := slices.BinarySearchFunc(entry.Blocks, Block{Index: index}, compareIndexes); isFound {
			return entry.Blocks[position]
		}
		if slices.ContainsFunc(entry.Discards, func(r BlockRange) bool { return r.First <= index && index < r.First+r.Count }) {
			return Block{Index: index, Stamp: entry.Stamp}
		}
	}
	return Block{Index: index}
}

// requireTrueProofs checks that every block which c serves has its value, and returns the number of the others.
func (h modelHistory) requireTrueProofs(t *testing.T, c *Copy, commitPoint diskrecord.Stamp) (unservedCount int) {
	t.Helper()
	for _, extent := range append(slices.Clip(modelExtents), 50) {
		first, end := c.replica.getExtentBounds(extent)
		if first >= end {
			continue
		}
		blocks, err := c.ReadBlocks(commitPoint, first, end-first)
		requireNoError(t, err)
		for _, block := range blocks {
			if !block.IsIntact() {
				unservedCount++
			} else if expected := h.getBlock(block.Index, GetLaterStamp(commitPoint, block.Stamp)); !isSameBlock(block, expected) {
				t.Fatalf("block %d at commit point %s has stamp %s and %d bytes, expected stamp %s and %d bytes",
					block.Index, commitPoint, block.Stamp, len(block.Data), expected.Stamp, len(expected.Data))
			}
		}
	}
	return unservedCount
}

// acknowledgedState is what a copy has reported as durable.
type acknowledgedState struct {
	coverage coverage.Coverage
	// entries has those that Append has acknowledged and that no record has discarded.
	entries map[diskrecord.Stamp]coverage.Interval
}

type powerLoss struct {
	memory       *vfs.MemFS
	acknowledged acknowledgedState
}

// modelHost has one copy on a file system that fails operations, and that is cloned as after a power loss between them.
type modelHost struct {
	t      *testing.T
	memory *vfs.MemFS
	engine *Engine
	// isDamaged is set once the test has corrupted a file.
	isDamaged bool

	mu             sync.Mutex
	random         *rand.Rand
	failingCount   int
	isInjecting    bool
	acknowledged   acknowledgedState
	uncheckedState []powerLoss
}

func (h *modelHost) injectFault(operation errorfs.Op) error {
	h.mu.Lock()
	defer h.mu.Unlock()
	if !h.isInjecting || operation.Kind.ReadOrWrite() == errorfs.OpIsRead {
		return nil
	}
	if h.random.IntN(*crashInterval) == 0 {
		acknowledged := acknowledgedState{h.acknowledged.coverage, maps.Clone(h.acknowledged.entries)}
		h.uncheckedState = append(h.uncheckedState, powerLoss{losePower(h.t, h.memory, h.random), acknowledged})
	}
	if h.failingCount > 0 {
		if h.failingCount--; h.failingCount < 2 {
			return syscall.ENOSPC
		}
	}
	return nil
}

func (h *modelHost) update(modify func()) {
	h.mu.Lock()
	defer h.mu.Unlock()
	modify()
}

func (h *modelHost) startEngine(memory *vfs.MemFS) {
	h.update(func() { h.memory, h.failingCount = memory, 0 })
	var err error
	h.engine, err = Open(newCopyConfig(errorfs.Wrap(memory, errorfs.InjectorFunc(h.injectFault))))
	requireNoError(h.t, err)
}

// getCopy waits until the engine has recovered from an injected failure.
func (h *modelHost) getCopy() *Copy {
	for {
		c, err := h.engine.CreateCopy(h.t.Context(), 1, initialBlockCount*BlockSize)
		if err == nil {
			return c
		}
		requireError(h.t, err, ErrStorageFailed)
		time.Sleep(recoveryInterval)
	}
}

// recordOutcome takes the result of an operation of c, which may fail only for an injected failure.
func (h *modelHost) recordOutcome(c *Copy, err error) {
	if err != nil && !errors.Is(err, ErrStorageFailed) {
		h.t.Errorf("unexpected error: %v", err)
	}
	if status, err := c.GetStatus(); err == nil && !status.IsReadOnly {
		h.update(func() { h.acknowledged.coverage = h.acknowledged.coverage.Merge(status.Coverage) })
	}
}

func (h *modelHost) requireAcknowledgedState(c *Copy, expected acknowledgedState) {
	status := getCopyStatus(h.t, c)
	if !status.Coverage.Includes(expected.coverage) {
		h.t.Fatalf("coverage is %v after %v was reported", status.Coverage, expected.coverage)
	}
	for stamp, interval := range expected.entries {
		if _, err := c.ReadEntry(stamp); err != nil && !status.Coverage.HasInterval(interval) {
			h.t.Fatalf("acknowledged entry %s is not in coverage %v: %v", stamp, status.Coverage, err)
		}
	}
}

// delayedOffer is an offer in transit.
type delayedOffer struct {
	target  *modelHost
	request FillRequest
	offer   Offer
}

// copyModel runs the writers of one disk against three copies, each of which misses some messages.
type copyModel struct {
	t       *testing.T
	random  *rand.Rand
	hosts   []*modelHost
	history modelHistory
	// record is that of the open log, and inFlight has the entries of its writer after the commit point.
	record   diskrecord.Record
	inFlight []LogEntry
	// issued has all entries, including the discarded ones, and records all states of the record.
	issued  []LogEntry
	records []diskrecord.Record
	offers  []delayedOffer
}

func drawElement[Element any](random *rand.Rand, elements []Element) Element {
	return elements[random.IntN(len(elements))]
}

func (m *copyModel) drawEntry() LogEntry {
	previous := append(slices.Clip(m.history), m.inFlight...).getHead()
	entry, blockCount := LogEntry{Stamp: m.record.Log.Writer.GetStampAfter(previous), Previous: previous}, m.record.SizeBytes/BlockSize
	drawBlock := func() int64 {
		return min(drawElement(m.random, modelExtents)*ExtentBlockCount+drawElement(m.random, []int64{0, 0, 1, 7, 39, 127}), blockCount-1)
	}
	var indexes []int64
	for range 1 + m.random.IntN(3) {
		switch first := drawBlock(); m.random.IntN(10) {
		case 0, 1:
			first -= first % ExtentBlockCount
			indexes = append(indexes, listIndexes(first, min(first+drawElement(m.random, []int64{50, ExtentBlockCount, ExtentBlockCount}), blockCount))...)
		case 2:
			entry.Discards = append(entry.Discards, BlockRange{First: first, Count: max(drawBlock()+1-first, 1), Stamp: entry.Stamp})
		default:
			indexes = append(indexes, first)
		}
	}
	slices.Sort(indexes)
	for _, index := range slices.Compact(indexes) {
		entry.Blocks = append(entry.Blocks, makeBlock(index, entry.Stamp))
	}
	return entry
}

// deliverEntry returns the operation, so that several can run concurrently.
func (m *copyModel) deliverEntry(host *modelHost, entry LogEntry) func() {
	c, writer, commitPoint, sizeBytes := host.getCopy(), m.record.Log.Writer, m.history.getHead(), m.record.SizeBytes
	mustKeep := entry.Stamp.GetWriter() == writer
	return func() {
		c.Grow(sizeBytes)
		err := c.Append(m.t.Context(), writer, commitPoint, entry)
		if host.recordOutcome(c, err); err == nil && mustKeep {
			host.update(func() { host.acknowledged.entries[entry.Stamp] = entry.GetInterval() })
		}
	}
}

func (m *copyModel) mergeOffer(delayed delayedOffer) func() {
	c := delayed.target.getCopy()
	return func() { delayed.target.recordOutcome(c, c.MergeOffer(m.t.Context(), delayed.request, delayed.offer)) }
}

// writeEntries delivers new entries and delayed offers concurrently, and commits some of the entries in flight.
func (m *copyModel) writeEntries() {
	var operations []func()
	for range m.random.IntN(5 - len(m.inFlight)) {
		entry := m.drawEntry()
		m.inFlight, m.issued = append(m.inFlight, entry), append(m.issued, entry)
		operations = append(operations, m.deliverEntry(m.hosts[0], entry))
		for _, host := range m.hosts[1:] {
			if m.random.IntN(2) == 0 {
				operations = append(operations, m.deliverEntry(host, entry))
			}
		}
	}
	for len(m.offers) > 0 && m.random.IntN(3) > 0 {
		operations, m.offers = append(operations, m.mergeOffer(m.offers[0])), m.offers[1:]
	}
	var running sync.WaitGroup
	for _, operation := range operations {
		running.Go(operation)
	}
	running.Wait()
	committedCount := m.random.IntN(len(m.inFlight) + 1)
	m.history, m.inFlight = append(m.history, m.inFlight[:committedCount]...), m.inFlight[committedCount:]
}

// replaceWriter discards the entries in flight.
func (m *copyModel) replaceWriter() {
	for _, host := range m.hosts {
		for _, discarded := range m.inFlight {
			host.update(func() { delete(host.acknowledged.entries, discarded.Stamp) })
		}
	}
	m.inFlight, m.record.Ends = nil, append(slices.Clip(m.record.Ends), m.history.getHead())
	m.record.Log.Writer.AttachCount++
	m.record.Log.Start = m.history.getHead()
	if m.random.IntN(2) == 0 {
		m.record.SizeBytes = copySizeBytes
	}
	m.records = append(m.records, m.record)
}

func (m *copyModel) readOffer(target, source *modelHost) {
	c := target.getCopy()
	needed, err := listNeededWrites(c)
	if needed = needed.SelectBlocks(drawElement(m.random, []int64{0, 0, 0, 5, 3 * ExtentBlockCount}), coverage.EndOfDisk); err != nil || len(needed) == 0 {
		return
	}
	if m.random.IntN(3) == 0 {
		latest := needed[0].Stamps[len(needed[0].Stamps)-1]
		needed = needed.Intersect(coverage.NewDiskSet(latest))
	}
	request := c.RequestFill(needed, drawElement(m.random, []int64{BlockSize, MaxOfferBytes}))
	if offer, err := transferOffer(source.getCopy(), request); err == nil {
		m.offers = append(m.offers, delayedOffer{target, request, offer})
	}
}

// corruptExtent damages a block or the stored entry page of an extent.
func (m *copyModel) corruptExtent(host *modelHost) {
	r := host.getCopy().replica
	r.mu.RLock()
	defer r.mu.RUnlock()
	if extent := drawElement(m.random, modelExtents); extent < r.GetExtentCount() && r.table.getRow(extent).Slot != noSlot {
		file, offset := r.files.locatePage(r.table.getRow(extent))
		if m.random.IntN(2) == 0 {
			file, offset = r.files.locateSlot(r.table.getRow(extent).Slot)
			offset += getOffsetInSlot(m.random.Int64N(2))
		}
		host.isDamaged = true
		_ = file.writeRange([]byte("corrupt"), offset+100) // An injected failure only omits the damage.
	}
}

func (m *copyModel) runStep() {
	host := drawElement(m.random, m.hosts)
	switch c := host.getCopy(); m.random.IntN(16) {
	case 0:
		m.replaceWriter()
	case 1:
		host.recordOutcome(c, c.ApplyRecord(m.t.Context(), drawElement(m.random, m.records)))
	case 2:
		host.recordOutcome(c, c.Probe(m.record.Log.Writer, m.history.getHead()))
	case 3:
		if len(m.issued) > 0 {
			m.deliverEntry(host, drawElement(m.random, m.issued))()
		}
	case 4:
		crashed := losePower(m.t, host.memory, m.random)
		host.engine.Close()
		m.checkPowerLosses(host)
		host.startEngine(crashed)
		host.requireAcknowledgedState(host.getCopy(), host.acknowledged)
	case 5:
		host.update(func() { host.failingCount = 1 + m.random.IntN(20) })
	case 6:
		m.corruptExtent(m.hosts[2])
	case 7:
		host.engine.RequestTableCommit()
		host.recordOutcome(c, c.CloseOverwrittenHoles(m.t.Context()))
	case 8, 9, 10:
		m.readOffer(host, drawElement(m.random, m.hosts))
	default:
		m.writeEntries()
	}
	synctest.Wait()
}

// checkPowerLosses opens each clone of the host's files.
func (m *copyModel) checkPowerLosses(host *modelHost) {
	var losses []powerLoss
	host.update(func() { losses, host.uncheckedState = host.uncheckedState, nil })
	for _, loss := range losses {
		c := openCopy(m.t, loss.memory, BlockSize)
		host.requireAcknowledgedState(c, loss.acknowledged)
		m.checkCopy(host, c)
		c.replica.engine.Close()
	}
}

func (m *copyModel) checkCopy(host *modelHost, c *Copy) {
	m.history.requireTrueProofs(m.t, c, m.history.getHead())
	held := getCopyStatus(m.t, c).Coverage
	unservedCount := m.history.requireTrueProofs(m.t, c, held.Applied)
	if !host.isDamaged && (c.replica.GetDamagedExtentCount() > 0 || unservedCount > 0 && len(held.Holes) == 0) {
		m.t.Fatalf("a copy without injected damage has %d damaged extents and %d unserved blocks with coverage %v", c.replica.GetDamagedExtentCount(), unservedCount, held)
	}
}

// requireConvergence redelivers the history to the first host, and fills the others from it.
func (m *copyModel) requireConvergence() {
	m.replaceWriter()
	for _, host := range m.hosts {
		host.update(func() { host.isInjecting = false })
	}
	for _, entry := range m.history {
		m.deliverEntry(m.hosts[0], entry)()
		requireNoError(m.t, m.hosts[0].getCopy().ApplyRecord(m.t.Context(), m.record))
	}
	for _, host := range m.hosts {
		c := host.getCopy()
		requireNoError(m.t, c.ApplyRecord(m.t.Context(), m.record))
		for extent := range c.replica.GetExtentCount() {
			_, err := c.VerifyExtent(extent)
			requireNoError(m.t, err)
		}
		fillCopy(m.t, c, m.hosts[0].getCopy())
		status := getCopyStatus(m.t, c)
		if unservedCount := m.history.requireTrueProofs(m.t, c, m.history.getHead()); unservedCount+len(status.Pending)+len(status.Coverage.Holes) > 0 || status.DamagedExtentCount > 0 {
			m.t.Fatalf("%d blocks are not served after a fill from a complete copy; status %+v", unservedCount, status)
		}
		requireNoLeakedSlot(m.t, c)
	}
}

// requireNoLeakedSlot takes an idle copy without pending entries.
func requireNoLeakedSlot(t *testing.T, c *Copy) {
	t.Helper()
	r := c.replica
	r.engine.RequestTableCommit()
	synctest.Wait()
	usedCount, expectedCount := 0, 0
	for index := range r.slots.files {
		usedCount += int(r.slots.files[index].used.Count())
	}
	for _, value := range r.table.iterateRows(0, r.GetExtentCount()) {
		if value.Slot != noSlot {
			expectedCount++
		}
	}
	if usedCount != expectedCount {
		t.Fatalf("%d slots are in use, expected the %d of the table", usedCount, expectedCount)
	}
}

func TestCopiesMatchTheHistoryAcrossPowerLossesFailuresAndDamage(t *testing.T) {
	runSeeds(t, func(t *testing.T, random *rand.Rand) {
		m := &copyModel{t: t, random: random}
		m.record.SizeBytes, m.record.Log = initialBlockCount*BlockSize, diskrecord.Log{Writer: testWriter, Members: []diskrecord.Member{{Host: 1}}}
		m.records = append(m.records, m.record)
		for range 3 {
			host := &modelHost{t: t, random: rand.New(rand.NewPCG(random.Uint64(), 0)), isInjecting: true}
			host.acknowledged.entries = map[diskrecord.Stamp]coverage.Interval{}
			host.startEngine(vfs.NewCrashableMem())
			defer func() { host.engine.Close() }()
			m.hosts = append(m.hosts, host)
		}
		for step := range modelStepCount {
			if m.runStep(); t.Failed() {
				t.Fatalf("failed at step %d", step)
			}
			for _, host := range m.hosts {
				m.checkPowerLosses(host)
			}
			host := drawElement(random, m.hosts)
			m.checkCopy(host, host.getCopy())
		}
		m.requireConvergence()
	})
}
