package health

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"evac/internal/base/workqueue"
)

type testTracker struct {
	tracker
	now             time.Time
	isFleetDegraded bool
}

func (t *testTracker) runTicks(current *symptom, tickCount int) Severity {
	for range tickCount {
		t.now = t.now.Add(workqueue.TickInterval)
		t.advanceTick(current, t.now, func(Kind) bool { return t.isFleetDegraded })
	}
	return t.Severity
}

func TestGuestsMoveOnlyForConfirmedSymptomOfMinority(t *testing.T) {
	for _, test := range []struct {
		isConfirmed, isFleetDegraded bool
		tickCount                    int
		expected                     Severity
	}{
		{false, false, 100, SeverityAvoided},
		{true, true, 100, SeverityAvoided},
		{true, false, confirmationTickCount - 1, SeverityAvoided},
		{true, false, confirmationTickCount, SeverityEvacuated},
	} {
		tracked := testTracker{now: time.Now(), isFleetDegraded: test.isFleetDegraded}
		tracked.Kind, tracked.isConfirmed = KindGatewaysUnreachable, test.isConfirmed
		if actual := tracked.runTicks(&symptom{}, test.tickCount); actual != test.expected {
			t.Errorf("%+v: the severity is %v", test, actual)
		}
	}
}

func TestHoldTimeDoublesWithEachRelapse(t *testing.T) {
	tracked := testTracker{now: time.Now()}
	requireHoldTime := func(expected time.Duration) {
		t.Helper()
		tracked.runTicks(&symptom{}, 5)
		symptomTime := tracked.now
		for tracked.Severity != SeverityNone {
			tracked.runTicks(nil, 1)
		}
		if actual := tracked.now.Sub(symptomTime); actual != expected {
			t.Fatalf("the host was avoided for %v after the symptom, expected %v", actual, expected)
		}
	}
	for _, seconds := range []int{10, 20, 40, 80, 160, 300, 300} {
		requireHoldTime(time.Duration(seconds) * time.Second)
	}
	tracked.now = tracked.now.Add(relapseWindow)
	requireHoldTime(minHoldTime)
}

func TestFullQueueIsNotMistakenForSizeLimit(t *testing.T) {
	for _, fullSizeBytes := range []int{1340, 1350, 1440, 8940} {
		showsSizeLoss := func(isDelivered func(sizeBytes int) bool) bool {
			var round probeRound
			round.sendAllProbes(fullSizeBytes, func(payload []byte) {
				if header, _ := decodeProbe(payload); isDelivered(len(payload)) {
					round.recordReply(header)
				}
			})
			return round.isUncongested() && !round.hasFullSizeReply
		}
		if !showsSizeLoss(func(sizeBytes int) bool { return sizeBytes <= 1000 }) {
			t.Errorf("probes of %d bytes miss a size limit of 1000", fullSizeBytes)
		}
		for capacityBytes := range 3 * fullSizeBytes {
			freeBytes := capacityBytes
			if showsSizeLoss(func(sizeBytes int) bool {
				if sizeBytes > freeBytes {
					return false
				}
				freeBytes -= sizeBytes
				return true
			}) {
				t.Fatalf("probes of %d bytes report a size limit for a queue with %d free bytes", fullSizeBytes, capacityBytes)
			}
		}
	}
}

func FuzzDecodedProbeEncodesToItsHeader(f *testing.F) {
	f.Add(probeHeader{flagControl, 7}.encodeProbe(controlProbeBytes))
	f.Add([]byte{probeVersion})
	f.Fuzz(func(t *testing.T, payload []byte) {
		if header, ok := decodeProbe(payload); ok && !slices.Equal(header.encodeProbe(len(payload))[:probeHeaderBytes], payload[:probeHeaderBytes]) {
			t.Errorf("header %+v does not encode to %x", header, payload)
		}
	})
}

