package standby

import (
	"bytes"
	"testing"
	"time"

	"evac/internal/base/ids"
	"evac/internal/memory"
	"evac/internal/memory/pagedelta"
	"evac/internal/network/linksched"
)

func TestRefreshSendsOnlyChangedBlocks(t *testing.T) {
	for name, run := range map[string]func(*testing.T, ids.HostID, Options, func(*testing.T, *testCluster)){"file": runCluster, "resident": runResidentCluster} {
		t.Run(name, func(t *testing.T) {
			run(t, 2, Options{RefreshBudget: 0.1, CrossZoneBytesPerDay: DefaultCrossZoneBytesPerDay}, func(t *testing.T, c *testCluster) {
				guest := c.bootGuest(1)
				guest.pauseGuest()
				holder := guest.waitUntilFilled()
				filledBytes := guest.host.link.GetSentBytes(linksched.ClassStandby)
				for page := range testPageCount {
					// A block thus mixes unchanged, patched and whole pages.
					offset := page*memory.PageSize + page
					guest.reference[offset] += byte(page % 3)
					requireSuccess(t, guest.region.WriteAsGuest(int64(offset), guest.reference[offset:][:1]))
					if page%50 == 7 {
						requireSuccess(t, guest.writePage(page))
					}
				}
				time.Sleep(2 * time.Minute)
				if sentBytes := guest.host.link.GetSentBytes(linksched.ClassStandby) - filledBytes; sentBytes > testSizeBytes/15 {
					t.Errorf("the refresh of %d bytes sent %d", testSizeBytes, sentBytes)
				}
				if sentFraction := guest.migrateGuest(holder); sentFraction > 0.01 {
					t.Errorf("the migration sent %.3f of the memory after a complete refresh", sentFraction)
				}
			})
		})
	}
}

func FuzzApplyPatches(f *testing.F) {
	var codec pagedelta.Codec
	base := make([]byte, 3*memory.PageSize)
	patch, _ := codec.AppendPatch(nil, append([]byte{1}, base...), codec.AppendSignature(nil, base))
	f.Add(uint64(0b100), patch)
	f.Add(uint64(0b010), patch)
	f.Add(uint64(0b101), patch)
	f.Fuzz(func(t *testing.T, mask uint64, patches []byte) {
		queried := queriedPages{selection{mask: 0b1101}, bytes.Clone(base)}
		patched, contents, err := queried.applyPatches(codec, selection{mask: mask}, patches)
		if err == nil && (patched.mask&^(mask&queried.mask) != 0 || len(contents) != patched.getSizeBytes()) {
			t.Fatalf("patches of mask %#x gave mask %#x and %d bytes", mask, patched.mask, len(contents))
		}
	})
}
