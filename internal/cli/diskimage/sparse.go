package diskimage

import (
	"bytes"
	"errors"
	"fmt"
	"iter"
	"os"

	"golang.org/x/sys/unix"
)

const (
	// maxChunkBytes is the API's limit for the data of one message.
	maxChunkBytes = 512 << 10
	// holeUnitBytes is the granularity at which a SparseWriter skips zeros.
	holeUnitBytes = 64 << 10
)

// Chunk is a part of an image: Data, followed by ZeroBytes zeros.
type Chunk struct {
	Data      []byte
	ZeroBytes int64
}

func isZero(data []byte) bool { return bytes.Count(data, []byte{0}) == len(data) }

// ReadChunks yields the image in order, without reading its holes. It reuses the memory of Data.
func (i *Image) ReadChunks() iter.Seq2[Chunk, error] {
	return func(yield func(Chunk, error) bool) {
		buffer := make([]byte, maxChunkBytes)
		for offset := int64(0); offset < i.SizeBytes; {
			chunk, err := i.readChunk(buffer, offset)
			if !yield(chunk, err) || err != nil {
				return
			}
			offset += int64(len(chunk.Data)) + chunk.ZeroBytes
		}
	}
}

func (i *Image) readChunk(buffer []byte, offset int64) (Chunk, error) {
	// Any other error means that the file cannot report holes.
	dataOffset, err := i.file.Seek(offset, unix.SEEK_DATA)
	if errors.Is(err, unix.ENXIO) {
		// Reading the last byte tells a final hole from a file that has been truncated meanwhile.
		dataOffset = i.SizeBytes - 1
	}
	if dataOffset > offset {
		return Chunk{ZeroBytes: min(dataOffset, i.SizeBytes) - offset}, nil
	}
	data := buffer[:min(maxChunkBytes, i.SizeBytes-offset)]
	if _, err := i.file.ReadAt(data, offset); err != nil {
		return Chunk{}, fmt.Errorf("read %s at offset %d: %w", i.file.Name(), offset, err)
	}
	if isZero(data) {
		return Chunk{ZeroBytes: int64(len(data))}, nil
	}
	return Chunk{Data: data}, nil
}

// SparseWriter appends to a File that is empty at first, and leaves holes for zeros.
type SparseWriter struct {
	File *os.File
	// SizeBytes is the offset of the next write. Increasing it appends zeros.
	SizeBytes int64
	fileBytes int64
}

// Write implements io.Writer.
func (w *SparseWriter) Write(data []byte) (int, error) {
	for start := 0; start < len(data); start += holeUnitBytes {
		unit := data[start:min(start+holeUnitBytes, len(data))]
		if !isZero(unit) {
			if _, err := w.File.WriteAt(unit, w.SizeBytes); err != nil {
				return start, err
			}
			w.fileBytes = w.SizeBytes + int64(len(unit))
		}
		w.SizeBytes += int64(len(unit))
	}
	return len(data), nil
}

// ExtendFile gives the file the size SizeBytes.
func (w *SparseWriter) ExtendFile() error {
	if w.fileBytes == w.SizeBytes {
		return nil
	}
	_, err := w.File.WriteAt([]byte{0}, w.SizeBytes-1)
	return err
}
