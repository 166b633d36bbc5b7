package migration

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"
	"time"

	"evac/internal/format/wire"
	"evac/internal/memory"
	"evac/internal/memory/pagedelta"
)

// Every message is a type byte, a uint32 payload length and the payload. Integers are
// little-endian. Each stream starts with hello and welcome.
const (
	streamName      = "migration"
	protocolVersion = 2

	messageHeaderBytes = 5
	// MaxDeviceStateBytes is the size limit of the device state of a handoff.
	MaxDeviceStateBytes = 256 << 20
	maxHelloBytes       = 1 << 10
	maxSignaturesBytes  = 1 + maxFramePages*pagedelta.SignatureBytes
	maxFlowCount        = 16
	// maxStreamCount covers the control stream, the bulk flows and the urgent flows.
	maxStreamCount = 1 + 2*maxFlowCount
	controlIndex   = 0

	heartbeatInterval = 250 * time.Millisecond
	// silenceTimeout ends a session whose target has sent nothing. A new connection recovers from
	// a link break sooner than TCP's exponential backoff does.
	silenceTimeout   = 2500 * time.Millisecond
	handshakeTimeout = 5 * time.Second
)

type messageType uint8

const (
	// From the source.
	messageHello   messageType = iota + 1 // CBOR hello.
	messagePages                          // A page frame; see frame.go.
	messageHistory                        // memory.Region.ExportHistory.
	messageEnding                         // Empty: the pause is near.
	messageHandoff                        // CBOR handoffMessage.
	// From the target; all but messageWelcome use the control stream.
	messageWelcome   // CBOR welcome.
	messageAck       // Stream index byte, and uvarint masks of the rejected entries of its oldest unacknowledged frame.
	messageFault     // uint32 page, uint32 thread.
	messageHeartbeat // Empty.
	messageComplete  // Empty: no page is missing.
	// From the source to a relay.
	messageRelay // CBOR relayRequest.
	// From the source on a flow, and the reply on the control stream; see sendpatch.go.
	messageQuery      // One uint32 per page.
	messageSignatures // Stream index byte, and one signature per page of its oldest unanswered query.
	// From the source on a flow, and acknowledged like a page frame.
	messageHashes // See verification.go.
)

type hello struct {
	Version  int    `cbor:"1,keyasint"`
	Key      Key    `cbor:"2,keyasint"`
	SenderID uint64 `cbor:"3,keyasint"`
	// ReceiverID is zero until the source has received a welcome.
	ReceiverID uint64 `cbor:"4,keyasint"`
	// Generation orders the sessions of one sender.
	Generation  uint64 `cbor:"5,keyasint"`
	StreamIndex uint8  `cbor:"6,keyasint"`
	PageCount   uint32 `cbor:"7,keyasint"`
	// IsResumed is set by a sender that replaces another after the commit.
	IsResumed bool `cbor:"20,keyasint,omitempty"`
}

type welcome struct {
	Error      *wire.Error `cbor:"1,keyasint"`
	ReceiverID uint64      `cbor:"2,keyasint"`
	IsComplete bool        `cbor:"3,keyasint"`
	// Missing is set on the control stream if the target has processed the handoff.
	Missing []byte `cbor:"4,keyasint"`
	// Stored is set on the control stream if the target has pages that no frame has confirmed.
	Stored []byte `cbor:"5,keyasint,omitempty"`
}

type handoffMessage struct {
	DeviceState []byte `cbor:"1,keyasint"`
	Missing     []byte `cbor:"2,keyasint"`
	// Required is a subset of Missing. It is nil if the sets are equal.
	Required []byte `cbor:"3,keyasint"`
}

// getMessageLimit returns the payload limit for a region: it covers a handoff and a history.
func getMessageLimit(pageCount uint32) int { return MaxDeviceStateBytes + 2*int(pageCount) + 1<<20 }

func appendMessage(buffer []byte, kind messageType, payload []byte) []byte {
	buffer = binary.LittleEndian.AppendUint32(append(buffer, byte(kind)), uint32(len(payload)))
	return append(buffer, payload...)
}

func writeMessage(writer io.Writer, kind messageType, payload []byte) error {
	_, err := writer.Write(appendMessage(make([]byte, 0, messageHeaderBytes+len(payload)), kind, payload))
	return err
}

// messageReader reads messages into a buffer that it does not hold while it waits.
type messageReader struct {
	reader io.Reader
	header [messageHeaderBytes]byte
	buffer pooledBuffer
}

