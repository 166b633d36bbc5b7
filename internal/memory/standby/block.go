package standby

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"iter"
	"math/bits"
	"net"
	"slices"
	"time"

	"github.com/klauspost/compress/s2"

	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/format/wire"
	"evac/internal/memory"
	"evac/internal/memory/migration"
	"evac/internal/network/linksched"
	"evac/internal/network/transport"
)

// Every message names some pages of one aligned block of 64 pages. Integers are little-endian:
//
//	block index (uint32) | page mask (uint64) | payload length (uint24) | kind (uint8) | payload
//
// The first message of a stream has a CBOR streamHeader as its payload. After it:
//
//	stream  from -> to        request payload           reply
//	upload  owner -> holder   contents                  none, but an empty mask is echoed
//	        kindProbe         none                      one pagedelta signature per page
//	        kindQuery         none                      the same, and an empty mask ends a batch of queries
//	        kindPatches       one patch per page        none; the latest batch has queried these pages
//	        kindPack          CBOR packReference        none
//	        kindVerify        one uint64 hash per page  the mask of the pages that the file has; only in a save
//	fetch   target -> holder  none                      contents
//	verify  source -> target  one uint64 hash per page  the mask of the installed pages
//
// Contents are the pages in ascending order. If they are shorter than that, they are an s2 block.
const (
	uploadStream    = "standby.upload"
	fetchStream     = "standby.fetch"
	verifyStream    = "standby.verify"
	protocolVersion = 2

	blockPages         = memory.WordPages
	blockBytes         = blockPages * memory.PageSize
	messageHeaderBytes = 16
	hashBytes          = 8
	writeBufferBytes   = 32 << 10
	// requestTimeout bounds a control request and the opening of a stream.
	requestTimeout = 2 * time.Second
)

// messageKind is kindContents except on an upload stream.
type messageKind uint8

const (
	kindContents messageKind = iota
	kindQuery
	kindPatches
	kindProbe
	kindPack
	kindVerify

	kindShift = 24
)

type streamHeader struct {
	Version  int      `cbor:"1,keyasint"`
	Location location `cbor:"2,keyasint"`
	// Key is set on verify streams. Seed keys the hashes of verify and upload streams.
	Key  migration.Key `cbor:"3,keyasint"`
	Seed uint64        `cbor:"4,keyasint"`
	// OtherSources are replicas from which a load may take any block instead of from Location.
	OtherSources []location `cbor:"5,keyasint,omitempty"`
	// Writer is set on the upload streams of a save.
	Writer vmrecord.SavedCopy `cbor:"6,keyasint,omitzero"`
}

// selection is a subset of the pages of one block.
type selection struct {
	block uint32
	mask  uint64
}

func (s selection) countPages() int { return bits.OnesCount64(s.mask) }

func (s selection) getSizeBytes() int { return s.countPages() * memory.PageSize }

func (s selection) appendPages(pages []uint32) []uint32 {
	for mask := s.mask; mask != 0; mask &= mask - 1 {
		pages = append(pages, s.block*blockPages+uint32(bits.TrailingZeros64(mask)))
	}
	return pages
}

// iterateRuns yields the byte offset in the block and the byte length of each run of pages.
func (s selection) iterateRuns() iter.Seq2[int, int] {
	return func(yield func(int, int) bool) {
		for mask := s.mask; mask != 0; {
			first := bits.TrailingZeros64(mask)
			length := bits.TrailingZeros64(^(mask >> first))
			if !yield(first*memory.PageSize, length*memory.PageSize) {
				return
			}
			mask &= ^uint64(0) << (first + length)
		}
	}
}

// getEndPage returns the index that follows the last page, or at least the block's first page.
func (s selection) getEndPage() uint64 {
	return uint64(s.block)*blockPages + uint64(bits.Len64(s.mask))
}

// blockStream may have one reading and one writing goroutine.
type blockStream struct {
	connection io.ReadWriteCloser
	stopClose  func() bool
	writer     *bufio.Writer
	// pageCount bounds the pages of received messages.
	pageCount uint32

	payload, decompressed, compressed []byte
}

// newBlockStream returns a stream that is closed when ctx ends.
func newBlockStream(ctx context.Context, connection io.ReadWriteCloser) *blockStream {
	return &blockStream{
		connection: connection, writer: bufio.NewWriterSize(connection, writeBufferBytes),
		stopClose: context.AfterFunc(ctx, func() { _ = connection.Close() }),
	}
}

