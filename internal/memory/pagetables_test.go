package memory

import (
	"bytes"
	"slices"
	"testing"
)

// addActiveMapping makes maxPageTableCount apply, as a second incoming migration does.
func addActiveMapping(t *testing.T) {
	activeMappingCount.Add(1)
	t.Cleanup(func() { activeMappingCount.Add(-1) })
}

func TestReleasingPageTablesDuringWritesKeepsPages(t *testing.T) {
	const tableCount = 2 * maxPageTableCount
	addActiveMapping(t)
	backend, err := newKernelBackend("test", tableCount*pageTableSpanBytes)
	if err != nil {
		t.Fatal(err)
	}
	defer backend.close(func() {})
	createPage := func(table uint32, version byte) []byte {
		return bytes.Repeat([]byte{byte(table), byte(table >> 8), version, 1}, PageSize/4)
	}
	for version := range byte(2) {
		for table := range uint32(tableCount) {
			if err := backend.writeRuns(slices.Values([]pageRun{{table * (pageTableSpanBytes / PageSize), version == 0, createPage(table, version)}})); err != nil {
				t.Fatal(err)
			}
		}
	}
	backend.finishWrites()
	data := make([]byte, PageSize)
	for table := range uint32(tableCount) {
		if err := backend.readRun(table*(pageTableSpanBytes/PageSize), data); err != nil || !bytes.Equal(data, createPage(table, 1)) {
			t.Fatalf("first page of table %d starts with %x, error %v", table, data[:4], err)
		}
	}
}

func TestPageTableSetReportsReleaseThatIsBehind(t *testing.T) {
	addActiveMapping(t)
	backend, err := newKernelBackend("test", 3*maxPageTableCount*pageTableSpanBytes)
	if err != nil {
		t.Fatal(err)
	}
	defer backend.close(func() {})
	for table := range 2 * maxPageTableCount {
		due, isBehind := backend.pageTables.recordWrite(table*pageTableSpanBytes, PageSize)
		if (due != nil) != ((table+1)%maxPageTableCount == 0) || isBehind != (table+1 == 2*maxPageTableCount) {
			t.Fatalf("table %d: release is due: %t, is behind: %t; limit %d", table, due != nil, isBehind, maxPageTableCount)
		}
	}
}
