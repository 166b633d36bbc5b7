package memory_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"

	"evac/internal/memory"
	"evac/internal/memory/memorytest"
)

// reclaimGuestPages calls process_madvise(MADV_PAGEOUT) on the RAM mapping of each child of this process.
func reclaimGuestPages(t *testing.T) {
	paths, _ := filepath.Glob("/proc/self/task/*/children")
	mappingCount := 0
	for _, path := range paths {
		children, _ := os.ReadFile(path)
		for _, field := range strings.Fields(string(children)) {
			pid, _ := strconv.Atoi(field)
			maps, err := os.ReadFile(fmt.Sprintf("/proc/%d/maps", pid))
			requireSuccess(t, err)
			for line := range strings.Lines(string(maps)) {
				var start, end uint64
				if _, err := fmt.Sscanf(line, "%x-%x", &start, &end); err != nil || !strings.Contains(line, "evac-ram") {
					continue
				}
				descriptor, err := unix.PidfdOpen(pid, 0)
				requireSuccess(t, err)
				vector := [2]uint64{start, end - start}
				if _, _, errno := unix.Syscall6(unix.SYS_PROCESS_MADVISE, uintptr(descriptor), uintptr(unsafe.Pointer(&vector)), 1, unix.MADV_PAGEOUT, 0, 0); errno != 0 {
					t.Skipf("process_madvise: %v", errno)
				}
				unix.Close(descriptor)
				mappingCount++
			}
		}
	}
	if mappingCount == 0 {
		t.Skip("no child process has a RAM mapping")
	}
}

func TestWriteSurvivesReclaimAfterPostcopy(t *testing.T) {
	for _, kind := range []string{"no-postcopy", "content-page", "zero-page"} {
		t.Run(kind, func(t *testing.T) {
			const pageCount, writtenCount = 1024, 512
			source, target := memorytest.StartGuest(t, pageCount*memory.PageSize), memorytest.StartGuest(t, pageCount*memory.PageSize)
			var writeCount uint64
			if kind == "content-page" {
				writeCount = source.Fill(writtenCount, 1)
			}
			if kind != "no-postcopy" {
				missing := memory.NewBitmap(pageCount)
				for _, page := range listMultiples(writtenCount, 1) {
					missing.Add(page)
				}
				target.Region.SetMissing(missing)
				requireSuccess(t, target.Region.ArmFaults(func(fault memory.Fault) {
					go func() {
						var data []byte
						if kind == "content-page" {
							data = make([]byte, memory.PageSize)
							_ = source.Region.ReadPages(t.Context(), []uint32{fault.Page}, data, 0)
						}
						_ = target.Region.InstallPages([]uint32{fault.Page}, data)
					}()
				}))
				target.Region.Activate()
			}
			tracker := target.Region.NewTracker()
			writeCount += target.Fill(writtenCount, 1)
			collectPages(t, target.Region, tracker)
			// The post-copy has ended. The next migration has sent these pages once.
			writeCount += target.Fill(writtenCount, 1)
			reclaimGuestPages(t)
			target.Verify(writeCount)
			reportedCount := 0
			for _, page := range collectPages(t, target.Region, tracker) {
				if page < writtenCount {
					reportedCount++
				}
			}
			if reportedCount != writtenCount {
				t.Fatalf("the scan reports %d written pages, expected %d", reportedCount, writtenCount)
			}
		})
	}
}
