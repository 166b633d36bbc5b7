package migration

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"time"

	"github.com/klauspost/compress/s2"

	"evac/internal/memory"
	"evac/internal/memory/pagedelta"
)

// A page frame is the payload of messagePages:
//
//	flags (1 byte) | page count (1 byte) | one uint32 entry per page | contents
//
// An entry is a page index, with zeroPageBit set if the page is zero, or patchBit if it travels as a
// patch. The contents are the whole pages in order and then the patches in order, as one s2 block
// if flagCompressed is set.
const (
	flagCompressed = 1
	// flagFinal marks contents that were read after the last scan of the paused guest.
	flagFinal   = 2
	zeroPageBit = 1 << 31
	patchBit    = 1 << 30

	frameHeaderBytes = 2
	maxFramePages    = memory.MaxBatchPages

	// compressionProbeInterval is the number of frames between attempts while compression does
	// not pay.
	compressionProbeInterval = 32
	// compressionGainWeight is the weight of one frame in the moving average of the gain.
	compressionGainWeight = 1.0 / 8
)

var zeroPage [memory.PageSize]byte

// frameEncoder builds messages in pooled buffers, so that a page is copied once before encryption.
type frameEncoder struct {
	options                      Options
	codec                        pagedelta.Codec
	message, patches, compressed pooledBuffer
	// gainSeconds is the moving average of link time saved minus encoding time, per frame.
	gainSeconds       float64
	skippedFrameCount int
}

func getContentsOffset(pageCount int) int { return messageHeaderBytes + frameHeaderBytes + 4*pageCount }

// prepareContents returns the buffer that the caller fills with pages before encodeMessage.
func (f *frameEncoder) prepareContents(pageCount int) []byte {
	offset := getContentsOffset(pageCount)
	return f.message.resizeStorage(offset + pageCount*memory.PageSize)[offset:]
}

// releaseBuffers invalidates the last message.
func (f *frameEncoder) releaseBuffers() {
	f.message.releaseStorage()
	f.compressed.releaseStorage()
}

// encodeContents replaces the pages in the message buffer by their entries and contents.
func (f *frameEncoder) encodeContents(frame *sentFrame) []byte {
	pages, offset := frame.pages, getContentsOffset(len(frame.pages))
	message, end := f.message.resizeStorage(offset+len(pages)*memory.PageSize), offset
	var patches, signatures []byte
	if frame.kind == framePatched {
		patches = f.patches.resizeStorage(len(pages) * memory.PageSize)[:0]
		defer f.patches.releaseStorage()
		signatures = frame.signatures.resizeStorage(len(pages) * pagedelta.SignatureBytes)
		defer frame.signatures.releaseStorage()
	}
	patchCount := 0
	for index, page := range pages {
		start := offset + index*memory.PageSize
		content := message[start : start+memory.PageSize]
		isZero, isPatched := !f.options.DisableZeroSkipping && bytes.Equal(content, zeroPage[:]), false
		switch {
		case isZero:
			page |= zeroPageBit
		case frame.patchable&(1<<index) != 0:
			patches, isPatched = f.codec.AppendPatch(patches, content, signatures[index*pagedelta.SignatureBytes:])
		}
		if isPatched {
			page, patchCount = page|patchBit, patchCount+1
		} else if !isZero {
			if end != start {
				copy(message[end:], content)
			}
			end += memory.PageSize
		}
		binary.LittleEndian.PutUint32(message[getContentsOffset(index):], page)
	}
	frame.savedBytes = patchCount*memory.PageSize - len(patches)
	return append(message[:end], patches...)
}

// encodeMessage returns a message that is valid until releaseBuffers. flowRate is the
// share of the link, in bytes per second, that the calling goroutine has to fill.
func (f *frameEncoder) encodeMessage(frame *sentFrame, flowRate int64) []byte {
	pages, message := frame.pages, f.encodeContents(frame)
	compressed := f.compressMessage(message, getContentsOffset(len(pages)), flowRate)
	var flags byte
	if frame.isFinal {
		flags |= flagFinal
	}
	if compressed != nil {
		message, flags = compressed, flags|flagCompressed
		f.message.releaseStorage()
	} else {
		f.compressed.releaseStorage()
	}
	message[0] = byte(messagePages)
	binary.LittleEndian.PutUint32(message[1:], uint32(len(message)-messageHeaderBytes))
	message[messageHeaderBytes], message[messageHeaderBytes+1] = flags, byte(len(pages))
	return message
}

