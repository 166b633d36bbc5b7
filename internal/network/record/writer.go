package record

import (
	"io"

	"evac/internal/base/bufferpool"
)

// maxBatchBytes is the largest write to the destination.
const maxBatchBytes = MaxPlaintextBytes + MaxMergedBytes

// Writer encrypts one direction of a connection. It holds no buffer after Flush, and is not safe
// for concurrent use.
type Writer struct {
	destination io.Writer
	keys        keySchedule
	// writeVersion is set until it has preceded the first record.
	writeVersion func() error
	// batch has the sealed records. The plaintext of the open record, of mergedLength bytes, is in its capacity.
	batch        *bufferpool.Buffer
	mergedLength int
	err          error
}

// AppendBytes adds data to the output, and does not retain it. Flush reports the errors.
func (w *Writer) AppendBytes(data []byte) {
	for len(data) >= MaxMergedBytes && w.err == nil {
		length := min(len(data), MaxPlaintextBytes)
		w.sealMergedRecord()
		w.reserveRecord(length)
		w.batch.Bytes, data = w.keys.appendRecord(w.batch.Bytes, data[:length]), data[length:]
	}
	if len(data) == 0 || w.err != nil {
		return
	}
	if w.mergedLength+len(data) > MaxMergedBytes {
		w.sealMergedRecord()
	}
	if w.mergedLength == 0 {
		w.reserveRecord(MaxMergedBytes)
	}
	w.mergedLength += copy(w.getMergedSpace()[w.mergedLength:], data)
}

// Flush writes all appended data to the destination.
func (w *Writer) Flush() error {
	w.sealMergedRecord()
	w.writeBatch()
	return w.err
}

func (w *Writer) getMergedSpace() []byte {
	start := len(w.batch.Bytes) + headerSize
	return w.batch.Bytes[start : start+MaxMergedBytes]
}

func (w *Writer) sealMergedRecord() {
	if w.mergedLength > 0 {
		w.batch.Bytes = w.keys.appendRecord(w.batch.Bytes, w.getMergedSpace()[:w.mergedLength])
		w.mergedLength = 0
	}
}

// reserveRecord gives batch the capacity for a record. No record may be open.
func (w *Writer) reserveRecord(plaintextLength int) {
	length := plaintextLength + OverheadBytes
	if w.batch != nil && len(w.batch.Bytes)+length > maxBatchBytes {
		w.writeBatch()
	}
	if previous := w.batch; previous == nil {
		w.batch = bufferpool.Acquire(length)
		w.batch.Bytes = w.batch.Bytes[:0]
	} else if len(previous.Bytes)+length > cap(previous.Bytes) {
		w.batch = bufferpool.Acquire(maxBatchBytes)
		w.batch.Bytes = append(w.batch.Bytes[:0], previous.Bytes...)
		previous.Release()
	}
}

func (w *Writer) writeBatch() {
	if w.batch == nil {
		return
	}
	if w.writeVersion != nil {
		w.err, w.writeVersion = w.writeVersion(), nil
	}
	if w.err == nil {
		_, w.err = w.destination.Write(w.batch.Bytes)
	}
	w.batch.Release()
	w.batch = nil
}
