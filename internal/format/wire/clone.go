package wire

import (
	"maps"
	"reflect"
	"slices"
	"sync"
)

// referencePaths maps a struct type to the result of listReferencePaths.
var referencePaths sync.Map

// Clone returns a copy of a decoded value that shares no pointer, slice or map of an exported field with it.
func Clone[T any](value T) T {
	replaceReferences(reflect.ValueOf(&value).Elem())
	return value
}

// replaceReferences makes the settable value refer to copies of everything that it refers to.
func replaceReferences(value reflect.Value) {
	kind := value.Kind()
	if !mayHoldReference(kind) || kind != reflect.Struct && kind != reflect.Array && value.IsNil() {
		return
	}
	switch kind {
	case reflect.Struct:
		paths, isCached := referencePaths.Load(value.Type())
		if !isCached {
			paths, _ = referencePaths.LoadOrStore(value.Type(), listReferencePaths(value.Type()))
		}
		for _, path := range paths.([][]int) {
			replaceReferences(value.FieldByIndex(path))
		}
	case reflect.Array:
		replaceElementReferences(value)
	case reflect.Slice:
		elements := reflect.MakeSlice(value.Type(), value.Len(), value.Len())
		reflect.Copy(elements, value)
		replaceElementReferences(elements)
		value.Set(elements)
	case reflect.Map:
		value.Set(cloneMap(value))
	case reflect.Pointer:
		value.Set(cloneValue(value.Elem()).Addr())
	default:
		value.Set(cloneValue(value.Elem()))
	}
}

func mayHoldReference(kind reflect.Kind) bool {
	return kind == reflect.Struct || kind == reflect.Array || kind == reflect.Slice || kind == reflect.Map || kind == reflect.Pointer || kind == reflect.Interface
}

// listReferencePaths returns the index paths of the exported fields that may hold a reference, also those of nested structs.
func listReferencePaths(structType reflect.Type) (paths [][]int) {
	for field := range structType.Fields() {
		if field.Type.Kind() == reflect.Struct && (field.IsExported() || field.Anonymous) {
			for _, nested := range listReferencePaths(field.Type) {
				paths = append(paths, slices.Concat(field.Index, nested))
			}
		} else if field.IsExported() && mayHoldReference(field.Type.Kind()) {
			paths = append(paths, field.Index)
		}
	}
	return paths
}

func replaceElementReferences(elements reflect.Value) {
	if mayHoldReference(elements.Type().Elem().Kind()) {
		for index := range elements.Len() {
			replaceReferences(elements.Index(index))
		}
	}
}

func cloneMap(original reflect.Value) reflect.Value {
	if texts, isText := reflect.TypeAssert[map[string]string](original); isText {
		return reflect.ValueOf(maps.Clone(texts))
	}
	entries := reflect.MakeMapWithSize(original.Type(), original.Len())
	for key, element := range original.Seq2() {
		entries.SetMapIndex(key, cloneValue(element))
	}
	return entries
}

// cloneValue returns an addressable copy.
func cloneValue(value reflect.Value) reflect.Value {
	cloned := reflect.New(value.Type()).Elem()
	cloned.Set(value)
	replaceReferences(cloned)
	return cloned
}
