package history

import (
	"io"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"
	"pgregory.net/rapid"

	evacv1 "evac/api/evac/v1"
)

const testHeader = `{"type":"header","data":{"version":1}}` + "\n"

func TestEveryRecordTypeSurvivesTheFile(t *testing.T) {
	directory := t.TempDir()
	path := filepath.Join(directory, FileName)
	writer, err := NewWriter(path)
	if err != nil {
		t.Fatal(err)
	}
	expected := &History{Complete: true}
	for recordType, decode := range decoders {
		record, err := decode([]byte(`{"time":7,"vm":"a\n\"b","name":"n","data":"AAE=","dropped_count":1,"description":"d"}`))
		if err != nil || record.getType() != recordType {
			t.Fatalf("decoding type %q returned %v, %v", recordType, record, err)
		}
		writer.Append(record)
		expected.Add(record)
	}
	if err := writer.Close(); err != nil {
		t.Fatal(err)
	}
	actual, err := ReadFile(directory)
	if err != nil {
		t.Fatal(err)
	}
	if expected.Header = actual.Header; !reflect.DeepEqual(actual, expected) {
		t.Errorf("read %+v, expected %+v", actual, expected)
	}
	for field, value := range reflect.ValueOf(*actual).Fields() {
		if value.IsZero() {
			t.Errorf("no record type fills History.%s", field.Name)
		}
	}

	content, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	for length := range content {
		if err := os.WriteFile(path, content[:length], 0o600); err != nil {
			t.Fatal(err)
		}
		if h, err := ReadFile(path); err == nil && h.Complete {
			t.Fatalf("the first %d of %d bytes were read as a complete history", length, len(content))
		}
		if h, err := ReadIntactPart(path); err == nil && h.Complete {
			t.Fatalf("the intact part of the first %d of %d bytes is a complete history", length, len(content))
		} else if err != nil && length == len(content)-1 {
			t.Fatalf("a history without its last byte has no intact part: %v", err)
		}
	}
}

func TestInvalidFilesAreRejected(t *testing.T) {
	const trailerLine = `{"type":"trailer","data":{"record_count":0}}` + "\n"
	for content, expected := range map[string]string{
		"":                                       "empty",
		trailerLine:                              `expected "header"`,
		`{"type":"header","data":{"version":2}}`: "version is 2",
		testHeader + `{"type":"other"}`:          "unknown record type",
		testHeader + `{"type":"phase","data":1}`: "line 2",
		testHeader + trailerLine + trailerLine:   "follows the trailer",
		testHeader + `{"type":"phase","data":{}}` + "\n" + trailerLine: "counts 0 records",
	} {
		if _, err := decodeLines(strings.NewReader(content)); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("reading %q returned %v, expected %q", content, err, expected)
		}
	}
}

func TestRequestBatchKeepsEveryField(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		expected := rapid.SliceOfN(rapid.Make[Request](), 1, 20).Draw(t, "requests")
		for index := range expected {
			expected[index].Kind %= kindCount
			expected[index].Outcome %= outcomeCount
		}
		if actual, err := NewRequestBatch("vm", expected).AppendRequests(nil); err != nil || !reflect.DeepEqual(actual, expected) {
			t.Fatalf("unpacked %+v, %v", actual, err)
		}
	})
}

func TestAPIRepliesAreConverted(t *testing.T) {
	status := NewHostStatus(5, &evacv1.GetHostResponse{Host: &evacv1.Host{
		State: evacv1.HostState_HOST_STATE_READY, Migrations: []*evacv1.Migration{{Phase: evacv1.MigrationPhase_MIGRATION_PHASE_POSTCOPY}},
	}})
	if status.State != "ready" || status.Migrations[0].Phase != "postcopy" {
		t.Errorf("host status is %+v", status)
	}
	if vm := NewVMStatus(&evacv1.VM{State: evacv1.VMState_VM_STATE_DISK_LOST}); vm.State != "disk_lost" {
		t.Errorf("VM state is %q, expected disk_lost", vm.State)
	}
	if event := NewEvent(&evacv1.Event{}); event.Time != 0 {
		t.Errorf("an event without a time has time %d", event.Time)
	}
	future := time.Now().Add(time.Hour)
	if offset := NewEvent(&evacv1.Event{Time: timestamppb.New(future)}).Time.Sub(ConvertTime(future)); offset.Abs() > time.Minute {
		t.Errorf("the event's time is off by %s", offset)
	}
}

func FuzzDecodeLines(f *testing.F) {
	f.Add(testHeader + `{"type":"request_batch","data":{"vm":"a","data":"AAAAAAAAAAAAAA=="}}`)
	f.Fuzz(func(t *testing.T, content string) {
		if h, err := decodeLines(strings.NewReader(content)); err == nil && h.Header.Version != FormatVersion {
			t.Fatalf("version %d was accepted", h.Header.Version)
		}
	})
}

func FuzzAppendRequests(f *testing.F) {
	f.Add(NewRequestBatch("vm", []Request{{Kind: KindProbe, Sent: 5}}).Data)
	f.Fuzz(func(t *testing.T, data []byte) {
		requests, _ := RequestBatch{Data: data}.AppendRequests(nil)
		if repeated, err := NewRequestBatch("", requests).AppendRequests(nil); err != nil || !reflect.DeepEqual(repeated, requests) {
			t.Fatalf("repacking %+v gave %+v, %v", requests, repeated, err)
		}
	})
}

func decodeLines(reader io.Reader) (*History, error) {
	h := &History{}
	return h, h.scanLines(reader, h.addRecord)
}
