package wire

import (
	"bytes"
	"errors"
	"net/netip"
	"reflect"
	"testing"
	"time"

	"evac/internal/format/version"
)

type testKind uint8

func (k testKind) GetVersion() version.Number {
	return map[testKind]version.Number{0: version.V1, 1: 4}[k]
}

type Header struct {
	Time    time.Time  `cbor:"1,keyasint" v1:"Time"`
	Address netip.Addr `cbor:"2,keyasint" v1:"OldAddress"`
}

type element struct {
	ID   uint64   `cbor:"1,keyasint" v1:"0"`
	Kind testKind `cbor:"2,keyasint,omitempty"`
	Tags []string `cbor:"3,keyasint,omitempty" since:"3"`
}

type pair struct {
	_           struct{} `cbor:",toarray"`
	First, Last int
}

type record struct {
	Header   `cbor:"1,keyasint" v1:"*"`
	Elements []element           `cbor:"2,keyasint" v1:"Elements"`
	ByName   map[string]*element `cbor:"3,keyasint" v1:"ByName"`
	Pair     pair                `cbor:"4,keyasint" v1:"Pair"`
}

type fields = map[any]any

var version1Record = Encode(fields{
	"Time": time.Unix(1, 2), "OldAddress": netip.MustParseAddr("10.0.0.1"), "Elements": [][]uint64{{1 << 63}},
	"ByName": fields{"Elements": []int{7}, "Time": nil}, "Pair": []int{-1, 2},
})

func TestDecodeAcceptsKeysOfVersion1(t *testing.T) {
	expected := record{
		Header: Header{time.Unix(1, 2).UTC(), netip.MustParseAddr("10.0.0.1")}, Elements: []element{{ID: 1 << 63}},
		ByName: map[string]*element{"Elements": {ID: 7}, "Time": nil}, Pair: pair{First: -1, Last: 2},
	}
	for _, data := range [][]byte{version1Record, Encode(expected)} {
		if actual, err := Decode[record](data); err != nil || !reflect.DeepEqual(actual, expected) {
			t.Errorf("Decode(%x) returned %+v and %v, expected %+v", data, actual, err, expected)
		}
	}
}

func TestDecodeRejectsWhatItWouldDrop(t *testing.T) {
	for name, value := range map[string]fields{
		"number":               {5: 1},
		"nested number":        {2: []fields{{1: 1, 4: 1}}},
		"name":                 {"Time": time.Unix(1, 0), "Address": nil},
		"array element":        {"Elements": [][]int{{1, 2}}},
		"fixed array element":  {4: []int{1, 2, 3}},
		"both name and number": {"Pair": []int{1, 2}, 4: []int{3, 4}},
	} {
		if _, err := Decode[record](Encode(value)); !errors.Is(err, ErrUnknownFormat) {
			t.Errorf("%s: Decode returned %v, expected ErrUnknownFormat", name, err)
		}
	}
	if actual, err := DecodeKnownFields[element](Encode(fields{1: 7, 4: 1})); err != nil || actual.ID != 7 {
		t.Errorf("DecodeKnownFields returned %+v and %v, expected ID 7", actual, err)
	}
}

func TestRequiredVersionIsThatOfTheNewestUsedPart(t *testing.T) {
	for _, test := range []struct {
		value    any
		expected version.Number
	}{
		{nil, version.V2},
		{record{Elements: []element{{Tags: []string{}}}, ByName: map[string]*element{"": nil}}, version.V2},
		{record{Elements: []element{{}, {Tags: []string{""}}}}, 3},
		{&record{ByName: map[string]*element{"": {Kind: 1, Tags: []string{""}}}}, 4},
	} {
		if actual, err := GetRequiredVersion(test.value); err != nil || actual != test.expected {
			t.Errorf("GetRequiredVersion(%+v) returned %d and %v, expected %d", test.value, actual, err, test.expected)
		}
	}
	if _, err := GetRequiredVersion([]element{{Kind: 2}}); !errors.Is(err, ErrUnknownFormat) {
		t.Errorf("an undeclared value gave %v, expected ErrUnknownFormat", err)
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(version1Record)
	f.Add(Encode(record{Elements: []element{{ID: 1, Tags: []string{"a"}}}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		decoded, err := Decode[record](data)
		if year := decoded.Time.UTC().Year(); err != nil || year < 0 || year > 9999 { // RFC 3339 has no other years.
			return
		}
		if again, err := Decode[record](Encode(decoded)); err != nil || !bytes.Equal(Encode(again), Encode(decoded)) {
			t.Errorf("%+v became %+v with error %v", decoded, again, err)
		}
	})
}
