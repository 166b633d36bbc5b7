package replicastore

import (
	"bytes"
	"encoding/binary"

	"github.com/zeebo/xxh3"
)

// Journal segment n overwrites file journal-(n mod 2) in place, so a sync writes no file metadata.
// A frame is
//
//	marker (8) | XXH3 of the rest (8) | file ID (8) | number (8) | synced count (8) | length (4) | payload
//
// The marker is the manifest's salt plus n. It invalidates the frames of earlier segments, and locates
// the frames after a damaged one. Frames are numbered across segments. The synced count is the number
// of frames that were durable when this one was written, which tells damage from a torn last write.
const frameHeaderSize = 44

// journalPosition is the start of a segment.
type journalPosition struct {
	Salt       uint64 `cbor:"1,keyasint"`
	Segment    uint64 `cbor:"2,keyasint,omitempty"`
	FrameCount uint64 `cbor:"3,keyasint,omitempty"`
}

type frame struct {
	fileID              fileID
	number, syncedCount uint64
	payload             []byte
	// isInvalid reports a checksum mismatch. Only fileID is set then, and it may be wrong.
	isInvalid bool
}

// appendFrame appends a frame whose payload is f.payload and then body.
func appendFrame(buffer []byte, marker uint64, f frame, body []byte) []byte {
	start := len(buffer)
	for _, field := range [...]uint64{marker, 0, uint64(f.fileID), f.number, f.syncedCount} {
		buffer = binary.LittleEndian.AppendUint64(buffer, field)
	}
	buffer = binary.LittleEndian.AppendUint32(buffer, uint32(len(f.payload)+len(body)))
	buffer = append(append(buffer, f.payload...), body...)
	binary.LittleEndian.PutUint64(buffer[start+8:], xxh3.Hash(buffer[start+16:])^marker)
	return buffer
}

// splitFrames returns everything in data that begins with marker.
func splitFrames(data []byte, marker uint64) (frames []frame) {
	encodedMarker := binary.LittleEndian.AppendUint64(nil, marker)
	for {
		start := bytes.Index(data, encodedMarker)
		if start < 0 || len(data)-start < frameHeaderSize {
			return frames
		}
		data = data[start:]
		id, end := fileID(binary.LittleEndian.Uint64(data[16:])), frameHeaderSize+int(binary.LittleEndian.Uint32(data[40:]))
		if end > len(data) || xxh3.Hash(data[16:end])^marker != binary.LittleEndian.Uint64(data[8:]) {
			frames, data = append(frames, frame{fileID: id, isInvalid: true}), data[len(encodedMarker):]
			continue
		}
		frames = append(frames, frame{
			fileID: id, number: binary.LittleEndian.Uint64(data[24:]), syncedCount: binary.LittleEndian.Uint64(data[32:]),
			payload: data[frameHeaderSize:end],
		})
		data = data[end:]
	}
}

// hasLostFrames reports whether a frame that was once durable is missing. firstNumber is that of the first frame.
func hasLostFrames(frames []frame, firstNumber uint64) bool {
	contiguousCount := firstNumber
	for _, f := range frames {
		switch {
		case f.isInvalid:
		case f.syncedCount > contiguousCount:
			return true
		case f.number == contiguousCount:
			contiguousCount++
		}
	}
	return false
}
