package replicaserver

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"

	"evac/internal/base/durable"
	"evac/internal/cluster/ownership/diskrecord"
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
			if decoded, err := decodeMarks(encodeMarks(marks)); err != nil || !bytes.Equal(wire.Encode(decoded), wire.Encode(marks)) {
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
