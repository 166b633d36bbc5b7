package repair

import (
	"encoding/binary"
	"fmt"
	"io"
	"time"

	"evac/internal/base/bufferpool"
	"evac/internal/base/ids"
	"evac/internal/cluster/placement/copyrank"
	"evac/internal/disk/replicastore"
	"evac/internal/format/wire"
	"evac/internal/network/linksched"
	"evac/internal/network/transport"
)

const (
	streamName      = "disk.v4.fill"
	frameLengthSize = 4
	// maxFrameSize exceeds an offer of replicastore.MaxOfferBytes with one more extent and all its discards.
	maxFrameSize = 3 * replicastore.MaxOfferBytes
	// streamIdleTimeout ends a stream whose peer transfers no byte. One that only waits for the link is opened again.
	streamIdleTimeout = 20 * time.Second
	// writeChunkBytes is the part of a frame to which streamIdleTimeout applies.
	writeChunkBytes = 64 << 10
)

var errSourceBusy = wire.NewError("repair.source_busy", "source is serving its maximum number of copies")

type streamHeader struct {
	Disk ids.VMID `cbor:"1,keyasint"`
	// NeedsSlot is false for a fill that is too small to delay others, and for the further streams of one that has a slot.
	NeedsSlot      bool          `cbor:"2,keyasint,omitempty"`
	Rank           copyrank.Rank `cbor:"3,keyasint,omitempty"`
	TimeToDeadline time.Duration `cbor:"4,keyasint,omitempty"`
	// Demand applies to the source's uplink until the first streamRequest.
	Demand linksched.Demand `cbor:"5,keyasint,omitzero"`
}

type streamRequest struct {
	Fill replicastore.FillRequest `cbor:"1,keyasint"`
	// Demand applies to the source's uplink until the next request, or the end of the stream.
	Demand linksched.Demand `cbor:"2,keyasint,omitzero"`
}

// offerResponse precedes the blocks of Offer.
type offerResponse struct {
	Offer replicastore.Offer `cbor:"1,keyasint,omitzero"`
	Error *wire.Error        `cbor:"2,keyasint,omitempty"`
}

// encodeOffer releases the data of offer.
func encodeOffer(offer replicastore.Offer, err error) []byte {
	defer offer.ReleaseData()
	return replicastore.EncodeMessage(offerResponse{Offer: offer, Error: wire.ConvertError(err)}, offer.Blocks)
}

// decodeOffer returns an offer whose data refers to message.
func decodeOffer(message []byte) (replicastore.Offer, error) {
	response, blocks, err := replicastore.DecodeMessage[offerResponse](message)
	if err != nil {
		return replicastore.Offer{}, err
	}
	response.Offer.Blocks = blocks
	return response.Offer, response.Error.ToError()
}

// frameStream is one end of a stream. One goroutine at a time reads it, and one writes it.
type frameStream struct{ stream *transport.Stream }

// encodeOfferFrame releases the data of offer.
func encodeOfferFrame(offer replicastore.Offer, err error) *bufferpool.Buffer {
	defer offer.ReleaseData()
	return replicastore.EncodeFrame(offerResponse{Offer: offer, Error: wire.ConvertError(err)}, offer.Blocks)
}

// writeFrame takes a result of replicastore.EncodeFrame, and releases it.
func (f frameStream) writeFrame(buffer *bufferpool.Buffer) error {
	defer buffer.Release()
	for frame := buffer.Bytes; len(frame) > 0; {
		if err := f.stream.SetWriteDeadline(time.Now().Add(streamIdleTimeout)); err != nil {
			return err
		}
		length, err := f.stream.Write(frame[:min(len(frame), writeChunkBytes)])
		if err != nil {
			return err
		}
		frame = frame[length:]
	}
	return nil
}

// Read applies streamIdleTimeout to each call.
func (f frameStream) Read(buffer []byte) (int, error) {
	if err := f.stream.SetReadDeadline(time.Now().Add(streamIdleTimeout)); err != nil {
		return 0, err
	}
	return f.stream.Read(buffer)
}

func readFrame(reader io.Reader) (*bufferpool.Buffer, error) {
	var prefix [frameLengthSize]byte
	if _, err := io.ReadFull(reader, prefix[:]); err != nil {
		return nil, err
	}
	length := binary.LittleEndian.Uint32(prefix[:])
	if length > maxFrameSize {
		return nil, fmt.Errorf("frame length %d exceeds %d: %w", length, maxFrameSize, replicastore.ErrInvalidArgument)
	}
	message := bufferpool.Acquire(int(length))
	_, err := io.ReadFull(reader, message.Bytes)
	return message, err
}

func readRequest[Request any](reader io.Reader) (request Request, err error) {
	message, err := readFrame(reader)
	if err == nil {
		request, _, err = replicastore.DecodeMessage[Request](message.Bytes)
	}
	return request, err
}

// offerStream is the receiver's end of a stream. It is safe for concurrent use, and concurrent requests are pipelined.
type offerStream struct {
	frames frameStream
	// lastResponse has one element while no request is being sent: the channel that is closed once the last response has been read.
	lastResponse chan chan struct{}
}

func newOfferStream(stream *transport.Stream) *offerStream {
	s, finished := &offerStream{frames: frameStream{stream}, lastResponse: make(chan chan struct{}, 1)}, make(chan struct{})
	close(finished)
	s.lastResponse <- finished
	return s
}

// exchangeRequest returns when the response has arrived or the stream has failed.
func (s *offerStream) exchangeRequest(request any) (replicastore.Offer, error) {
	previous, finished := <-s.lastResponse, make(chan struct{})
	defer close(finished)
	err := s.frames.writeFrame(replicastore.EncodeFrame(request, nil))
	s.lastResponse <- finished
	var message *bufferpool.Buffer
	if err == nil {
		<-previous
		message, err = readFrame(s.frames)
	}
	if err != nil {
		s.frames.stream.Close() // The later responses would not match their requests.
		return replicastore.Offer{}, err
	}
	offer, err := decodeOffer(message.Bytes)
	offer.Buffers = []*bufferpool.Buffer{message}
	return offer, err
}
