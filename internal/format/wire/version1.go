package wire

import (
	"reflect"
	"strconv"
	"strings"
)

// inlinedKey is the v1 tag of an embedded struct.
const inlinedKey = "*"

// convertVersion1 replaces the version 1 keys in data, an encoding of valueType, by field numbers. It
// returns false if data has none.
func convertVersion1(data []byte, valueType reflect.Type) ([]byte, bool) {
	var tree any
	if strictDecoder.Unmarshal(data, &tree) != nil {
		return nil, false
	}
	var converter keyConverter
	tree = converter.convertValue(tree, valueType)
	if converter.convertedCount == 0 {
		return nil, false
	}
	converted, err := encoder.Marshal(tree)
	return converted, err == nil
}

// keyConverter leaves whatever does not match the Go type in place, for the decoder to reject.
type keyConverter struct{ convertedCount int }

func (c *keyConverter) convertValue(value any, valueType reflect.Type) any {
	elements, isArray := value.([]any)
	entries, isMap := value.(map[any]any)
	switch kind := valueType.Kind(); {
	case kind == reflect.Pointer:
		return c.convertValue(value, valueType.Elem())
	case isArray && (kind == reflect.Slice || kind == reflect.Array):
		for index, element := range elements {
			elements[index] = c.convertValue(element, valueType.Elem())
		}
	case isMap && kind == reflect.Map:
		for key, element := range entries {
			entries[key] = c.convertValue(element, valueType.Elem())
		}
	case isMap && kind == reflect.Struct:
		c.moveFields(entries, entries, valueType)
	case isArray && kind == reflect.Struct:
		entries = map[any]any{}
		for index, element := range elements {
			entries[strconv.Itoa(index)] = element
		}
		if c.moveFields(entries, entries, valueType) {
			return entries
		}
	}
	return value
}

// moveFields moves the fields of structType from their version 1 keys in source to their numbers in
// destination, and reports whether there were any.
func (c *keyConverter) moveFields(source, destination map[any]any, structType reflect.Type) bool {
	initialCount := c.convertedCount
	for field := range structType.Fields() {
		key, hasKey := field.Tag.Lookup("v1")
		numberText, _, _ := strings.Cut(field.Tag.Get("cbor"), ",")
		number, err := strconv.ParseUint(numberText, 10, 64)
		if _, isDuplicate := destination[number]; !hasKey || err != nil || isDuplicate {
			continue
		}
		if key == inlinedKey {
			if embedded := (map[any]any{}); c.moveFields(source, embedded, field.Type) {
				destination[number] = embedded
			}
		} else if value, found := source[key]; found {
			delete(source, key)
			destination[number] = c.convertValue(value, field.Type)
			c.convertedCount++
		}
	}
	return c.convertedCount > initialCount
}
