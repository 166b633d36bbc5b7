package replicastore

import (
	"slices"

	"evac/internal/cluster/ownership/diskrecord"
)

// maxTailSampleCount bounds a tailMeter.
const maxTailSampleCount = 256

// tailMeter estimates the blocks that batches have written since a stamp. The replica's mu guards it.
type tailMeter struct {
	blockCount int64
	// samples ascend, and are sparser for older batches.
	samples []tailSample
}

type tailSample struct {
	progress   diskrecord.Stamp
	blockCount int64
}

// countBatch takes the record of a batch that follows previous.
func (m *tailMeter) countBatch(previous diskrecord.Stamp, c *record) {
	if len(m.samples) == maxTailSampleCount {
		// The sample that stands for the least writes, in relation to those since, is dropped.
		dropped, leastShare := 1, 2.0
		for index := 1; index < len(m.samples)-1; index++ {
			earlier := m.samples[index-1].blockCount
			if share := float64(m.samples[index+1].blockCount-earlier) / float64(m.blockCount-earlier); share < leastShare {
				dropped, leastShare = index, share
			}
		}
		m.samples = slices.Delete(m.samples, dropped, dropped+1)
	}
	if len(m.samples) == 0 || m.blockCount-m.samples[len(m.samples)-1].blockCount >= ExtentBlockCount/8 {
		m.samples = append(m.samples, tailSample{previous, m.blockCount})
	}
	m.blockCount += int64(len(c.Blocks) + len(c.Ranges) + len(c.Rows)*ExtentBlockCount)
}

// EstimateTailBytes returns roughly an upper bound on the data that batches have written after the given one. It is
// zero only if they have written and discarded nothing.
func (r *Replica) EstimateTailBytes(after diskrecord.Stamp) int64 {
	r.mu.RLock()
	defer r.mu.RUnlock()
	if !after.IsBefore(r.table.latestStamp) {
		return 0
	}
	blockCount, samples := int64(0), r.tail.samples
	if count, _ := slices.BinarySearchFunc(samples, GetNextStamp(after), func(sample tailSample, next diskrecord.Stamp) int {
		return sample.progress.Compare(next)
	}); count > 0 && !r.state.Rebuilding {
		blockCount = min(r.tail.blockCount-samples[count-1].blockCount, r.table.dataBlockCount)
	} else {
		for _, value := range r.table.iterateRows(0, r.GetExtentCount()) {
			if after.IsBefore(value.Stamp) {
				blockCount += int64(value.DataBlockCount)
			}
		}
	}
	return max(blockCount, 1) * BlockSize
}
