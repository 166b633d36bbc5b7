package resp

import (
	"bytes"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func TestParseCommandInvertsEncoding(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		expected := rapid.SliceOfN(rapid.SliceOf(rapid.Byte()), 0, 8).Draw(t, "arguments")
		encoded := AppendArrayHeader(nil, len(expected))
		for _, argument := range expected {
			encoded = AppendBulk(encoded, argument)
		}
		parsed, size, err := ParseCommand(nil, append(encoded, "*1"...), len(encoded))
		if err != nil || size != len(encoded) || !slices.EqualFunc(parsed, expected, bytes.Equal) {
			t.Fatalf("ParseCommand(%q) = %q, %d, %v", encoded, parsed, size, err)
		}
	})
}

// FuzzParseCommand checks that the result does not depend on how the input is split.
func FuzzParseCommand(f *testing.F) {
	for _, seed := range []string{"PING\r\n", " SET a\tb\n", "*0\r\n", "*2\r\n$4\r\nECHO\r\n$0\r\n\r\n", "*1\r\n$9999999999\r\n", "*-1\r\n"} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		const maximumBytes = 200
		_, size, err := ParseCommand(nil, input, maximumBytes)
		if err != nil {
			return
		}
		if size < 1 || size > maximumBytes {
			t.Fatalf("size is %d, expected 1 to %d", size, maximumBytes)
		}
		for length := range min(size, len(input)) {
			if _, bound, err := ParseCommand(nil, input[:length], maximumBytes); err != nil || bound <= length || bound > size {
				t.Fatalf("prefix of %d bytes gives size %d and error %v; the whole input gives %d", length, bound, err, size)
			}
		}
	})
}
