package diskimage

import (
	"encoding/binary"
	"os"
	"path/filepath"
	"testing"
)

// The header stays within what qemu-img accepts. The tables and clusters behind it are arbitrary.
func FuzzValidateTables(f *testing.F) {
	const minClusterBits, clusterBitsRange = 9, 13
	l1Table := binary.BigEndian.AppendUint64(nil, 2*sectorBytes)
	tables := binary.BigEndian.AppendUint64(append(l1Table, make([]byte, sectorBytes-len(l1Table))...), compressedFlag|3*sectorBytes)
	f.Add(uint8(0), uint8(0), uint8(1), append(tables, make([]byte, sectorBytes)...))
	f.Add(uint8(0), uint8(zstdFeature), uint8(1), append(tables, make([]byte, sectorBytes)...))
	f.Add(uint8(7), uint8(extendedL2Feature), uint8(2), l1Table)
	f.Fuzz(func(t *testing.T, clusterBits, features, l1EntryCount uint8, body []byte) {
		content := append(make([]byte, sectorBytes), body...)
		if _, err := binary.Encode(content, binary.BigEndian, qcow2Header{
			Version: 3, ClusterBits: minClusterBits + uint32(clusterBits%clusterBitsRange), IncompatibleFeatures: uint64(features),
			L1EntryCount: uint32(l1EntryCount), L1Offset: sectorBytes,
		}); err != nil {
			t.Fatal(err)
		}
		file, err := os.Create(filepath.Join(t.TempDir(), "image"))
		if err != nil {
			t.Fatal(err)
		}
		defer file.Close()
		if _, err := file.Write(content); err != nil {
			t.Fatal(err)
		}
		if err := validateTables(&Image{file: file, SizeBytes: int64(len(content))}); err == nil && len(body) < int(l1EntryCount)*tableEntryBytes {
			t.Errorf("%d bytes pass for an L1 table of %d entries", len(body), l1EntryCount)
		}
	})
}
