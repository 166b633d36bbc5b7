package replicaserver

import (
	"encoding/binary"
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"

	"evac/internal/base/durable"
	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/diskprotocol"
	"evac/internal/disk/replicastore"
	"evac/internal/format/wire"
)

func makeMarks(sequence uint64) storedMarks {
	return storedMarks{Applied: markTable{1: {Acknowledged: diskrecord.Stamp{Epoch: 2, Sequence: sequence}}}}
}

func FuzzDecodeMarks(f *testing.F) {
	encoded := encodeMarks(makeMarks(3))
	f.Add(encoded)
	f.Add(encoded[:markHeaderSize-1])
	f.Add(encoded[:markHeaderSize+1])
	f.Fuzz(func(t *testing.T, data []byte) {
		if marks, err := decodeMarks(data); err == nil {
			if decoded, err := decodeMarks(encodeMarks(marks)); err != nil || !maps.Equal(decoded.Applied, marks.Applied) || fmt.Sprint(decoded.Entries) != fmt.Sprint(marks.Entries) {
				t.Errorf("the marks %v decode as %v with error %v", marks, decoded, err)
			}
		}
	})
}

func TestMarksOfAnEarlierReleaseAndOfTheLastSaveOutlastATornSave(t *testing.T) {
	files, body := vfs.NewCrashableMem(), wire.Encode(makeMarks(1).Applied)
	header := binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint32(nil, legacyMarkFormatVersion), xxh3.Hash(body))
	if err := durable.ReplaceFile(files, "/marks", append(header, body...)); err != nil {
		t.Fatal(err)
	}
	for sequence := uint64(1); sequence < 5; sequence++ {
		stored := markFiles{fs: files, path: "/marks"}
		if marks, _ := stored.loadMarks(); marks.Applied[1] != makeMarks(sequence).Applied[1] {
			t.Fatalf("the marks are %v, expected those of save %d", marks, sequence)
		}
		if err := stored.saveMarks(makeMarks(sequence + 1)); err != nil {
			t.Fatal(err)
		}
		if _, err := stored.files[(stored.sequence+1)%2].WriteAt([]byte("torn save"), markHeaderSize); err != nil {
			t.Fatal(err)
		}
		files = files.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(1, 1))})
	}
}

// makeFullMarks returns marks of diskCount disks, in which every field differs.
func makeFullMarks(diskCount int) storedMarks {
	marks := storedMarks{Sequence: 1 << 40, Applied: markTable{}, Entries: map[ids.VMID]diskprotocol.EntryMark{}, AppliedBranches: map[ids.VMID]uint64{}}
	random := rand.New(rand.NewPCG(1, 1))
	drawStamp := func() diskrecord.Stamp {
		return diskrecord.Stamp{Epoch: ids.Epoch(random.Uint64N(1000)), Sequence: random.Uint64N(1 << 50)}
	}
	for range diskCount {
		disk := ids.VMID(random.Uint64())
		marks.Applied[disk], marks.AppliedBranches[disk] = replicastore.Witness{Progress: drawStamp(), Acknowledged: drawStamp()}, random.Uint64()
		marks.Entries[disk] = diskprotocol.EntryMark{BranchID: random.Uint64(), Committed: drawStamp(), Pending: []diskrecord.Stamp{drawStamp(), drawStamp()}}
	}
	return marks
}

func TestEveryFieldOfTheMarksIsStored(t *testing.T) {
	expected := makeFullMarks(45)
	if actual, err := decodeMarks(encodeMarks(expected)); err != nil || !reflect.DeepEqual(actual, expected) {
		t.Errorf("the marks %v decode as %v with error %v", expected, actual, err)
	}
	body := appendMarks(nil, makeFullMarks(2))
	for length := range len(body) {
		if _, err := parseMarks(body[:length]); err == nil {
			t.Errorf("the first %d of %d bytes are accepted", length, len(body))
		}
	}
}

func BenchmarkEncodeMarks(b *testing.B) {
	marks := makeFullMarks(45)
	for b.ReportAllocs(); b.Loop(); {
		encodeMarks(marks)
	}
}
