// Package wire encodes the values and errors that nodes exchange and store.
//
// The encoding is deterministic CBOR. Struct tags define it, so that Go names are free to change:
//
//	cbor:"7,keyasint"  The key of the field. A number is never changed or reused.
//	v1:"Name"          Its key in data of version 1, which Decode also accepts: a name, an index if the
//	                   struct was an array, or "*" for an embedded struct whose fields were inlined.
//	since:"3"          The version that introduced it, if later than 2. It must be omitted when empty.
//
// A struct with the toarray option is keyed by position and cannot gain fields. It is never omitted, so
// a field with a since tag must wrap it in a named field of another struct.
//
// Decode rejects an unknown field, so no value loses a part by being decoded and encoded again.
package wire

import (
	"fmt"
	"reflect"
	"sync/atomic"

	"github.com/fxamacker/cbor/v2"
)

// maxCollectionLength limits the arrays and maps of one decoded value.
const maxCollectionLength = 1 << 22

// ErrUnknownFormat is the class of data that this release cannot interpret: it is damaged, or has a
// field or an operation of a later version.
var ErrUnknownFormat = NewError("wire.unknown_format", "unknown format")

var (
	encoder        = newEncoder()
	strictDecoder  = newDecoder(cbor.ExtraDecErrorUnknownField)
	lenientDecoder = newDecoder(cbor.ExtraDecErrorNone)

	observer atomic.Pointer[func(value any)]
)

func newEncoder() cbor.EncMode {
	options := cbor.CoreDetEncOptions()
	options.Time = cbor.TimeRFC3339NanoUTC
	encoder, err := options.EncMode()
	if err != nil {
		panic(err)
	}
	return encoder
}

func newDecoder(extraErrors cbor.ExtraDecErrorCond) cbor.DecMode {
	decoder, err := cbor.DecOptions{
		ExtraReturnErrors: extraErrors,
		MaxArrayElements:  maxCollectionLength,
		MaxMapPairs:       maxCollectionLength,
		UTF8:              cbor.UTF8DecodeInvalid,
	}.DecMode()
	if err != nil {
		panic(err)
	}
	return decoder
}

// SetObserver makes Encode pass every value to observe, until it is called with nil. It is for tests.
func SetObserver(observe func(value any)) { observer.Store(&observe) }

// Encode returns the encoding of value. It panics if the type of value has no encoding.
func Encode(value any) []byte {
	if observe := observer.Load(); observe != nil && *observe != nil {
		(*observe)(value)
	}
	data, err := encoder.Marshal(value)
	if err != nil {
		panic(fmt.Sprintf("encode %T: %v", value, err))
	}
	return data
}

// Decode decodes data, which it does not retain. Every error wraps ErrUnknownFormat.
func Decode[T any](data []byte) (T, error) {
	value, err := decodeWith[T](strictDecoder, data)
	if err != nil {
		if converted, ok := convertVersion1(data, reflect.TypeFor[T]()); ok {
			return decodeWith[T](strictDecoder, converted)
		}
	}
	return value, err
}

// DecodeKnownFields ignores unknown fields. It is for hints that nodes of every version must be able
// to read, and that decide nothing in a state machine.
func DecodeKnownFields[T any](data []byte) (T, error) {
	if value, err := Decode[T](data); err == nil {
		return value, nil
	}
	return decodeWith[T](lenientDecoder, data)
}

func decodeWith[T any](decoder cbor.DecMode, data []byte) (T, error) {
	var value T
	if err := decoder.Unmarshal(data, &value); err != nil {
		return value, fmt.Errorf("decode %T: %w: %w", value, ErrUnknownFormat, err)
	}
	return value, nil
}
