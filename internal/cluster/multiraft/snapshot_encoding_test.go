package multiraft

import (
	"bytes"
	"testing"

	"evac/internal/base/ids"
	"evac/internal/format/wire"
)

func TestLargeSnapshotIsCompressedAndDamageIsDetected(t *testing.T) {
	for valueSize, isCompressed := range map[int]bool{10: false, minCompressedSnapshotBytes: true} {
		original := newInitialSnapshot(0, []ids.HostID{1}, convertToItems(map[string][]byte{"key": make([]byte, valueSize)}))
		encoded, expected := encodeSnapshot(original), wire.Encode(original)
		decoded, err := decodeSnapshot(encoded)
		if err != nil || !bytes.Equal(wire.Encode(decoded), expected) || (len(encoded) < len(expected)) != isCompressed {
			t.Errorf("%d bytes were sent as %d, and decoded with error %v", len(expected), len(encoded), err)
		}
		if _, err := decodeSnapshot(encoded[:len(encoded)-1]); err == nil {
			t.Errorf("a truncated snapshot of %d bytes was accepted", len(encoded))
		}
	}
}
