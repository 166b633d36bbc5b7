package load

import (
	"bytes"
	"context"
	"io"
	"math"
	"math/rand/v2"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"evac/internal/testing/drill/history"
	"evac/internal/testing/drill/testbed"
)

func TestZipfSharesOfSessionsAddUp(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		totalCount := rapid.IntRange(1, 300).Draw(t, "totalCount")
		splitRank, exponent := rapid.IntRange(0, totalCount).Draw(t, "splitRank"), rapid.Float64Range(0, 3).Draw(t, "exponent")
		sum := newZipfTable(0, splitRank, totalCount, exponent).share + newZipfTable(splitRank, totalCount-splitRank, totalCount, exponent).share
		if math.Abs(sum-1) > 1e-9 {
			t.Fatalf("shares add up to %g", sum)
		}
	})
}

func TestZipfTableFavorsLowRanks(t *testing.T) {
	table, random := newZipfTable(0, 3, 3, 1), rand.New(rand.NewPCG(1, 2))
	var counts [3]float64
	for range 110000 {
		counts[table.drawSlot(random)]++
	}
	for slot, expected := range []float64{60000, 30000, 20000} {
		if math.Abs(counts[slot]-expected) > 1000 {
			t.Errorf("slot %d was drawn %g times, expected about %g", slot, counts[slot], expected)
		}
	}
}

func TestBlockContentIdentifiesExactlyItsWrite(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		content := diskContent{seed: rapid.Uint64().Draw(t, "seed"), seededBlockCount: 4}
		block, value := rapid.Int64Range(0, 8).Draw(t, "block"), rapid.Uint64().Draw(t, "value")
		data := content.buildBlock(block, value)
		if actual, corrupt := content.identifyBlock(block, bytes.TrimRight(data, "\x00")); actual != value || corrupt != "" {
			t.Fatalf("identified value %d (%s), expected %d", actual, corrupt, value)
		}
		if _, corrupt := content.identifyBlock(block+1, data); value != 0 && corrupt == "" {
			t.Fatal("the data of another block was accepted")
		}
		data[rapid.IntRange(0, blockBytes-1).Draw(t, "offset")] ^= 1
		if _, corrupt := content.identifyBlock(block, data); corrupt == "" {
			t.Fatal("a flipped bit was accepted")
		}
	})
}

func TestWorkerRejectsOtherProtocolVersion(t *testing.T) {
	err := RunWorker(context.Background(), strings.NewReader(`{"Version":2}`), io.Discard)
	if err == nil || !strings.Contains(err.Error(), "version 2") {
		t.Errorf("RunWorker returned %v, expected an error that names version 2", err)
	}
}

func FuzzReadReply(f *testing.F) {
	for _, seed := range []string{"+OK\r\n:1\r\n", "$9\r\n1 a 2 x y\r\n", "$-1\r\n", "$99999999999\r\n", "$9\r\nboot_id:z\r\n", "\r\n"} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		for reader := newReplyReader(bytes.NewReader(input)); ; {
			answer, err := reader.readReply()
			if err != nil {
				return
			}
			if !bytes.Contains(input, append(bytes.Clone(answer.data), "\r\n"...)) {
				t.Fatalf("reply %s is not part of the input", answer)
			}
			if parseSequenceReply(answer, []byte("x y"), &history.Request{}) && !bytes.HasSuffix(answer.data, []byte(" x y")) {
				t.Fatalf("reply %s was accepted without its payload", answer)
			}
			if _, _, err := parseInfoReply(answer); err == nil && !bytes.Contains(answer.data, []byte("boot_id:")) {
				t.Fatalf("reply %s was accepted without a boot ID", answer)
			}
		}
	})
}

func FuzzParseServicePacket(f *testing.F) {
	f.Add([]byte{0x45, 0, 0, 40, 0, 7, 0, 0, 64, 6, 0, 0, 10, 0, 0, 1, 10, 0, 0, 2, 0x18, 0xeb})
	f.Add([]byte{0x4f, 0, 0, 40, 0, 7, 0, 0, 64, 6, 0, 0, 10, 0, 0, 1, 10, 0, 0, 2})
	f.Fuzz(func(t *testing.T, packet []byte) {
		if key, found := parseServicePacket(packet); found && !testbed.PublicNetwork.Contains(key.source.Addr()) && !bytes.Contains(packet, []byte{ServicePort >> 8, ServicePort & 0xff}) {
			t.Fatalf("packet %x was accepted without the service port", packet)
		}
	})
}