func TestDriverIsUnusableAfterStartsOfTwoVMsFail(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		monitor := &Monitor{drivers: map[string]*driverState{"qemu": {}}}
		requireUnusable := func(expected ...string) {
			t.Helper()
			if actual := monitor.ListUnusableDrivers(); !slices.Equal(actual, expected) {
				t.Fatalf("the unusable drivers are %v, expected %v", actual, expected)
			}
		}
		monitor.RecordGuestStart("qemu", 1, os.ErrInvalid)
		monitor.RecordGuestStart("qemu", 1, os.ErrInvalid)
		requireUnusable()
		monitor.RecordGuestStart("qemu", 2, os.ErrInvalid)
		requireUnusable("qemu")
		time.Sleep(startFailureTTL)
		requireUnusable()
	})
}

func TestNoticesAreUnreadableAfterConsecutiveFailures(t *testing.T) {
	monitor := &Monitor{}
	for index, err := range []error{os.ErrClosed, os.ErrClosed, nil, os.ErrClosed, os.ErrClosed, os.ErrClosed, nil} {
		monitor.RecordNoticePoll(err)
		if hasSymptom := monitor.symptoms[KindNoticesUnreadable] != nil; hasSymptom != (index == 5) {
			t.Errorf("after poll %d, hasSymptom is %v", index, hasSymptom)
		}
	}
}

// quotaFS has no space beside what the ballast has released.
type quotaFS struct {
	vfs.FS
	usage   vfs.DiskUsage
	ballast *Ballast
}

func (f *quotaFS) GetDiskUsage(string) (vfs.DiskUsage, error) { return f.usage, nil }

func (f *quotaFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.Create(path, category)
	return &quotaFile{File: file, ballast: f.ballast}, err
}

type quotaFile struct {
	vfs.File
	ballast   *Ballast
	sizeBytes int
}

func (f *quotaFile) Write(data []byte) (int, error) {
	byteCount, err := f.File.Write(data[:min(len(data), int(f.ballast.getMissingBytes())-f.sizeBytes)])
	if f.sizeBytes += byteCount; err == nil && byteCount < len(data) {
		err = unix.ENOSPC
	}
	return byteCount, err
}

func TestWritesSucceedUntilBallastIsExhausted(t *testing.T) {
	const ballastBytes = 1 << 20
	directory, files := t.TempDir(), &quotaFS{FS: vfs.Default, usage: vfs.DiskUsage{TotalBytes: ballastDivisor * ballastBytes}}
	ballast, err := OpenBallast(files, directory)
	if err != nil {
		t.Fatal(err)
	}
	defer ballast.Close()
	files.ballast = ballast
	path, expected := filepath.Join(directory, "log"), slices.Repeat([]byte("1234567"), 50_000)
	file, err := ballast.WrapFS(files).Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	if _, err := file.Write(expected); err != nil || ballast.getMissingBytes() != 3*ballastStepBytes {
		t.Fatalf("Write returned %v and released %d bytes, expected %d", err, ballast.getMissingBytes(), 3*ballastStepBytes)
	}
	if actual, err := os.ReadFile(path); err != nil || !slices.Equal(actual, expected) {
		t.Errorf("the file differs from the written data: %d bytes, error %v", len(actual), err)
	}
	if _, err := file.Write(make([]byte, ballastBytes)); !errors.Is(err, unix.ENOSPC) {
		t.Errorf("a write beyond the ballast returned %v, expected ENOSPC", err)
	}
	if ballast.allocateSpace(); ballast.getMissingBytes() != 0 {
		t.Errorf("%d bytes are missing after allocateSpace", ballast.getMissingBytes())
	}
}

func TestStorageStaysFullUntilTwiceTheThresholdIsFree(t *testing.T) {
	files := &quotaFS{usage: vfs.DiskUsage{TotalBytes: 1 << 40}}
	monitor, isFull := &Monitor{Config: Config{FS: files}}, false
	for _, step := range []struct {
		freeMiB  uint64
		expected bool
	}{{1024, false}, {1023, true}, {2047, true}, {2048, false}} {
		files.usage.AvailBytes = step.freeMiB << 20
		if isFull = monitor.checkFreeSpace("raft", 0, isFull) != nil; isFull != step.expected {
			t.Errorf("with %d MiB free, isFull is %v", step.freeMiB, isFull)
		}
	}
}
