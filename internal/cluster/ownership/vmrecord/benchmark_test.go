package vmrecord

import (
	"testing"

	"evac/internal/format/wire"
)

// BenchmarkLocalRecord compares the two ways in which multiraft.RecordType.GetLocal obtains a record.
func BenchmarkLocalRecord(b *testing.B) {
	record := Record{ID: 1 << 60, Revision: 9}
	record.Spec = Spec{Name: "lobby-1", MemoryBytes: 1 << 30, DriverOptions: map[string]string{"zero": "0.1", "random": "0.6", "dirty_rate": "1000", "working_set": "0.15"}}
	encoded := wire.Encode(record)
	b.Run("decode", func(b *testing.B) {
		for b.Loop() {
			if _, _, err := wire.DecodeVersioned[Record](encoded); err != nil {
				b.Fatal(err)
			}
		}
	})
	b.Run("clone", func(b *testing.B) {
		for b.Loop() {
			wire.Clone(record)
		}
	})
}
