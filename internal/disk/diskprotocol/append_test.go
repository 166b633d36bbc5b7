package diskprotocol

import (
	"bytes"
	"errors"
	"reflect"
	"slices"
	"testing"

	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/replicastore"
	"evac/internal/format/wire"
)

func makeTestParts() []Append {
	stamp := diskrecord.Stamp{Epoch: 3, Sequence: 9}
	return []Append{
		{Disk: 1, Version: diskrecord.Version{Epoch: 3, AttachCount: 1}, SizeBytes: 1 << 20, Entry: Entry{
			Stamp: stamp, Previous: diskrecord.Stamp{Epoch: 3, Sequence: 8},
			Discards: []replicastore.BlockRange{{First: 4, Count: 100, Stamp: stamp}},
			Blocks:   []replicastore.Block{{Index: 7, Stamp: stamp, Data: bytes.Repeat([]byte{5}, replicastore.BlockSize)}},
		}},
		{Disk: 2, Committed: stamp, Entry: Entry{Blocks: []replicastore.Block{}}},
	}
}

func encodeParts(parts []Append) (request []byte) {
	for _, part := range parts {
		request = append(request, EncodeAppend(part).Bytes...)
	}
	return request
}

func TestPartsOfSeveralDisksShareOneRequest(t *testing.T) {
	expected := makeTestParts()
	decoded, err := DecodeAppends(encodeParts(expected))
	if err != nil || !reflect.DeepEqual(decoded, expected) {
		t.Fatalf("DecodeAppends returned %+v, %v; expected %+v", decoded, err, expected)
	}
	if decoded[0].IsProbe() || !decoded[1].IsProbe() {
		t.Errorf("IsProbe is %t and %t, expected false and true", decoded[0].IsProbe(), decoded[1].IsProbe())
	}
}

func TestTruncatedPartIsRejected(t *testing.T) {
	request := encodeParts(makeTestParts()[:1])
	for length := 1; length < len(request); length++ {
		if _, err := DecodeAppends(request[:length]); !errors.Is(err, replicastore.ErrInvalidArgument) {
			t.Fatalf("DecodeAppends of %d of %d bytes returned %v", length, len(request), err)
		}
	}
}

func TestOnlyTheExpectedIncarnationAcknowledges(t *testing.T) {
	validate := func(results ...AppendResult) error {
		return ValidateAppendResponse(wire.Encode(AppendResponse{Results: results}), 7)
	}
	if err := validate(AppendResult{Incarnation: 7}); err != nil {
		t.Error(err)
	}
	if err := validate(AppendResult{Error: wire.ConvertError(diskrecord.ErrStaleEpoch)}); !errors.Is(err, diskrecord.ErrStaleEpoch) {
		t.Errorf("error is %v, expected ErrStaleEpoch", err)
	}
	if validate() == nil || validate(AppendResult{Incarnation: 8}) == nil {
		t.Error("a response without results, or from another incarnation, counts as an acknowledgement")
	}
}

func FuzzDecodeAppends(f *testing.F) {
	f.Add(encodeParts(makeTestParts()))
	f.Fuzz(func(t *testing.T, request []byte) {
		parts, err := DecodeAppends(request)
		if err != nil {
			return
		}
		encoded := encodeParts(parts)
		if again, err := DecodeAppends(encoded); err != nil || !slices.Equal(encodeParts(again), encoded) {
			t.Errorf("the encoding of %+v is not stable: %v", parts, err)
		}
	})
}
