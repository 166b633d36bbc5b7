package wire

import "reflect"

// Clone returns a copy of a decoded value that shares no pointer, slice or map of an exported field with it.
// It is several times faster than decoding the value again.
func Clone[T any](value T) T {
	replaceReferences(reflect.ValueOf(&value).Elem())
	return value
}

// replaceReferences makes the settable value refer to copies of everything that it refers to.
func replaceReferences(value reflect.Value) {
	switch value.Kind() {
	case reflect.Struct:
		for index := range value.NumField() {
			// The exported fields of an embedded struct are settable even if its type is not exported.
			if field := value.Field(index); field.CanSet() || field.Kind() == reflect.Struct {
				replaceReferences(field)
			}
		}
	case reflect.Array:
		replaceElementReferences(value)
	case reflect.Slice:
		if !value.IsNil() {
			elements := reflect.MakeSlice(value.Type(), value.Len(), value.Len())
			reflect.Copy(elements, value)
			replaceElementReferences(elements)
			value.Set(elements)
		}
	case reflect.Map:
		if !value.IsNil() {
			entries := reflect.MakeMapWithSize(value.Type(), value.Len())
			for key, element := range value.Seq2() {
				entries.SetMapIndex(key, cloneValue(element))
			}
			value.Set(entries)
		}
	case reflect.Pointer:
		if !value.IsNil() {
			value.Set(cloneValue(value.Elem()).Addr())
		}
	case reflect.Interface:
		if !value.IsNil() {
			value.Set(cloneValue(value.Elem()))
		}
	default:
	}
}

func replaceElementReferences(elements reflect.Value) {
	if elements.Type().Elem().Kind() == reflect.Uint8 {
		return
	}
	for index := range elements.Len() {
		replaceReferences(elements.Index(index))
	}
}

// cloneValue returns an addressable copy.
func cloneValue(value reflect.Value) reflect.Value {
	cloned := reflect.New(value.Type()).Elem()
	cloned.Set(value)
	replaceReferences(cloned)
	return cloned
}
