package transport

import (
	"encoding/binary"
	"fmt"
	"io"

	"evac/internal/base/bufferpool"
	"evac/internal/network/linksched"
)

const (
	// MaxPayloadBytes limits an encoded request, an encoded response and a message.
	// It holds a catalog shard of 2,000 VMs that have the largest labels.
	MaxPayloadBytes = 256 << 20

	maxNameBytes    = 255
	frameHeaderSize = 14
	// minPooledRequestBytes is the payload length from which a received request has a pooled buffer.
	minPooledRequestBytes = 4 << 10
)

type frameKind uint8

const (
	frameHello      frameKind = iota + 1 // value: class; payload: the dialer's listen address
	frameOpenStream                      // as frameHello; name: handler
	frameRequest                         // value: call ID; name: method; payload: request
	frameResponse                        // value: call ID; payload: response. Also accepts a stream.
	frameError                           // value: call ID; payload: wire.Error. Also rejects a stream.
	frameCancel                          // value: call ID
	frameMessage                         // name: handler; payload: message
	framePing                            // ignored; makes the peer's kernel send an acknowledgment
	frameData                            // payload: stream bytes
	frameCredit                          // value: further stream bytes that the peer may send
	framePriority                        // value: class in the high 32 bits, signed rank in the low 32
	frameEnd                             // value: endWrite or endStream
	frameOpenRelay                       // as frameHello; name: the target's HostID (8). After frameResponse the socket leads to the target.
)

type frame struct {
	kind    frameKind
	value   uint64
	name    string
	payload []byte
	// buffer, if set, holds the payload of a request. The last user of the frame releases it.
	buffer *bufferpool.Buffer
}

func (f frame) getSize() int { return frameHeaderSize + len(f.name) + len(f.payload) }

// appendHeader appends everything except the payload.
func (f frame) appendHeader(buffer []byte) []byte {
	buffer = append(buffer, byte(f.kind), byte(len(f.name)))
	buffer = binary.BigEndian.AppendUint32(buffer, uint32(len(f.payload)))
	return append(binary.BigEndian.AppendUint64(buffer, f.value), f.name...)
}

// frameReader decodes frames from source, which it never reads ahead.
type frameReader struct {
	source   io.Reader
	scratch  [maxNameBytes]byte
	lastName string
}

// readHeader returns the next frame without its payload, which the caller must read from source.
func (r *frameReader) readHeader() (f frame, payloadLength int, err error) {
	header := r.scratch[:frameHeaderSize]
	if _, err := io.ReadFull(r.source, header); err != nil {
		return frame{}, 0, err
	}
	f = frame{kind: frameKind(header[0]), value: binary.BigEndian.Uint64(header[6:])}
	length := binary.BigEndian.Uint32(header[2:])
	if length > MaxPayloadBytes {
		return frame{}, 0, fmt.Errorf("frame payload length %d exceeds %d", length, MaxPayloadBytes)
	}
	if name := r.scratch[:header[1]]; len(name) > 0 {
		if _, err := io.ReadFull(r.source, name); err != nil {
			return frame{}, 0, err
		}
		if r.lastName != string(name) {
			r.lastName = string(name)
		}
		f.name = r.lastName
	}
	return f, int(length), nil
}

// readFrame returns the next frame, whose payload belongs to the caller.
func (r *frameReader) readFrame() (frame, error) {
	f, length, err := r.readHeader()
	switch {
	case err != nil || length == 0:
		return f, err
	case f.kind == frameRequest && length >= minPooledRequestBytes:
		f.buffer = bufferpool.Acquire(length)
		f.payload = f.buffer.Bytes
	default:
		f.payload = make([]byte, length)
	}
	_, err = io.ReadFull(r.source, f.payload)
	return f, err
}

func parseClass(value uint64) (linksched.Class, error) {
	if value >= linksched.ClassCount {
		return 0, fmt.Errorf("traffic class %d is not less than %d", value, linksched.ClassCount)
	}
	return linksched.Class(value), nil
}

func validateNameAndClass(name string, class linksched.Class) error {
	if len(name) > maxNameBytes {
		return fmt.Errorf("name %q exceeds %d bytes", name, maxNameBytes)
	}
	_, err := parseClass(uint64(class))
	return err
}
