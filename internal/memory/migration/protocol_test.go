package migration

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"evac/internal/format/wire"
	"evac/internal/memory"
)

func TestFrameRoundTrip(t *testing.T) {
	var encoder frameEncoder
	var decoded frame
	rapid.Check(t, func(t *rapid.T) {
		pages := rapid.SliceOfNDistinct(rapid.Uint32Range(0, 999), 1, maxFramePages, rapid.ID).Draw(t, "pages")
		contents, expected := encoder.prepareContents(len(pages)), map[uint32][]byte{}
		clear(contents)
		for index, page := range pages {
			content := contents[index*memory.PageSize:][:memory.PageSize]
			_, _ = rand.NewChaCha8([32]byte{byte(index)}).Read(content[:rapid.SampledFrom([]int{0, 100, memory.PageSize}).Draw(t, "length")])
			expected[page] = slices.Clone(content)
		}
		isFinal := rapid.Bool().Draw(t, "isFinal")
		reader := messageReader{reader: bytes.NewReader(encoder.encodeMessage(&sentFrame{pages: pages, isFinal: isFinal}, rapid.SampledFrom([]int64{1e3, 1e12}).Draw(t, "rate")))}
		kind, payload, err := reader.readMessage(1 << 20)
		if err == nil {
			err = decoded.decodePayload(payload, 1000)
		}
		if err != nil || kind != messagePages || decoded.isFinal != isFinal || len(decoded.contentPages)+len(decoded.zeroPages) != len(pages) {
			t.Fatalf("decoded type %d, pages %v and %v, error %v", kind, decoded.contentPages, decoded.zeroPages, err)
		}
		actual := append(slices.Clone(decoded.contents), make([]byte, len(decoded.zeroPages)*memory.PageSize)...)
		for index, page := range slices.Concat(decoded.contentPages, decoded.zeroPages) {
			if !bytes.Equal(actual[index*memory.PageSize:][:memory.PageSize], expected[page]) {
				t.Fatalf("page %d differs", page)
			}
		}
	})
}

func FuzzDecodeMessages(f *testing.F) {
	const pageCount = 100
	var encoder frameEncoder
	encoder.prepareContents(2)[0] = 1
	f.Add(slices.Clone(encoder.encodeMessage(&sentFrame{pages: []uint32{3, 4}, isFinal: true}, 1)))
	f.Add(encoder.encodeHashes(memory.Span{Masks: []uint64{0b1010}}, []uint64{7, 8}))
	f.Add(appendMessage(nil, messageQuery, encodeQuery([]uint32{3, 4})))
	f.Add(appendMessage(nil, messageFault, encodeFault(memory.Fault{Page: 5})))
	f.Add(appendMessage(nil, messageHandoff, wire.Encode(handoffMessage{Missing: []byte{1, 4, 2}, Required: []byte{1, 4}})))
	f.Fuzz(func(t *testing.T, data []byte) {
		reader := messageReader{reader: bytes.NewReader(data)}
		_, payload, err := reader.readMessage(1 << 20)
		if err != nil {
			return
		}
		var decoded frame
		if decoded.decodePayload(payload, pageCount) == nil && len(decoded.contents) != len(decoded.contentPages)*memory.PageSize {
			t.Errorf("frame has %d pages and %d bytes", len(decoded.contentPages), len(decoded.contents))
		}
		if pages, err := decodeQuery(payload); err == nil && !bytes.Equal(encodeQuery(pages), payload) {
			t.Errorf("query %x was decoded as %v", payload, pages)
		}
		if index, _, ok := decodeAck(payload); ok && index != int(payload[0]) {
			t.Errorf("acknowledgement %x names stream %d", payload, index)
		}
		if fault, err := decodeFault(payload, pageCount); err == nil && fault.Page >= pageCount {
			t.Errorf("fault on page %d was accepted", fault.Page)
		}
		if span, hashes, err := decodeHashes(payload, pageCount); err == nil {
			pages := memory.NewBitmap(pageCount)
			if pages.AddSpan(span); len(hashes) != hashBytes*len(slices.Collect(pages.IterateAll())) {
				t.Errorf("span %+v has %d bytes of hashes", span, len(hashes))
			}
		}
		missing, required := memory.NewBitmap(pageCount), memory.NewBitmap(pageCount)
		if _, err := decodeHandoff(payload, missing, required); err == nil && required.GetCount() > missing.GetCount() {
			t.Errorf("handoff requires %d of %d missing pages", required.GetCount(), missing.GetCount())
		}
	})
}
