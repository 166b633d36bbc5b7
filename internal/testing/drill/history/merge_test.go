package history

import (
	"bytes"
	"path/filepath"
	"testing"
	"time"

	"pgregory.net/rapid"
)

func TestClockConversionKeepsOrderAndMatchesItsSamples(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		drawTime := func(label string) Time { return Time(rapid.Int64Range(int64(time.Hour), 1<<55).Draw(t, label)) }
		span := time.Duration(rapid.Int64Range(int64(time.Second), int64(24*time.Hour)).Draw(t, "span"))
		drift := time.Duration(rapid.Float64Range(-0.01, 0.01).Draw(t, "drift") * float64(span))
		first := ClockSample{Remote: drawTime("remote"), Local: drawTime("local")}
		clock := Clock{First: first, Last: ClockSample{Remote: first.Remote.Add(span), Local: first.Local.Add(span + drift)}}
		for _, sample := range []ClockSample{clock.First, clock.Last} {
			if converted := clock.ConvertTime(sample.Remote); converted != sample.Local {
				t.Fatalf("sample %+v was converted to %d", sample, converted)
			}
		}
		earlier := first.Remote + Time(rapid.Int64Range(0, int64(span)).Draw(t, "elapsed"))
		later := earlier + Time(rapid.Int64Range(0, 1000).Draw(t, "gap"))
		if clock.ConvertTime(earlier) > clock.ConvertTime(later) {
			t.Fatalf("the conversion reverses the times %d and %d", earlier, later)
		}
	})
}

func TestMergedSegmentIsOnTheLocalClock(t *testing.T) {
	requireNoError := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	remotePath, mergedPath := filepath.Join(t.TempDir(), FileName), filepath.Join(t.TempDir(), FileName)
	remote, err := NewWriter(remotePath)
	requireNoError(err)
	remote.Append(NewRequestBatch("vm", []Request{{Scheduled: 1010, Sent: 1020, Ended: 1030}}))
	remote.Append(Capture{Flows: []PacketFlow{{First: 1040, Last: 1050, PacketCount: 1000}}})
	remote.Append(Connection{Opened: 1060})
	requireNoError(remote.Close())
	var segment bytes.Buffer
	recordCount, err := WriteSegment(&segment, remotePath, Clock{First: ClockSample{Remote: 1001, Local: 1}})
	requireNoError(err)

	merged, err := NewWriter(mergedPath)
	requireNoError(err)
	merged.Append(Phase{Time: 5})
	merged.AppendSegment(&segment, recordCount)
	merged.Append(Phase{Time: 70})
	requireNoError(merged.Close())
	h, err := ReadFile(mergedPath)
	requireNoError(err)
	requests, err := h.RequestBatches[0].AppendRequests(nil)
	requireNoError(err)
	if !h.Complete || len(h.Phases) != 2 || requests[0] != (Request{Scheduled: 10, Sent: 20, Ended: 30}) ||
		h.Captures[0].Flows[0] != (PacketFlow{First: 40, Last: 50, PacketCount: 1000}) || h.Connections[0] != (Connection{Opened: 60}) {
		t.Fatalf("merged history %+v with the requests %+v, expected every non-zero remote time to be 1000 earlier", h, requests)
	}
}
