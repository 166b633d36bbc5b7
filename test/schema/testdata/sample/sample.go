// Package sample has one example of each incompatible edit.
package sample

import (
	"evac/internal/format/version"
	"evac/internal/format/wire"
	"evac/internal/network/transport"
)

type kind uint8

const (
	kindInserted kind = iota
	kindFirst
)

func (k kind) GetVersion() version.Number { return map[kind]version.Number{kindFirst: version.V1}[k] }

type record struct {
	Name       string   `cbor:"1,keyasint"`
	Renumbered int      `cbor:"7,keyasint"`
	Reused     bool     `cbor:"3,keyasint"`
	Narrowed   int32    `cbor:"4,keyasint"`
	Kind       kind     `cbor:"5,keyasint"`
	Nested     []nested `cbor:"6,keyasint"`
}

type nested struct {
	Early      int `cbor:"1,keyasint" since:"99"`
	Repeated   int `cbor:"1,keyasint"`
	Unnumbered int
	Pair       pair   `cbor:"2,keyasint,omitzero" since:"3"`
	Fixed      [2]int `cbor:"3,keyasint,omitempty" since:"3"`
}

type pair struct {
	_             struct{} `cbor:",toarray"`
	First, Second int
}

type request struct{ NewName int }

// store hides the encoded type behind a type parameter.
type store[T any] struct{}

func (*store[Value]) loadValue(data []byte) (Value, error) { return wire.Decode[Value](data) }

var (
	_ = new(store[record]).loadValue
	_ = transport.Method[request, struct{}]{Name: "sample"}
)
