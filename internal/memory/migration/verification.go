package migration

import (
	"encoding/binary"
	"fmt"
	"math/bits"
	"time"

	"evac/internal/memory"
)

// A page that the target had before the migration, and that is probably current, travels as its hash. Both ends read
// the page after the migration has begun, so neither a write that escaped dirty tracking nor a damaged copy goes
// unnoticed. The payload of messageHashes covers a memory.Span, so that its bookkeeping takes one step per 64 pages:
//
//	first word (uint32) | word count (1 byte) | one uint64 mask per word | one uint64 hash per page
//
// A page whose hash the target rejects is patched.
const (
	hashesHeaderBytes = 5
	hashBytes         = 8
	maxWordHashBytes  = 8 + memory.WordPages*hashBytes
)

// getVerificationWindow limits the unacknowledged messages of one flow, each of which has up to framePages words.
func (t tuning) getVerificationWindow() int {
	return t.getUnpacedWindowBytes() / (t.framePages * maxWordHashBytes)
}

func (s *Sender) takeUnverifiedLocked(tuning tuning) *sentFrame {
	span := s.pages.unverified.TakeSpan(s.pages.unverifiedWord, tuning.framePages)
	s.pages.unverifiedWord = span.FirstWord
	return &sentFrame{kind: frameVerified, span: span}
}

// acknowledgeHashesLocked takes one mask of rejected pages for each word of span.
func (s *Sender) acknowledgeHashesLocked(span memory.Span, rejected []uint64) {
	s.pages.inFlight.RemoveSpan(span)
	// The handoff has queued every page that was in flight.
	if s.handoff == nil {
		for offset := range rejected {
			span.Masks[offset] &= rejected[offset]
		}
		s.pages.deferred.RemoveSpan(span)
		s.pages.bulk.pages.AddSpan(span)
	}
}

// encodeHashes returns a message that is valid until releaseBuffers.
func (f *frameEncoder) encodeHashes(span memory.Span, hashes []uint64) []byte {
	length := hashesHeaderBytes + 8*len(span.Masks) + hashBytes*len(hashes)
	message := append(f.message.resizeStorage(messageHeaderBytes + length)[:0], byte(messageHashes))
	message = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(message, uint32(length)), span.FirstWord)
	message = append(message, byte(len(span.Masks)))
	for _, words := range [...][]uint64{span.Masks, hashes} {
		for _, word := range words {
			message = binary.LittleEndian.AppendUint64(message, word)
		}
	}
	return message
}

func decodeHashes(payload []byte, pageCount uint32) (span memory.Span, hashes []byte, err error) {
	if len(payload) < hashesHeaderBytes {
		return span, nil, fmt.Errorf("hash message has only %d bytes", len(payload))
	}
	span = memory.Span{FirstWord: binary.LittleEndian.Uint32(payload), Masks: make([]uint64, payload[4])}
	length, err := binary.Decode(payload[hashesHeaderBytes:], binary.LittleEndian, span.Masks)
	if hashes = payload[hashesHeaderBytes+length:]; err != nil || len(hashes) != hashBytes*span.CountPages() {
		return span, nil, fmt.Errorf("hash message of %d bytes does not match its %d words and %d pages", len(payload), len(span.Masks), span.CountPages())
	}
	return span, hashes, span.Validate(pageCount)
}

// verifyHashes trusts the stored pages that have their hash, unless the handoff has superseded the message.
func (r *Receiver) verifyHashes(session *receiveSession, streamIndex uint8, payload []byte) error {
	span, expected, err := decodeHashes(payload, r.region.GetPageCount())
	if err != nil {
		return err
	}
	r.installMu.RLock()
	defer r.installMu.RUnlock()
	if err := session.ctx.Err(); err != nil {
		return err
	}
	rejected := make([]uint64, len(span.Masks))
	if isClosed(r.handedOff) {
		span.Masks = nil
	} else if actual, err := r.region.HashPages(session.ctx, span, session.codec.Seed, urgentReaderThread); err == nil {
		removeMismatches(span, rejected, expected, actual)
	} else {
		return err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.untrusted.RemoveSpan(span)
	r.progress.SentBytes += int64(messageHeaderBytes + len(payload))
	r.progress.LastProgress = time.Now()
	session.enqueueLocked(messageAck, encodeAck(streamIndex, rejected...))
	return nil
}

// removeMismatches moves the pages whose hashes differ from span to rejected.
func removeMismatches(span memory.Span, rejected []uint64, expected []byte, actual []uint64) {
	index := 0
	for offset, mask := range span.Masks {
		for ; mask != 0; index, mask = index+1, mask&(mask-1) {
			if actual[index] != binary.LittleEndian.Uint64(expected[index*hashBytes:]) {
				rejected[offset] |= 1 << bits.TrailingZeros64(mask)
			}
		}
		span.Masks[offset] &^= rejected[offset]
	}
}
