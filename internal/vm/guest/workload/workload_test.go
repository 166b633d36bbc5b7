package workload

import (
	"bytes"
	"math"
	"slices"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/klauspost/compress/s2"
	"pgregory.net/rapid"

	"evac/internal/vm/guest/arena"
)

const testPageCount = 4000

// startWorkload must run in a synctest bubble. It returns after the fill.
func startWorkload(t *testing.T, values map[string]string) (w *Workload, memory []byte, origin time.Time) {
	options, err := ParseOptions(values)
	if err != nil {
		t.Fatal(err)
	}
	memory, origin = make([]byte, testPageCount*arena.PageSize), time.Now()
	w = New(arena.NewLayout(memory))
	w.Boot(options, 1)
	w.Resume(origin, 0)
	go w.Run(t.Context())
	synctest.Wait()
	return w, memory, origin
}

func expectNear(t *testing.T, name string, actual, expected, relativeTolerance float64) {
	t.Helper()
	if t.Logf("%s is %.4g", name, actual); math.Abs(actual-expected) > relativeTolerance*expected {
		t.Errorf("%s is %g, expected %g", name, actual, expected)
	}
}

func TestContentFollowsFractions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, memory, _ := startWorkload(t, map[string]string{"zero": "0.2", "compressible": "0.3", "random": "0.5"})
		var compressibleCount, randomCount, compressedBytes, firstHalfCount float64
		seen := map[string]bool{}
		for index, data := range slices.Collect(slices.Chunk(memory, arena.PageSize))[w.getPageNumber(0):] {
			if bytes.Count(data, []byte{0}) == len(data) {
				continue
			}
			if seen[string(data)] = true; index < len(w.pages)/2 {
				firstHalfCount++
			}
			//nolint:staticcheck // The compression ratio is specified for s2.
			if size := len(s2.Encode(nil, data)); size < arena.PageSize {
				compressibleCount, compressedBytes = compressibleCount+1, compressedBytes+float64(size)
			} else {
				randomCount++
			}
		}
		expectNear(t, "compressible page count", compressibleCount, 0.3*testPageCount, 0)
		expectNear(t, "random page count", randomCount, 0.5*testPageCount, 0)
		expectNear(t, "distinct page count", float64(len(seen)), 0.8*testPageCount, 0)
		expectNear(t, "non-zero pages in the first half", firstHalfCount, 0.4*testPageCount, 0.05)
		expectNear(t, "compression ratio", compressibleCount*arena.PageSize/compressedBytes, 3, 0.05)
	})
}

func TestWritesFollowRateWorkingSetAndDrift(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, _, origin := startWorkload(t, map[string]string{"dirty_rate": "4096000", "working_set": "0.05", "dirty_skew": "0", "working_set_drift": "0"})
		countWrittenPages := func() float64 {
			synctest.Wait()
			w.Pause()
			defer w.Resume(origin, 0)
			return float64(len(slices.DeleteFunc(slices.Clone(w.versions), func(version pageVersion) bool { return version.writeCount < 2 })))
		}
		time.Sleep(5 * time.Second)
		expectNear(t, "written page count", countWrittenPages(), 0.05*testPageCount, 0)
		expectNear(t, "write count", float64(w.GetStatus(time.Since(origin)).PageWrites), 5000, 0.01)

		load := w.GetLoad()
		load.DriftPerMinute = 0.1
		w.SetLoad(load, time.Since(origin))
		time.Sleep(30 * time.Second)
		expectNear(t, "written page count with drift", countWrittenPages(), 0.1*testPageCount, 0.02)

		w.Pause()
		time.Sleep(5 * time.Second)
		origin = origin.Add(5 * time.Second)
		w.Resume(origin, 5*time.Second)
		w.SetThrottle(0.5)
		time.Sleep(10 * time.Second)
		status := w.GetStatus(time.Since(origin))
		expectNear(t, "write count after a pause and throttling", float64(status.PageWrites), 40000, 0.01)
		expectNear(t, "requested write count", float64(status.PageWritesRequested), 50000, 0.001)
	})
}

