package logqueue

import (
	"bufio"
	"fmt"
	"io"
	"testing"
	"testing/synctest"
	"time"
)

func TestBlockedDestinationLosesOnlyTheExcess(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lineFormat, keptCount, excessCount = "%01023d\n", maxQueuedBytes / 1024, 10
		reader, destination := io.Pipe()
		var reportedCount int64
		queue := New(destination, func(droppedCount int64) { reportedCount += droppedCount })
		for index := range keptCount + excessCount {
			fmt.Fprintf(queue, lineFormat, index)
		}
		queue.Flush(time.Second)
		lines := bufio.NewReader(reader)
		for index := range keptCount {
			if line, _ := lines.ReadString('\n'); line != fmt.Sprintf(lineFormat, index) {
				t.Fatalf("line %d is %q", index, line)
			}
		}
		queue.Flush(time.Second)
		if count := queue.GetDroppedCount(); count != excessCount || reportedCount != excessCount {
			t.Errorf("%d lines were dropped and %d reported, expected %d", count, reportedCount, excessCount)
		}
	})
}

func TestClosedDestinationCountsEveryLine(t *testing.T) {
	reader, destination := io.Pipe()
	reader.Close()
	queue := New(destination, func(int64) { t.Error("a gap was reported to a closed destination") })
	for range 3 {
		if _, err := io.WriteString(queue, "line\n"); err != nil {
			t.Fatal(err)
		}
	}
	if queue.Flush(time.Minute); queue.GetDroppedCount() != 3 {
		t.Errorf("%d lines were dropped, expected 3", queue.GetDroppedCount())
	}
}
