package replicastore

import (
	"bytes"
	"testing"
	"testing/synctest"

	"evac/internal/format/wire"
)

func FuzzUnpackManifest(f *testing.F) {
	f.Add(encodeManifest(manifest{Replicas: []manifestReplica{{RecordNumber: 2, Chunks: []chunkReference{{Digest: 3}}}}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		_, encoded, err := unpackManifest(data)
		if err != nil {
			return
		}
		if content, err := wire.Decode[manifest](encoded); err == nil {
			_, _, err = unpackManifest(encodeManifest(content))
			requireNoError(t, err)
		}
	})
}

func FuzzSplitFrames(f *testing.F) {
	f.Add(appendFrame(appendFrame(nil, 5, frame{}, []byte("earlier segment")), 7, frame{fileID: 1, number: 2}, []byte("current")))
	f.Fuzz(func(t *testing.T, data []byte) {
		for _, split := range splitFrames(data, 7) {
			if encoded := appendFrame(nil, 7, split, nil); !split.isInvalid && !bytes.Contains(data, encoded) {
				t.Fatalf("frame %x is not a part of %x", encoded, data)
			}
		}
		if payloads, length := splitVersion1Frames(data, 7); length > len(data) || length < len(payloads)*version1FrameHeaderSize {
			t.Fatalf("%d bytes were split into %d frames of %d bytes", len(data), len(payloads), length)
		}
	})
}

func FuzzDecodeMessage(f *testing.F) {
	f.Add(EncodeMessage(makeDiscardEntry(2, 1, 3), []Block{makeBlock(1, makeStamp(2)), {Index: 2, Corrupt: true}, {Index: 3, Unavailable: true}, {Index: 4}}))
	f.Fuzz(func(t *testing.T, message []byte) {
		if _, blocks, err := DecodeMessage[LogEntry](message); err == nil && !bytes.HasSuffix(message, AppendBlocks(nil, blocks)) {
			t.Fatalf("the %d decoded blocks are not the body of %x", len(blocks), message)
		}
	})
}

// A peer's entry is either rejected, or leaves every block readable.
func FuzzAppend(f *testing.F) {
	f.Add(EncodeMessage(makeDiscardEntry(1, 1, 200), makeBatch(1, 4).Blocks))
	f.Fuzz(func(t *testing.T, message []byte) {
		entry, blocks, err := DecodeMessage[LogEntry](message)
		if err != nil {
			return
		}
		synctest.Test(t, func(t *testing.T) {
			replica := createTestReplica(t)
			if writeBatch(t.Context(), replica, testBatch{Stamp: entry.Stamp, Previous: entry.Previous, Ranges: entry.Discards, Blocks: blocks}) != nil {
				return
			}
			stored := readAllBlocks(t, reopenReplica(t, replica))
			for _, block := range blocks {
				if !isSameBlock(stored[block.Index], block) {
					t.Fatalf("block %d differs from the written value", block.Index)
				}
			}
		})
	})
}