func TestVerificationDetectsCorruption(t *testing.T) {
	type snapshot struct {
		page    page
		version pageVersion
	}
	for name, test := range map[string]struct {
		corrupt  func(w *Workload, hot *page, old snapshot)
		expected int
	}{
		"none":        {func(*Workload, *page, snapshot) {}, 0},
		"stale page":  {func(_ *Workload, hot *page, old snapshot) { *hot = old.page }, failureMismatch},
		"torn page":   {func(_ *Workload, hot *page, old snapshot) { copy(hot[500:], old.page[500:]) }, failureMismatch},
		"zeroed page": {func(_ *Workload, hot *page, _ snapshot) { *hot = page{} }, failureMismatch},
		"stale page and version": {func(w *Workload, hot *page, old snapshot) {
			*hot, w.versions[0] = old.page, old.version
		}, failureVersionTotal},
		"stale page that is overwritten": {func(w *Workload, hot *page, old snapshot) {
			*hot = old.page
			(&worker{Workload: w, plan: w.plan}).writePage(0)
		}, failureOverwritten},
		"non-zero byte in a zero page": {func(w *Workload, _ *page, _ snapshot) {
			w.pages[w.plan.content.order.permuteIndex(w.plan.content.nonZeroCount)][511] = 1
		}, failureNotZero},
	} {
		for _, writeSize := range []string{"4KiB", "1B..512B", "4095B..4KiB"} {
			t.Run(name+"/"+writeSize, func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					w, _, origin := startWorkload(t, map[string]string{"dirty_rate": "1MiB/s", "write_size": writeSize, "working_set": "0", "working_set_drift": "0"})
					hot := &w.pages[w.plan.content.order.permuteIndex(0)]
					w.Pause()
					old := snapshot{*hot, w.versions[0]}
					w.Resume(origin, 0)
					time.Sleep(1050 * time.Millisecond)
					w.SetLoad(Load{}, time.Second)
					synctest.Wait()
					test.corrupt(w, hot, old)
					pass := w.RequestVerification()
					synctest.Wait()
					if _, description := w.GetFailure(); w.GetCompletedPass() != pass || description != failureDescriptions[test.expected] {
						t.Errorf("pass %d reported %q, expected %q", w.GetCompletedPass(), description, failureDescriptions[test.expected])
					}
				})
			})
		}
	}
}

func TestPartialWritesFollowWriteSize(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, _, _ := startWorkload(t, map[string]string{"write_size": "64B..512B"})
		w.Pause()
		writer, target := &worker{Workload: w, plan: w.plan}, w.pages[w.plan.content.order.permuteIndex(0)].getBytes()
		const writeCount = 2000
		var changedCount, offsetSum float64
		for range writeCount {
			old := *target
			writer.writeDrawnRange(0)
			for offset := range old {
				if old[offset] != target[offset] {
					changedCount, offsetSum = changedCount+1, offsetSum+float64(offset)
				}
			}
		}
		expectNear(t, "mean write size", changedCount/writeCount, 288, 0.05)
		expectNear(t, "mean offset", offsetSum/changedCount, arena.PageSize/2, 0.05)
	})
}

func TestZipfMatchesDistribution(t *testing.T) {
	const count, drawCount = 20, 1000000
	for _, exponent := range []float64{0, 0.3, 0.9, 1, 1.3} {
		distribution, random := newZipf(count, exponent), generator(1)
		var frequencies [count]float64
		for range drawCount {
			frequencies[distribution.drawIndex(&random)]++
		}
		var weightSum float64
		for index := range count {
			weightSum += math.Pow(float64(index+1), -exponent)
		}
		for index, frequency := range frequencies {
			if expected := drawCount * math.Pow(float64(index+1), -exponent) / weightSum; math.Abs(frequency-expected) > 4*math.Sqrt(expected) {
				t.Errorf("exponent %g: index %d has frequency %g, expected %g", exponent, index, frequency, expected)
			}
		}
	}
}

func TestPermutationIsBijective(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		order := newPermutation(rapid.Uint64Range(1, 3000).Draw(t, "size"), rapid.Uint64().Draw(t, "key"))
		seen := make([]bool, order.size)
		for index := range order.size {
			seen[order.permuteIndex(index)] = true
		}
		if index := slices.Index(seen, false); index >= 0 {
			t.Fatalf("no index maps to %d", index)
		}
	})
}

func TestParseOptionsRejectsInvalidValues(t *testing.T) {
	for _, values := range []map[string]string{
		{"dirty": "1"}, {"zero": "NaN"}, {"working_set": "1.5"}, {"dirty_rate": "-1"}, {"seed": "x"},
		{"write_size": "0B"}, {"write_size": "5KiB"}, {"write_size": "512B..64B"}, {"write_size": "64B.."},
		{"zero": "0.6", "random": "0.6"}, {"zero": "0.1", "random": "0.1", "compressible": "0.1"},
	} {
		if _, err := ParseOptions(values); err == nil || !strings.Contains(err.Error(), "option") {
			t.Errorf("ParseOptions(%v) returned %v", values, err)
		}
	}
}

func BenchmarkGeneratePage(b *testing.B) {
	for _, compressibleCount := range []uint64{0, 1} {
		b.Run("compressible="+strconv.FormatUint(compressibleCount, 10), func(b *testing.B) {
			c, target := content{nonZeroCount: 1, compressibleCount: compressibleCount}, new(page)
			b.SetBytes(arena.PageSize)
			for version := uint64(1); b.Loop(); version++ {
				c.generatePage(target, 0, version)
			}
		})
	}
}
