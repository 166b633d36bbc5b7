package repair

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"evac/internal/base/workqueue"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/replicastore"
)

var testStamp = diskrecord.Stamp{Epoch: 1, Sequence: 1}

// createCopy returns a copy at testStamp. It has one block in each of extents, or a hole if there are none.
func createCopy(t *testing.T, sizeBytes int64, extents ...int64) *replicastore.Copy {
	t.Helper()
	return createCopyInEngine(t, openEngine(t, sizeBytes), sizeBytes, extents...)
}

func openEngine(t *testing.T, capacityBytes int64) *replicastore.Engine {
	t.Helper()
	engine, err := replicastore.Open(replicastore.Config{FS: vfs.NewMem(), Directory: "/disks", CapacityBytes: capacityBytes})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(engine.Close)
	return engine
}

func createCopyInEngine(t *testing.T, engine *replicastore.Engine, sizeBytes int64, extents ...int64) *replicastore.Copy {
	t.Helper()
	c, err := engine.CreateCopy(t.Context(), 1, sizeBytes)
	entry := replicastore.LogEntry{Stamp: testStamp}
	for _, extent := range extents {
		entry.Blocks = append(entry.Blocks, replicastore.Block{
			Index: extent * replicastore.ExtentBlockCount, Stamp: testStamp, Data: bytes.Repeat([]byte{1}, replicastore.BlockSize),
		})
	}
	if err == nil && len(extents) > 0 {
		err = c.Append(t.Context(), testStamp.GetWriter(), diskrecord.Stamp{}, entry)
	}
	if err := errors.Join(err, c.Commit(t.Context(), testStamp)); err != nil {
		t.Fatal(err)
	}
	return c
}

// testSource answers from a copy after a delay, or fails with err.
type testSource struct {
	delay time.Duration
	err   error
	// recoveryTime, unless zero, is when err ends.
	recoveryTime time.Time
	requestCount atomic.Int64
}

// runTransfer returns the simulated time of a fill from original, and requires that it closes all holes unless it fails.
func runTransfer(t *testing.T, original *replicastore.Copy, testSources ...*testSource) (time.Duration, error) {
	t.Helper()
	target, startTime := createCopy(t, original.GetSizeBytes()), time.Now()
	var sources []source
	for _, s := range testSources {
		sources = append(sources, source{covered: original.GetCoverage(testStamp).GetCovered(), connect: func(context.Context) (fetchFunc, error) {
			return func(ctx context.Context, request replicastore.FillRequest) (replicastore.Offer, error) {
				s.requestCount.Add(1)
				if s.err != nil && (s.recoveryTime.IsZero() || time.Now().Before(s.recoveryTime)) {
					return replicastore.Offer{}, s.err
				}
				if err := workqueue.Sleep(ctx, s.delay); err != nil {
					return replicastore.Offer{}, err
				}
				return original.ReadOffer(request)
			}, nil
		}})
	}
	filling := &transfer{target: target, maxOfferBytes: replicastore.BlockSize, onMerge: func(replicastore.Offer) {}}
	err := filling.run(t.Context(), target.GetCoverage(testStamp).Holes, sources)
	actual, _ := target.GetStatus()
	expected, _ := original.GetStatus()
	if isComplete := len(actual.Coverage.Holes) == 0 && actual.StoredBytes == expected.StoredBytes; isComplete != (err == nil) {
		t.Fatalf("the transfer has returned %v and left the status %+v", err, actual)
	}
	return time.Since(startTime), err
}

func createDenseCopy(t *testing.T) *replicastore.Copy {
	extents := make([]int64, 30)
	for index := range extents {
		extents[index] = int64(index)
	}
	return createCopy(t, int64(len(extents))*replicastore.ExtentBytes, extents...)
}

func TestFasterSourceSuppliesMoreAndAStalledOneIsReplaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fast, slow, stalled := &testSource{delay: 10 * time.Millisecond}, &testSource{delay: 40 * time.Millisecond}, &testSource{delay: time.Hour}
		duration, err := runTransfer(t, createDenseCopy(t), stalled, slow, fast)
		if err != nil || duration > 3*time.Second || fast.requestCount.Load() < 2*slow.requestCount.Load() {
			t.Errorf("the transfer has returned %v after %v, with %d requests to the fast source and %d to the slow one",
				err, duration, fast.requestCount.Load(), slow.requestCount.Load())
		}
	})
}

func TestFailedSourceMattersOnlyWithoutAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		original, failed := createDenseCopy(t), &testSource{err: errSourceBusy}
		if _, err := runTransfer(t, original, failed, &testSource{delay: time.Millisecond}); err != nil {
			t.Error(err)
		}
		if _, err := runTransfer(t, original, failed); !errors.Is(err, errSourceBusy) {
			t.Errorf("error is %v, expected that of the source", err)
		}
	})
}

func TestBusySourceRejoinsASlowOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		busy := &testSource{err: errSourceBusy, recoveryTime: time.Now().Add(2 * time.Second)}
		if duration, err := runTransfer(t, createDenseCopy(t), busy, &testSource{delay: 900 * time.Millisecond}); err != nil || duration > 5*time.Second {
			t.Errorf("the transfer has returned %v after %v, expected less than the 9 s of the slow source", err, duration)
		}
	})
}

func TestSparseDiskNeedsFewRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const extentCount = 1 << 19
		only := &testSource{delay: time.Millisecond}
		_, err := runTransfer(t, createCopy(t, extentCount*replicastore.ExtentBytes, 0, 5000, extentCount-1), only)
		if count := only.requestCount.Load(); err != nil || count > 150 {
			t.Errorf("the transfer has returned %v after %d requests", err, count)
		}
	})
}

func FuzzReadOfferFrame(f *testing.F) {
	message := encodeOffer(replicastore.Offer{End: 128, Blocks: []replicastore.Block{{Index: 3, Stamp: testStamp}}}, nil)
	f.Add(append(binary.LittleEndian.AppendUint32(nil, uint32(len(message))), message...))
	f.Fuzz(func(t *testing.T, stream []byte) {
		buffer, err := readFrame(bytes.NewReader(stream))
		if err != nil {
			return
		}
		message := buffer.Bytes
		if !bytes.HasPrefix(stream[frameLengthSize:], message) {
			t.Fatalf("message %x is not the start of the stream", message)
		}
		if offer, err := decodeOffer(message); err == nil && !bytes.HasSuffix(message, replicastore.AppendBlocks(nil, offer.Blocks)) {
			t.Fatalf("the %d decoded blocks are not the body of %x", len(offer.Blocks), message)
		}
	})
}

func TestOnlyALargeJobOnAFastLinkHasSeveralStreams(t *testing.T) {
	for _, test := range []struct {
		jobBytes, linkRate int64
		expected           int
	}{{minStreamBytes - 1, 0, 1}, {minStreamBytes, 0, 2}, {1 << 40, 0, maxStreamCount}, {1 << 40, 125e6, 1}, {1 << 40, 1250e6, 2}} {
		if actual := selectStreamCount(test.jobBytes, test.linkRate); actual != test.expected {
			t.Errorf("%d bytes at %d bytes/s have %d streams, expected %d", test.jobBytes, test.linkRate, actual, test.expected)
		}
	}
}
