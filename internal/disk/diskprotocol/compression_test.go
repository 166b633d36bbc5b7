package diskprotocol

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"testing"

	"evac/internal/disk/replicastore"
)

func makeRandomBytes(length int) []byte {
	data := make([]byte, length)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	return data
}

func TestRequestIsCompressedOnlyIfThatSavesBytes(t *testing.T) {
	for name, test := range map[string]struct {
		request      []byte
		isCompressed bool
	}{
		"repeated bytes": {encodeParts(makeTestParts()), true},
		"largest":        {make([]byte, maxDecompressedBytes), true},
		"too large":      {make([]byte, maxDecompressedBytes+1), false},
		"probe":          {encodeParts(makeTestParts()[1:]), false},
		"random":         {makeRandomBytes(2 * replicastore.BlockSize), false},
	} {
		compressed := CompressAppends(test.request)
		if (compressed != nil) != test.isCompressed {
			t.Errorf("%s: the request is compressed: %t, expected %t", name, compressed != nil, test.isCompressed)
		} else if compressed != nil {
			if request, err := DecompressAppends(compressed.Bytes); err != nil || !bytes.Equal(request.Bytes, test.request) {
				t.Errorf("%s: DecompressAppends has returned other bytes, or the error %v", name, err)
			}
		}
	}
}

func TestInvalidCompressedRequestIsRejected(t *testing.T) {
	valid := CompressAppends(encodeParts(makeTestParts())).Bytes
	invalid := [][]byte{binary.AppendUvarint(nil, maxDecompressedBytes+1)}
	for length := range len(valid) {
		invalid = append(invalid, valid[:length])
	}
	for _, compressed := range invalid {
		if _, err := DecompressAppends(compressed); !errors.Is(err, replicastore.ErrInvalidArgument) {
			t.Errorf("DecompressAppends of %x returned %v, expected ErrInvalidArgument", compressed, err)
		}
	}
}

func BenchmarkCompressAppends(b *testing.B) {
	for name, length := range map[string]int{"random-4KiB": replicastore.BlockSize + 100, "random-1MiB": 1 << 20} {
		request := makeRandomBytes(length)
		b.Run(name, func(b *testing.B) {
			b.SetBytes(int64(length))
			for b.Loop() {
				CompressAppends(request).Release()
			}
		})
	}
}