// readMessage returns a payload of at most limit bytes that is valid until the next call.
func (m *messageReader) readMessage(limit int) (messageType, []byte, error) {
	m.buffer.releaseStorage()
	if _, err := io.ReadFull(m.reader, m.header[:]); err != nil {
		return 0, nil, err
	}
	kind, length := messageType(m.header[0]), int(binary.LittleEndian.Uint32(m.header[1:]))
	if length > limit {
		return 0, nil, fmt.Errorf("message of type %d has %d bytes, more than the limit %d", kind, length, limit)
	}
	payload := m.buffer.resizeStorage(length)
	_, err := io.ReadFull(m.reader, payload)
	return kind, payload, err
}

// hasCompleteMessage reports whether a message can be read from buffered without blocking.
func hasCompleteMessage(buffered *bufio.Reader) bool {
	data, _ := buffered.Peek(buffered.Buffered())
	return len(data) >= messageHeaderBytes && len(data)-messageHeaderBytes >= int(binary.LittleEndian.Uint32(data[1:]))
}

// readValue reads a CBOR message of the expected type.
func readValue[T any](m *messageReader, expected messageType, limit int) (T, error) {
	kind, payload, err := m.readMessage(limit)
	if err == nil && kind != expected {
		err = fmt.Errorf("message has type %d, expected %d", kind, expected)
	}
	if err != nil {
		return *new(T), err
	}
	return wire.Decode[T](payload)
}

func encodeQuery(pages []uint32) []byte {
	payload := make([]byte, 0, 4*len(pages))
	for _, page := range pages {
		payload = binary.LittleEndian.AppendUint32(payload, page)
	}
	return payload
}

func decodeQuery(payload []byte) ([]uint32, error) {
	if len(payload)%4 != 0 || len(payload) > 4*maxFramePages {
		return nil, fmt.Errorf("query has %d bytes, expected a multiple of 4 up to %d", len(payload), 4*maxFramePages)
	}
	pages := make([]uint32, len(payload)/4)
	_, err := binary.Decode(payload, binary.LittleEndian, pages)
	return pages, err
}

// encodeAck takes one mask for a page frame, and one per word for a messageHashes.
func encodeAck(streamIndex uint8, rejected ...uint64) []byte {
	payload := []byte{streamIndex}
	for _, mask := range rejected {
		payload = binary.AppendUvarint(payload, mask)
	}
	return payload
}

func decodeAck(payload []byte) (streamIndex int, rejected []uint64, ok bool) {
	if len(payload) < 2 {
		return 0, nil, false
	}
	for rest := payload[1:]; len(rest) > 0; {
		mask, length := binary.Uvarint(rest)
		if length <= 0 {
			return 0, nil, false
		}
		rejected, rest = append(rejected, mask), rest[length:]
	}
	return int(payload[0]), rejected, true
}

func encodeFault(fault memory.Fault) []byte {
	return binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(nil, fault.Page), fault.Thread)
}

func decodeFault(payload []byte, pageCount uint32) (memory.Fault, error) {
	if len(payload) != 8 {
		return memory.Fault{}, fmt.Errorf("fault message has %d bytes, expected 8", len(payload))
	}
	fault := memory.Fault{Page: binary.LittleEndian.Uint32(payload), Thread: binary.LittleEndian.Uint32(payload[4:])}
	if fault.Page >= pageCount {
		return memory.Fault{}, fmt.Errorf("fault on page %d is outside a region of %d pages", fault.Page, pageCount)
	}
	return fault, nil
}

// decodeHandoff sets missing and required.
func decodeHandoff(payload []byte, missing, required *memory.Bitmap) (deviceState []byte, err error) {
	message, err := wire.Decode[handoffMessage](payload)
	if err != nil {
		return nil, err
	}
	if err := missing.Decode(message.Missing); err != nil {
		return nil, fmt.Errorf("missing pages: %w", err)
	}
	if message.Required == nil {
		required.CopyFrom(missing)
		return message.DeviceState, nil
	}
	if err := required.Decode(message.Required); err != nil {
		return nil, fmt.Errorf("required pages: %w", err)
	}
	if commonCount := required.CountCommon(missing); commonCount != required.GetCount() {
		return nil, fmt.Errorf("only %d of %d required pages are missing", commonCount, required.GetCount())
	}
	return message.DeviceState, nil
}
