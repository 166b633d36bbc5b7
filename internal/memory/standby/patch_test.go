package standby

import (
	"bytes"
	"slices"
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

func TestOmittedBasesAreNeitherLoadedNorCounted(t *testing.T) {
	runCluster(t, 4, defaultOptions, func(t *testing.T, c *testCluster) {
		guest := c.bootGuest(1)
		guest.pauseGuest()
		holder := guest.waitUntilFilled()
		for page := range testPageCount / 2 {
			offset := page * memory.PageSize
			guest.reference[offset]++
			requireSuccess(t, guest.region.WriteAsGuest(int64(offset), guest.reference[offset:][:1]))
		}
		for deadline := time.Now().Add(time.Minute); guest.copy.GetStatus().BaseBytes == 0 && time.Now().Before(deadline); {
			time.Sleep(10 * time.Millisecond)
		}
		other := c.selectOtherHost(append(guest.listHolders(), guest.host)...)
		for _, test := range []struct {
			target                   *testHost
			omitsBases, expectsBases bool
		}{{other, false, true}, {other, true, false}, {holder, true, true}} {
			delegation := guest.copy.DelegatePages(test.target.id, DelegationOptions{OmitsRemoteBases: test.omitsBases})
			status, delegatedBytes := guest.copy.GetStatus(), int64(delegation.GetPages().GetCount())*memory.PageSize
			if delegation.Close(); status.BaseBytes > 0 != test.expectsBases || delegatedBytes != status.GetLoadBytes() {
				t.Errorf("host %v loads %d bytes with the status %+v, expected bases: %t", test.target.id, delegatedBytes, status, test.expectsBases)
			}
		}
	})
}

func TestHolderEndsStreamThatViolatesBatchRules(t *testing.T) {
	for name, kinds := range map[string][]messageKind{
		"oversized batch":       slices.Repeat([]messageKind{kindQuery}, maxQueryCount+1),
		"patches without query": {kindProbe, kindPatches},
		"repeated patches":      {kindQuery, kindPatches, kindPatches},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 2, Options{}, func(t *testing.T, c *testCluster) {
				guest := c.bootGuest(1)
				guest.waitUntilFilled()
				held := guest.copy.getLocation()
				stream, err := guest.host.openStream(t.Context(), held.Holder, uploadStream, linksched.ClassStandby, streamHeader{Location: held}, testPageCount)
				requireSuccess(t, err)
				defer stream.close()
				for _, kind := range kinds {
					requireSuccess(t, stream.writeTypedMessage(kind, selection{mask: 1}, make([]byte, pagedelta.HeaderBytes)))
				}
				requireSuccess(t, stream.sendMessage(selection{}, nil))
				for reply := (selection{mask: 1}); err == nil; reply, _, err = stream.readMessage() {
					if reply.mask == 0 {
						t.Fatalf("the holder has confirmed the messages %v", kinds)
					}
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
		queried := queriedPages{selection: selection{mask: 0b1101}, contents: bytes.Clone(base)}
		patched, contents, err := queried.applyPatches(codec, selection{mask: mask}, patches)
		if err == nil && (patched.mask&^(mask&queried.mask) != 0 || len(contents) != patched.getSizeBytes()) {
			t.Fatalf("patches of mask %#x gave mask %#x and %d bytes", mask, patched.mask, len(contents))
		}
	})
}
