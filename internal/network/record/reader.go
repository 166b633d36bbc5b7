package record

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"evac/internal/base/bufferpool"
)

// lookaheadBytes is the buffer of an idle Reader. It holds a record with one page or disk block.
const lookaheadBytes = 5 << 10

// Reader decrypts one direction of a connection. It is not safe for concurrent use.
type Reader struct {
	source io.Reader
	keys   keySchedule
	// readVersion is set until it has preceded the first record.
	readVersion func() error
	// received is the part of lookahead that follows the last record.
	lookahead [lookaheadBytes]byte
	received  []byte
	// plaintext is the unread part of the last record. It is in lookahead, or in large if that is set.
	plaintext []byte
	large     *bufferpool.Buffer
	err       error
}

// Read returns authenticated bytes of one record. If buffer has room for the whole record, that is
// decrypted into it without a copy.
func (r *Reader) Read(buffer []byte) (length int, err error) {
	if len(r.plaintext) == 0 && len(buffer) > 0 && r.err == nil {
		if length, r.err = r.openNextRecord(buffer); errors.Is(r.err, io.EOF) || errors.Is(r.err, io.ErrUnexpectedEOF) {
			r.err = ErrTruncated
		}
	}
	if len(r.plaintext) > 0 {
		length = copy(buffer, r.plaintext)
		r.plaintext = r.plaintext[length:]
	}
	if len(r.plaintext) == 0 {
		r.large.Release()
		r.large, r.plaintext = nil, nil
	}
	return length, r.err
}

// openNextRecord either returns the length of the plaintext in buffer, or sets r.plaintext.
func (r *Reader) openNextRecord(buffer []byte) (int, error) {
	if r.readVersion != nil {
		if err := r.readVersion(); err != nil {
			return 0, err
		}
		r.readVersion = nil
	}
	record, err := r.receiveRecord()
	if err != nil {
		return 0, err
	}
	if len(buffer) < len(record)-OverheadBytes {
		r.plaintext, err = r.keys.openRecord(record[headerSize:], record)
		return 0, err
	}
	plaintext, err := r.keys.openRecord(buffer, record)
	return len(plaintext), err
}

// receiveRecord returns the next record, which is not authenticated yet.
func (r *Reader) receiveRecord() (record []byte, err error) {
	if err := r.fillLookahead(headerSize); err != nil {
		return nil, err
	}
	plaintextLength := binary.BigEndian.Uint32(r.received)
	if plaintextLength == 0 || plaintextLength > MaxPlaintextBytes {
		return nil, fmt.Errorf("%w: length %d is not between 1 and %d", ErrInvalid, plaintextLength, MaxPlaintextBytes)
	}
	length := int(plaintextLength) + OverheadBytes
	if length <= lookaheadBytes {
		if err := r.fillLookahead(length); err != nil {
			return nil, err
		}
		record, r.received = r.received[:length], r.received[length:]
		return record, nil
	}
	// The read that completes this record also fetches the start of the next one.
	r.large = bufferpool.Acquire(length + lookaheadBytes)
	storage := r.large.Bytes
	start := copy(storage, r.received)
	readLength, err := io.ReadAtLeast(r.source, storage[start:], length-start)
	if err != nil {
		return nil, err
	}
	r.received = append(r.lookahead[:0], storage[length:start+readLength]...)
	return storage[:length], nil
}

// fillLookahead extends r.received to at least length bytes.
func (r *Reader) fillLookahead(length int) error {
	if len(r.received) >= length {
		return nil
	}
	start := copy(r.lookahead[:], r.received)
	readLength, err := io.ReadAtLeast(r.source, r.lookahead[start:], length-start)
	r.received = r.lookahead[:start+readLength]
	return err
}
