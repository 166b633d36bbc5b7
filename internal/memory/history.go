package memory

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"time"

	"github.com/klauspost/compress/s2"
)

// The write score of a page is the logarithm of an exponentially decaying count of the scans
// that found it written: score = 128 + 16*log2(count). One write gives 128, a doubled count adds
// 16, and the score falls by 1 every 2 s, to a minimum of 1. Score 0 means that the page was
// never written after it was first populated.
const (
	singleWriteScore   = 128
	scorePerDoubling   = 16
	scoreDecayInterval = 2 * time.Second
	// workingSetScore is the score of a page that was written once, about a minute ago.
	workingSetScore = 96

	historyVersion     = 2
	historyHeaderBytes = 9
	// dirtyRateTimeConstant is the averaging period of the dirty rate.
	dirtyRateTimeConstant = 4 * time.Second
	// selectionRangePages bounds the work of one SelectPages call under the region's mutex.
	selectionRangePages = 1 << 16
)

// scoreAfterWrite maps a score to the score of a count that is greater by one.
var scoreAfterWrite = func() (table [256]uint8) {
	for score := range table {
		count := math.Exp2(float64(score-singleWriteScore)/scorePerDoubling) + 1
		table[score] = uint8(min(255, math.Ceil(singleWriteScore+scorePerDoubling*math.Log2(count)-0.1)))
	}
	return table
}()

// history is guarded by Region.mu.
type history struct {
	scores           []uint8
	lastScanTime     time.Time
	lastDecayTime    time.Time
	lastRewriteCount int
	// idleScanCount counts the consecutive scans that found the guest idle.
	idleScanCount       int
	dirtyPagesPerSecond float64
	workingSetPageCount int
	compression         compressionSample
}

func newHistory(pageCount uint32) history {
	now := time.Now()
	return history{scores: make([]uint8, pageCount), lastScanTime: now, lastDecayTime: now, compression: compressionSample{ratio: 1}}
}

// recordScan ignores the first write of a page, which says nothing about later writes.
func (h *history) recordScan(written, populated *Bitmap) {
	rewriteCount := 0
	for page := range written.IterateAll() {
		if populated.Contains(page) {
			if h.scores[page] < workingSetScore {
				h.workingSetPageCount++
			}
			h.scores[page] = scoreAfterWrite[h.scores[page]]
			rewriteCount++
		}
	}
	now := time.Now()
	if elapsed := now.Sub(h.lastScanTime).Seconds(); elapsed > 0 {
		weight := -math.Expm1(-elapsed / dirtyRateTimeConstant.Seconds())
		h.dirtyPagesPerSecond += weight * (float64(rewriteCount)/elapsed - h.dirtyPagesPerSecond)
	}
	h.lastScanTime, h.lastRewriteCount = now, rewriteCount
}

// decayScores lowers the scores by the elapsed time, in slices so that faults are not delayed.
func (r *Region) decayScores() {
	r.mu.Lock()
	stepCount := time.Since(r.history.lastDecayTime) / scoreDecayInterval
	r.history.lastDecayTime = r.history.lastDecayTime.Add(stepCount * scoreDecayInterval)
	r.mu.Unlock()
	if stepCount == 0 {
		return
	}
	var decayed [256]uint8
	var leavesWorkingSet [256]int
	for score := 1; score < len(decayed); score++ {
		decayed[score] = uint8(max(1, score-int(stepCount)))
		if score >= workingSetScore && decayed[score] < workingSetScore {
			leavesWorkingSet[score] = 1
		}
	}
	for first := uint32(0); first < r.pageCount; first += selectionRangePages {
		r.mu.Lock()
		scores := r.history.scores[first:min(first+selectionRangePages, r.pageCount)]
		removedCount := 0
		for index, score := range scores {
			scores[index] = decayed[score]
			removedCount += leavesWorkingSet[score]
		}
		r.history.workingSetPageCount -= removedCount
		r.mu.Unlock()
	}
}

// ScoreRange is an inclusive range of write scores.
type ScoreRange struct{ Min, Max uint8 }