// openStream sends header, and returns a stream of class that is closed when ctx ends.
func (m *Manager) openStream(ctx context.Context, host ids.HostID, name string, class linksched.Class, header streamHeader, pageCount uint32) (*blockStream, error) {
	openCtx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	connection, err := m.config.Transport.OpenStream(openCtx, host, name, class)
	if err != nil {
		return nil, fmt.Errorf("open stream %s to host %s: %w", name, host, err)
	}
	if name == fetchStream {
		connection.SetReceivedVM(header.Key.VM)
	}
	stream := newBlockStream(ctx, connection)
	stream.pageCount, header.Version = pageCount, protocolVersion
	if err := stream.sendMessage(selection{}, wire.Encode(header)); err != nil {
		stream.close()
		return nil, err
	}
	if name == verifyStream {
		// Hashes are 0.2% of the pages that they replace, so they precede every migration's pages.
		connection.SetRank(-1)
	}
	return stream, nil
}

func (s *blockStream) close() {
	s.stopClose()
	_ = s.connection.Close()
}

func isEndOfStream(err error) bool {
	return err == nil || errors.Is(err, io.EOF) || errors.Is(err, net.ErrClosed) || errors.Is(err, transport.ErrClosed)
}

func (s *blockStream) readHeader() (streamHeader, error) {
	_, payload, err := s.readMessage()
	if err != nil {
		return streamHeader{}, err
	}
	header, err := wire.Decode[streamHeader](payload)
	if err == nil && header.Version != protocolVersion {
		err = fmt.Errorf("stream has version %d, expected %d", header.Version, protocolVersion)
	}
	return header, err
}

// writeMessage may leave the message in the write buffer.
func (s *blockStream) writeMessage(pages selection, payload []byte) error {
	return s.writeTypedMessage(kindContents, pages, payload)
}

func (s *blockStream) writeTypedMessage(kind messageKind, pages selection, payload []byte) error {
	header := binary.LittleEndian.AppendUint32(s.writer.AvailableBuffer(), pages.block)
	header = binary.LittleEndian.AppendUint64(header, pages.mask)
	header = binary.LittleEndian.AppendUint32(header, uint32(len(payload))|uint32(kind)<<kindShift)
	if _, err := s.writer.Write(header); err != nil {
		return err
	}
	_, err := s.writer.Write(payload)
	return err
}

func (s *blockStream) sendMessage(pages selection, payload []byte) error {
	if err := s.writeMessage(pages, payload); err != nil {
		return err
	}
	return s.writer.Flush()
}

// compressContents returns a payload that is valid until the next call.
func (s *blockStream) compressContents(contents []byte) []byte {
	s.compressed = s2.Encode(s.compressed[:cap(s.compressed)], contents) //nolint:staticcheck // s2 is deprecated, but its format is stable.
	if len(s.compressed) < len(contents) {
		return s.compressed
	}
	return contents
}

// readMessage returns a payload that is valid until the next call.
func (s *blockStream) readMessage() (selection, []byte, error) {
	kind, pages, payload, err := s.readTypedMessage()
	if kind != kindContents {
		return selection{}, nil, fmt.Errorf("message has kind %d, expected %d", kind, kindContents)
	}
	return pages, payload, err
}

func (s *blockStream) readTypedMessage() (messageKind, selection, []byte, error) {
	var header [messageHeaderBytes]byte
	if _, err := io.ReadFull(s.connection, header[:]); err != nil {
		return 0, selection{}, nil, err
	}
	pages := selection{block: binary.LittleEndian.Uint32(header[:]), mask: binary.LittleEndian.Uint64(header[4:])}
	kind, length := messageKind(header[15]), int(binary.LittleEndian.Uint32(header[12:])%(1<<kindShift))
	if pages.getEndPage() > uint64(s.pageCount) || length > blockBytes || kind > kindVerify {
		return 0, selection{}, nil, fmt.Errorf("message with block %d, mask %#x, %d bytes and kind %d exceeds %d pages, %d bytes or kind %d",
			pages.block, pages.mask, length, kind, s.pageCount, blockBytes, kindVerify)
	}
	s.payload = slices.Grow(s.payload[:0], length)[:length]
	_, err := io.ReadFull(s.connection, s.payload)
	return kind, pages, s.payload, err
}

// readContents is readMessage for a payload of page contents, which it decompresses.
func (s *blockStream) readContents() (selection, []byte, error) {
	pages, payload, err := s.readMessage()
	if err == nil {
		payload, err = s.decompressContents(pages, payload)
	}
	return pages, payload, err
}

// decompressContents returns contents that are valid until the next call.
func (s *blockStream) decompressContents(pages selection, payload []byte) (contents []byte, err error) {
	if len(payload) == pages.getSizeBytes() {
		return payload, nil
	}
	if length, err := s2.DecodedLen(payload); err != nil || length != pages.getSizeBytes() {
		return nil, fmt.Errorf("payload of %d bytes does not decompress to %d pages", len(payload), pages.countPages())
	}
	s.decompressed, err = s2.Decode(s.decompressed[:cap(s.decompressed)], payload)
	return s.decompressed, err
}
