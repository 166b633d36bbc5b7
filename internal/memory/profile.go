package memory

import (
	"time"

	"github.com/klauspost/compress/s2"
)

// compressionSamplePages is the number of pages from which the compression ratio is estimated.
const compressionSamplePages = 128

// compressionSampleInterval is the age at which the sample of a guest that writes is replaced.
const compressionSampleInterval = 30 * time.Second

// Profile is an estimate as of the last scan.
type Profile struct {
	// NonZeroBytes counts the pages that were ever written or received, and missing pages.
	NonZeroBytes int64
	// DirtyBytesPerSecond counts a page once per scan, so it is a lower bound of the write rate.
	DirtyBytesPerSecond float64
	// WorkingSetBytes counts the pages that were rewritten in about the last minute.
	WorkingSetBytes int64
	// CompressionRatio is compressed size / size of a sample of non-zero pages, at most 1.
	CompressionRatio float64
	// MissingBytes counts the pages that an incoming post-copy migration has yet to supply.
	MissingBytes int64
}

type compressionSample struct {
	ratio float64
	// populatedCount is the number of populated pages when the sample was taken.
	populatedCount int
	time           time.Time
}

// GetProfile returns the current estimate without a system call.
func (r *Region) GetProfile() Profile {
	r.mu.Lock()
	defer r.mu.Unlock()
	profile := Profile{
		NonZeroBytes:        int64(r.populated.GetCount()) * PageSize,
		DirtyBytesPerSecond: r.history.dirtyPagesPerSecond * PageSize,
		WorkingSetBytes:     int64(r.history.workingSetPageCount) * PageSize,
		CompressionRatio:    r.history.compression.ratio,
	}
	if missing := r.incoming.missing; missing != nil {
		profile.MissingBytes = int64(missing.GetCount()) * PageSize
		profile.NonZeroBytes += int64(missing.GetCount()-missing.CountCommon(r.populated)) * PageSize
	}
	return profile
}

// updateProfile decays the scores, and samples the compression ratio again whenever the number
// of populated pages has grown by a tenth, or the guest has rewritten pages and the sample is old.
func (r *Region) updateProfile() {
	r.decayScores()
	r.mu.Lock()
	populatedCount := r.populated.GetCount()
	var pages []uint32
	isOutdated := r.history.workingSetPageCount > 0 && time.Since(r.history.compression.time) >= compressionSampleInterval
	if isOutdated || populatedCount*10 > r.history.compression.populatedCount*11 {
		pages = r.samplePopulatedLocked(compressionSamplePages)
	}
	r.mu.Unlock()
	if len(pages) == 0 {
		return
	}
	data, compressed := make([]byte, PageSize), make([]byte, s2.MaxEncodedLen(PageSize))
	compressedBytes := 0
	for _, page := range pages {
		if r.backend.readRun(page, data) != nil {
			return
		}
		compressedBytes += min(PageSize, len(s2.Encode(compressed, data))) //nolint:staticcheck // s2 is deprecated, but its format is stable.
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.history.compression = compressionSample{float64(compressedBytes) / float64(len(pages)*PageSize), populatedCount, time.Now()}
}
