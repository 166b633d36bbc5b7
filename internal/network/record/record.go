// Package record encrypts a connection after its TLS 1.3 handshake. It differs from the record layer
// of crypto/tls in that records are up to 16 times as large and that their plaintext is not copied.
// journal/security/record-layer.md has the measurements.
//
// # Format (version 1)
//
// The last TLS record of each direction holds one byte, the format version. Then follow records:
//
//	plaintext length (4, big-endian, 1 to MaxPlaintextBytes) | AES-128-GCM ciphertext | tag (16)
//
// The length is the additional data of the record.
//
// # Keys
//
// Each direction takes a secret from the TLS exporter, whose context is the version and the sender's
// role. HKDF-Expand with SHA-256 turns a secret into the next secret, a key and an IV. The nonce is the
// IV XOR the number of earlier records under the key. Both ends advance to the next secret after the
// record that brings the bytes under a key to rekeyBytes.
//
// # Failures
//
// A record that was modified, dropped, repeated, reordered, reflected or taken from another connection
// fails with ErrInvalid, and none of its plaintext is returned. There is no closing record: a Reader
// reports every end of its source as ErrTruncated and never returns io.EOF, so the protocol above
// must mark the end of its data. All errors are final.
package record

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
)

const (
	// MaxPlaintextBytes is the largest content of a record.
	MaxPlaintextBytes = 256 << 10
	// MaxMergedBytes is the largest content of a record that holds more than one write. The reader
	// of a short write therefore waits for less than that of the following ones.
	MaxMergedBytes = 16 << 10
	// OverheadBytes is what a record adds to its plaintext.
	OverheadBytes = headerSize + tagSize

	formatVersion = 1
	headerSize    = 4
	tagSize       = 16
	secretSize    = 32
	keySize       = 16
	nonceSize     = 12
	// rekeyBytes is far below the 2^38.5 bytes that RFC 8446, section 5.5, permits under one key.
	rekeyBytes = 1 << 30
)

// Errors of a Reader.
var (
	ErrInvalid   = errors.New("invalid record")
	ErrTruncated = errors.New("the connection has ended")
)

// keySchedule is the cryptographic state of one direction.
type keySchedule struct {
	nextSecret []byte
	aead       cipher.AEAD
	iv, nonce  [nonceSize]byte
	// recordCount and byteCount cover the current key.
	recordCount uint64
	byteCount   int
}

func newKeySchedule(secret []byte) keySchedule {
	k := keySchedule{nextSecret: secret}
	k.advanceKey()
	return k
}

func (k *keySchedule) advanceKey() {
	material := requireValue(hkdf.Expand(sha256.New, k.nextSecret, "evac record keys", secretSize+keySize+nonceSize))
	secret, key, iv := material[:secretSize], material[secretSize:][:keySize], [nonceSize]byte(material[secretSize+keySize:])
	*k = keySchedule{nextSecret: secret, aead: requireValue(cipher.NewGCM(requireValue(aes.NewCipher(key)))), iv: iv, nonce: iv}
}

// requireValue takes the result of a primitive that fails only for invalid sizes.
func requireValue[Value any](value Value, err error) Value {
	if err != nil {
		panic(fmt.Sprintf("derive record keys: %v", err))
	}
	return value
}

// countRecord sets the key and the nonce of the next record.
func (k *keySchedule) countRecord(plaintextLength int) {
	k.recordCount++
	binary.BigEndian.PutUint64(k.nonce[nonceSize-8:], binary.BigEndian.Uint64(k.iv[nonceSize-8:])^k.recordCount)
	if k.byteCount += plaintextLength + OverheadBytes; k.byteCount >= rekeyBytes {
		k.advanceKey()
	}
}

// appendRecord requires the capacity for the record. plaintext may be at the position of its ciphertext.
func (k *keySchedule) appendRecord(buffer, plaintext []byte) []byte {
	buffer = binary.BigEndian.AppendUint32(buffer, uint32(len(plaintext)))
	start, end := len(buffer), len(buffer)+len(plaintext)+tagSize
	k.aead.Seal(buffer[start:start:end], k.nonce[:], plaintext, buffer[start-headerSize:])
	k.countRecord(len(plaintext))
	return buffer[:end]
}

// openRecord decrypts to the start of destination, which may be that of the ciphertext.
func (k *keySchedule) openRecord(destination, record []byte) ([]byte, error) {
	plaintext, err := k.aead.Open(destination[:0], k.nonce[:], record[headerSize:], record[:headerSize])
	if err != nil {
		return nil, fmt.Errorf("%w: authentication of %d bytes failed", ErrInvalid, len(record))
	}
	k.countRecord(len(plaintext))
	return plaintext, nil
}