// compressMessage returns a copy of message with the bytes from offset compressed, or nil.
func (f *frameEncoder) compressMessage(message []byte, offset int, flowRate int64) []byte {
	contents := message[offset:]
	if f.options.DisableCompression || len(contents) == 0 {
		return nil
	}
	if f.gainSeconds < 0 && f.skippedFrameCount < compressionProbeInterval {
		f.skippedFrameCount++
		return nil
	}
	f.skippedFrameCount = 0
	compressed := f.compressed.resizeStorage(offset + s2.MaxEncodedLen(len(contents)))
	start := time.Now()
	length := len(s2.Encode(compressed[offset:], contents)) //nolint:staticcheck // s2 is deprecated, but its format is stable.
	gain := float64(max(0, len(contents)-length))/float64(flowRate) - time.Since(start).Seconds()
	// A preempted encoder must not disable compression for long, hence the lower bound.
	gain = max(gain, -float64(len(contents))/float64(flowRate))
	f.gainSeconds += compressionGainWeight * (gain - f.gainSeconds)
	if length >= len(contents) {
		return nil
	}
	copy(compressed, message[:offset])
	return compressed[:offset+length]
}

// frame is a decoded page frame. Its slices are reused by the next decodePayload.
type frame struct {
	isFinal      bool
	contentPages []uint32
	zeroPages    []uint32
	patchedPages []uint32
	contents     []byte
	patches      []framePatch
	decompressed pooledBuffer
}

type framePatch struct {
	entryIndex int
	data       []byte
}

func (f *frame) listPages() [3][]uint32 {
	return [...][]uint32{f.contentPages, f.zeroPages, f.patchedPages}
}

func (f *frame) releaseContents() {
	f.contents = nil
	clear(f.patches)
	f.decompressed.releaseStorage()
}

func (f *frame) decodePayload(payload []byte, regionPageCount uint32) error {
	if len(payload) < frameHeaderBytes {
		return fmt.Errorf("page frame has only %d bytes", len(payload))
	}
	flags, pageCount, payload := payload[0], int(payload[1]), payload[frameHeaderBytes:]
	if flags&^(flagCompressed|flagFinal) != 0 || pageCount > maxFramePages || len(payload) < 4*pageCount {
		return fmt.Errorf("page frame with flags %#x, %d pages and %d bytes is invalid", flags, pageCount, len(payload))
	}
	f.isFinal, f.contentPages, f.zeroPages = flags&flagFinal != 0, f.contentPages[:0], f.zeroPages[:0]
	f.patchedPages, f.patches = f.patchedPages[:0], f.patches[:0]
	for index := range pageCount {
		entry := binary.LittleEndian.Uint32(payload[4*index:])
		page := entry &^ (zeroPageBit | patchBit)
		switch {
		case page >= regionPageCount:
			return fmt.Errorf("page %d is outside a region of %d pages", page, regionPageCount)
		case entry == page:
			f.contentPages = append(f.contentPages, page)
		case entry == page|patchBit:
			f.patchedPages, f.patches = append(f.patchedPages, page), append(f.patches, framePatch{entryIndex: index})
		default:
			f.zeroPages = append(f.zeroPages, page)
		}
	}
	contents := payload[4*pageCount:]
	if flags&flagCompressed != 0 {
		length, err := s2.DecodedLen(contents)
		if err != nil || length > pageCount*memory.PageSize {
			return fmt.Errorf("page frame of %d pages has the invalid decompressed length %d", pageCount, length)
		}
		if contents, err = s2.Decode(f.decompressed.resizeStorage(length), contents); err != nil {
			return fmt.Errorf("decompress page frame: %w", err)
		}
	}
	return f.splitContents(contents)
}

func (f *frame) splitContents(contents []byte) (err error) {
	wholeBytes := len(f.contentPages) * memory.PageSize
	if len(contents) < wholeBytes {
		return fmt.Errorf("page frame has %d bytes of contents, expected at least %d", len(contents), wholeBytes)
	}
	f.contents, contents = contents[:wholeBytes], contents[wholeBytes:]
	for index := range f.patches {
		if f.patches[index].data, contents, err = pagedelta.SplitPatch(contents); err != nil {
			return err
		}
	}
	if len(contents) > 0 {
		return fmt.Errorf("page frame has %d bytes after its contents", len(contents))
	}
	return nil
}
