// Package wire encodes the values and errors that nodes exchange and store.
//
// The encoding is deterministic CBOR with field names as keys, so a field can be added without
// a new format version. The enclosing frame or file carries the version.
package wire

import (
	"fmt"

	"github.com/fxamacker/cbor/v2"
)

// maxCollectionLength limits the arrays and maps of one decoded value.
const maxCollectionLength = 1 << 22

var encoder, decoder = newModes()

func newModes() (cbor.EncMode, cbor.DecMode) {
	options := cbor.CoreDetEncOptions()
	options.Time = cbor.TimeRFC3339NanoUTC
	encoder, err := options.EncMode()
	if err != nil {
		panic(err)
	}
	decoder, err := cbor.DecOptions{
		MaxArrayElements: maxCollectionLength,
		MaxMapPairs:      maxCollectionLength,
		UTF8:             cbor.UTF8DecodeInvalid,
	}.DecMode()
	if err != nil {
		panic(err)
	}
	return encoder, decoder
}

// Encode returns the encoding of value. It panics if the type of value has no encoding.
func Encode(value any) []byte {
	data, err := encoder.Marshal(value)
	if err != nil {
		panic(fmt.Sprintf("encode %T: %v", value, err))
	}
	return data
}

// Decode decodes data, which it does not retain.
func Decode[T any](data []byte) (T, error) {
	var value T
	if err := decoder.Unmarshal(data, &value); err != nil {
		return value, fmt.Errorf("decode %T: %w", value, err)
	}
	return value, nil
}
