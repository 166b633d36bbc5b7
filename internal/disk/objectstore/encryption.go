package objectstore

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"strings"
)

const (
	formatVersion = 1
	// segmentBytes is the unit of reading: a range is rounded out to multiples of it.
	segmentBytes       = 64 << 10
	saltOffset         = 2
	headerBytes        = saltOffset + 16
	overheadBytes      = headerBytes + 16
	storedSegmentBytes = segmentBytes + overheadBytes

	keyTextPrefix = "evac-data-key-1:"
)

// Key encrypts objects.
type Key [32]byte

// GenerateKey returns a random key.
func GenerateKey() (key Key) {
	rand.Read(key[:])
	return key
}

// FormatKey returns the content of a key file.
func FormatKey(key Key) string { return keyTextPrefix + hex.EncodeToString(key[:]) + "\n" }

// ParseKey is the inverse of FormatKey. It ignores a byte order mark and surrounding white space.
func ParseKey(text string) (Key, error) {
	digits, hasPrefix := strings.CutPrefix(strings.TrimSpace(strings.TrimPrefix(text, "\ufeff")), keyTextPrefix)
	data, err := hex.DecodeString(digits)
	if !hasPrefix || err != nil || len(data) != len(Key{}) {
		return Key{}, fmt.Errorf("not a data key: expected %q and 64 hexadecimal digits", keyTextPrefix)
	}
	return Key(data), nil
}

func (k Key) deriveBytes(salt []byte, purpose string) []byte {
	derived, _ := hkdf.Key(sha256.New, k[:], salt, purpose, len(k)) // It fails only for a length above 8,160.
	return derived
}

// GetDirectory returns the directory of the bucket that holds the objects of k. It reveals nothing of k.
func (k Key) GetDirectory() string {
	return hex.EncodeToString(k.deriveBytes(nil, "directory")[:8]) + "/"
}

func (k Key) newCipher(name string, salt []byte) cipher.AEAD {
	block, _ := aes.NewCipher(k.deriveBytes(salt, "object "+name)) // Both fail only for invalid sizes.
	aead, _ := cipher.NewGCM(block)
	return aead
}

func getNonce(segmentIndex int64) []byte {
	return binary.BigEndian.AppendUint64(make([]byte, 4, 12), uint64(segmentIndex))
}

// ComputeStoredBytes returns the size that a listing has for an object of plaintextBytes.
func ComputeStoredBytes(plaintextBytes int64) int64 {
	return plaintextBytes + (max(plaintextBytes-1, 0)/segmentBytes+1)*overheadBytes
}

func (k Key) encryptObject(name string, plaintext []byte) []byte {
	header := [headerBytes]byte{formatVersion}
	rand.Read(header[saltOffset:])
	aead := k.newCipher(name, header[saltOffset:])
	stored := make([]byte, 0, ComputeStoredBytes(int64(len(plaintext))))
	for index := int64(0); header[1] == 0; index++ {
		length := min(len(plaintext), segmentBytes)
		if length == len(plaintext) {
			header[1] = 1
		}
		stored = aead.Seal(append(stored, header[:]...), getNonce(index), plaintext[:length], header[:])
		plaintext = plaintext[length:]
	}
	return stored
}

// decryptSegments decrypts stored, which starts at segment firstIndex, in place.
func (k Key) decryptSegments(name string, firstIndex int64, stored []byte) (plaintext []byte, isLast bool, err error) {
	if len(stored) < overheadBytes {
		return nil, false, fmt.Errorf("segment %d has %d bytes: %w", firstIndex, len(stored), ErrDamaged)
	}
	// The key of the first segment's salt also rejects segments of another put.
	aead, plaintext := k.newCipher(name, stored[saltOffset:headerBytes]), stored[:0]
	for index := firstIndex; len(stored) > 0; index++ {
		segment := stored[:min(len(stored), storedSegmentBytes)]
		stored = stored[len(segment):]
		if len(segment) < overheadBytes || segment[0] != formatVersion {
			return nil, false, fmt.Errorf("segment %d has %d bytes and version %d, expected version %d: %w", index, len(segment), segment[0], formatVersion, ErrDamaged)
		}
		header, ciphertext := bytes.Clone(segment[:headerBytes]), segment[headerBytes:]
		opened, err := aead.Open(ciphertext[:0], getNonce(index), ciphertext, header)
		if err != nil {
			return nil, false, fmt.Errorf("segment %d fails authentication: %w", index, ErrDamaged)
		}
		plaintext, isLast = append(plaintext, opened...), header[1] == 1
	}
	return plaintext, isLast, nil
}

func (k Key) decryptObject(name string, stored []byte) ([]byte, error) {
	plaintext, isLast, err := k.decryptSegments(name, 0, stored)
	if err == nil && !isLast {
		return nil, fmt.Errorf("the object is truncated after %d bytes: %w", len(plaintext), ErrDamaged)
	}
	return plaintext, err
}
