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
	// samples ascend, and are sparser for older batches. Summaries share them, so no element is modified.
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
		m.samples = slices.Concat(m.samples[:dropped], m.samples[dropped+1:])
	}
	if len(m.samples) == 0 || m.blockCount-m.samples[len(m.samples)-1].blockCount >= ExtentBlockCount/8 {
		m.samples = append(m.samples, tailSample{previous, m.blockCount})
	}
	m.blockCount += int64(len(c.Blocks) + len(c.Ranges) + len(c.Rows)*ExtentBlockCount)
}

// EstimateBytesAfter returns roughly an upper bound on the data that was written after the given stamp. It is
// zero only if nothing was written or discarded. It does not wait for the storage.
func (c *Copy) EstimateBytesAfter(after diskrecord.Stamp) int64 {
	summary := c.getSummary()
	if !after.IsBefore(summary.latestStamp) {
		return 0
	}
	samples := summary.tail.samples
	count, _ := slices.BinarySearchFunc(samples, GetNextStamp(after), func(sample tailSample, next diskrecord.Stamp) int {
		return sample.progress.Compare(next)
	})
	if count == 0 {
		return max(c.replica.table.countDataBlocksAfter(after), 1) * BlockSize
	}
	return max(min(summary.tail.blockCount-samples[count-1].blockCount, summary.dataBlockCount), 1) * BlockSize
}
