package replicaserver

import (
	"maps"
	"testing"

	"evac/internal/cluster/ownership/diskrecord"
)

func FuzzDecodeMarks(f *testing.F) {
	encoded := encodeMarks(markTable{1: {Acknowledged: diskrecord.Stamp{Epoch: 2, Sequence: 3}}})
	f.Add(encoded)
	f.Add(encoded[:markHeaderSize-1])
	f.Add(encoded[:len(encoded)-1])
	f.Fuzz(func(t *testing.T, data []byte) {
		if table, err := decodeMarks(data); err == nil {
			if decoded, err := decodeMarks(encodeMarks(table)); err != nil || !maps.Equal(decoded, table) {
				t.Errorf("the table %v decodes as %v with error %v", table, decoded, err)
			}
		}
	})
}
