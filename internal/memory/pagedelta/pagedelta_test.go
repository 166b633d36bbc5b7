package pagedelta

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"pgregory.net/rapid"

	"evac/internal/memory"
)

func createPage() []byte {
	page := make([]byte, memory.PageSize)
	_, _ = rand.NewChaCha8([32]byte{}).Read(page)
	return page
}

func TestPatchHasExactlyTheChangedBlocks(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		codec, oldPage, newPage := Codec{Seed: rapid.Uint64().Draw(t, "seed")}, createPage(), createPage()
		changedBlocks := rapid.SliceOfDistinct(rapid.IntRange(0, blockCount-2), rapid.ID).Draw(t, "blocks")
		for _, index := range changedBlocks {
			getBlock(newPage, index)[rapid.IntRange(0, BlockBytes-1).Draw(t, "offset")]++
		}
		encoded, ok := codec.AppendPatch(nil, newPage, codec.AppendSignature(nil, oldPage))
		patch, rest, err := SplitPatch(append(encoded, 7))
		if !ok || err != nil || len(rest) != 1 || len(patch) != HeaderBytes+len(changedBlocks)*BlockBytes {
			t.Fatalf("patch of %d blocks has %d bytes, error %v", len(changedBlocks), len(patch), err)
		}
		damagedPage := createPage()
		damagedPage[memory.PageSize-1]++
		if codec.ApplyPatch(damagedPage, patch) {
			t.Fatal("patch applied to a damaged page")
		}
		if !codec.ApplyPatch(oldPage, patch) || !bytes.Equal(oldPage, newPage) {
			t.Fatal("patched page differs from the new version")
		}
	})
}

func TestRewrittenPageHasNoPatch(t *testing.T) {
	var codec Codec
	if patch, ok := codec.AppendPatch(nil, createPage(), codec.AppendSignature(nil, make([]byte, memory.PageSize))); ok || len(patch) != 0 {
		t.Fatalf("patch has %d bytes, expected none", len(patch))
	}
}

func FuzzApplyPatch(f *testing.F) {
	f.Add(Codec{}.appendBlocks(nil, createPage(), 5))
	f.Fuzz(func(t *testing.T, data []byte) {
		if patch, rest, err := SplitPatch(data); err == nil {
			if (Codec{}).ApplyPatch(createPage(), patch); len(patch)+len(rest) != len(data) {
				t.Fatalf("%d bytes were split into %d and %d", len(data), len(patch), len(rest))
			}
		}
	})
}

// BenchmarkPatchPage measures the work of both hosts for a page with one changed block.
func BenchmarkPatchPage(b *testing.B) {
	codec, oldPage, newPage := Codec{Seed: 1}, createPage(), createPage()
	var signature, patch []byte
	b.SetBytes(memory.PageSize)
	for b.Loop() {
		newPage[0]++
		signature = codec.AppendSignature(signature[:0], oldPage)
		patch, _ = codec.AppendPatch(patch[:0], newPage, signature)
		codec.ApplyPatch(oldPage, patch)
	}
}
