package standby

import (
	"crypto/sha256"
	"errors"
	"testing"

	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/format/wire"
	"evac/internal/memory"
)

func newTestManifest(contents []byte) []byte {
	saved := manifest{Seed: 7}
	saved.appendBlock(0b101, appendPageHashes(nil, contents, saved.Seed))
	return wire.Encode(saved)
}

func TestManifestRejectsOtherPagesAndOtherManifests(t *testing.T) {
	contents := make([]byte, 2*memory.PageSize)
	encoded := newTestManifest(contents)
	state := vmrecord.SavedState{Digest: sha256.Sum256(encoded)}
	decoded, pages, err := decodeManifest(encoded, state, 3)
	if err != nil || pages.GetCount() != 2 || decoded.verifyBlock(0, contents) != nil {
		t.Fatalf("the manifest does not accept its own pages: %v", err)
	}
	contents[len(contents)-1] = 1
	_, _, digestErr := decodeManifest(newTestManifest(contents), state, 3)
	_, _, sizeErr := decodeManifest(encoded, state, 2)
	for name, err := range map[string]error{"page": decoded.verifyBlock(0, contents), "digest": digestErr, "size": sizeErr} {
		if !errors.Is(err, ErrSavedStateLost) {
			t.Errorf("another %s gives the error %v, expected ErrSavedStateLost", name, err)
		}
	}
}

func FuzzDecodeManifest(f *testing.F) {
	f.Add(newTestManifest(nil), uint16(3))
	f.Fuzz(func(t *testing.T, encoded []byte, pageCount uint16) {
		decoded, pages, err := decodeManifest(encoded, vmrecord.SavedState{Digest: sha256.Sum256(encoded)}, uint32(pageCount))
		if err != nil {
			return
		}
		for page := range pages.IterateAll() {
			if _ = decoded.verifyBlock(page/blockPages, nil); page >= uint32(pageCount) {
				t.Fatalf("the manifest lists page %d of %d", page, pageCount)
			}
		}
	})
}