// SelectPages moves pages whose write score is in scores from candidates to selected, in
// ascending order from page first, until selected reaches its capacity or a bounded range has
// been searched. It returns selected and the page to continue from, which is the page count at
// the end of the region.
func (r *Region) SelectPages(candidates *Bitmap, first uint32, scores ScoreRange, selected []uint32) ([]uint32, uint32) {
	r.mu.Lock()
	defer r.mu.Unlock()
	end := min(first+selectionRangePages, r.pageCount)
	for page := range candidates.IterateRange(first, end) {
		if len(selected) == cap(selected) {
			return selected, page
		}
		if score := r.history.scores[page]; score >= scores.Min && score <= scores.Max {
			candidates.Remove(page)
			selected = append(selected, page)
		}
	}
	return selected, end
}

// SelectMostWritten returns up to limit pages of candidates that have the highest write scores.
func (r *Region) SelectMostWritten(candidates *Bitmap, limit int) *Bitmap {
	r.mu.Lock()
	defer r.mu.Unlock()
	var histogram [256]int
	for page := range candidates.IterateAll() {
		histogram[r.history.scores[page]]++
	}
	threshold := 255
	for ; threshold > 0 && histogram[threshold] < limit; threshold-- {
		limit -= histogram[threshold]
	}
	selected := NewBitmap(r.pageCount)
	for page := range candidates.IterateAll() {
		if score := int(r.history.scores[page]); score > threshold {
			selected.Add(page)
		} else if score == threshold && limit > 0 {
			selected.Add(page)
			limit--
		}
	}
	return selected
}

// ExportHistory returns the write history: a version byte, the dirty rate in pages per second as
// a little-endian float64, and the scores as an s2 stream. Compressing a block cannot be preempted
// and delays a garbage collection that has stopped all other goroutines, so the blocks are short.
func (r *Region) ExportHistory() []byte {
	rate := r.GetProfile().DirtyBytesPerSecond / PageSize
	output := bytes.NewBuffer(binary.LittleEndian.AppendUint64([]byte{historyVersion}, math.Float64bits(rate)))
	writer := s2.NewWriter(output, s2.WriterConcurrency(1), s2.WriterBlockSize(selectionRangePages))
	scores := make([]uint8, min(selectionRangePages, r.pageCount))
	for first := uint32(0); first < r.pageCount; first += selectionRangePages {
		r.CopyScores(first, scores)
		_, _ = writer.Write(scores[:min(selectionRangePages, r.pageCount-first)]) // A bytes.Buffer does not fail.
	}
	_ = writer.Close()
	return output.Bytes()
}

// ImportHistory replaces the write history with the ExportHistory of a region of the same size.
func (r *Region) ImportHistory(data []byte) error {
	if len(data) < historyHeaderBytes || data[0] != historyVersion {
		return fmt.Errorf("write history of %d bytes does not have a version %d header", len(data), historyVersion)
	}
	rate := math.Float64frombits(binary.LittleEndian.Uint64(data[1:]))
	if math.IsNaN(rate) || rate < 0 || rate > MaxSizeBytes {
		return fmt.Errorf("write history has the invalid dirty rate %g", rate)
	}
	reader := s2.NewReader(bytes.NewReader(data[historyHeaderBytes:]), s2.ReaderMaxBlockSize(selectionRangePages))
	scores := make([]uint8, r.pageCount)
	if length, err := io.ReadFull(reader, scores); err != nil {
		return fmt.Errorf("write history has %d pages, expected %d: %w", length, r.pageCount, err)
	}
	if _, err := reader.ReadByte(); !errors.Is(err, io.EOF) {
		return fmt.Errorf("write history continues after %d pages", r.pageCount)
	}
	workingSetPageCount := 0
	for _, score := range scores {
		if score >= workingSetScore {
			workingSetPageCount++
		}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.history.scores, r.history.dirtyPagesPerSecond, r.history.workingSetPageCount = scores, rate, workingSetPageCount
	r.history.lastScanTime, r.history.lastDecayTime = time.Now(), time.Now()
	return nil
}
