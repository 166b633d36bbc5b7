package diskprotocol

import (
	"fmt"

	"github.com/klauspost/compress/s2"

	"evac/internal/base/bufferpool"
	"evac/internal/disk/replicastore"
	"evac/internal/network/linksched"
	"evac/internal/network/transport"
)

const (
	// A request is sent compressed if that saves at least 1 byte in minSavingDivisor.
	minSavingDivisor = 8
	// maxDecompressedBytes is twice the data of the largest entry, which leaves room for its description.
	maxDecompressedBytes = 2 * MaxEntryBlockCount * replicastore.BlockSize
)

// CompressedAppendMethod is AppendMethod with its request in the block format of S2. Clouds bill the traffic between zones,
// so writers use it for the members in other zones. journal/performance/cost-of-the-fleet.md has the measurements.
var CompressedAppendMethod = transport.RawMethod{Name: "disk.v4.append-s2", Class: linksched.ClassGuestIO}

// CompressAppends converts a request of AppendMethod to one of CompressedAppendMethod. It returns nil if that saves too little.
func CompressAppends(request []byte) *bufferpool.Buffer {
	if len(request) < replicastore.BlockSize || len(request) > maxDecompressedBytes {
		return nil
	}
	compressed := bufferpool.Acquire(s2.MaxEncodedLen(len(request)))
	//nolint:staticcheck // Its successor is another module, and snappy.Encode takes three times as long on incompressible data.
	if compressed.Bytes = s2.Encode(compressed.Bytes, request); len(compressed.Bytes) > len(request)-len(request)/minSavingDivisor {
		compressed.Release()
		return nil
	}
	return compressed
}

// DecompressAppends reverses CompressAppends.
func DecompressAppends(compressed []byte) (*bufferpool.Buffer, error) {
	length, err := s2.DecodedLen(compressed)
	if err != nil || length > maxDecompressedBytes {
		return nil, fmt.Errorf("the compressed request is invalid or expands to more than %d bytes: %w", maxDecompressedBytes, replicastore.ErrInvalidArgument)
	}
	request := bufferpool.Acquire(length)
	if request.Bytes, err = s2.Decode(request.Bytes, compressed); err != nil {
		request.Release()
		return nil, fmt.Errorf("decompress a request of %d bytes: %w: %w", len(compressed), err, replicastore.ErrInvalidArgument)
	}
	return request, nil
}
