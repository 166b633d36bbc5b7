package wire

import (
	"fmt"
	"reflect"
	"strconv"
	"sync"

	"evac/internal/format/version"
)

// Enum is a type whose values were introduced by different versions, such as an operation code.
type Enum interface {
	// GetVersion returns the version that introduced the value, or zero for an unknown value.
	GetVersion() version.Number
}

// GetRequiredVersion returns the lowest version that has every Enum value and every encoded field
// in value. It returns ErrUnknownFormat for an unknown Enum value.
func GetRequiredVersion(value any) (version.Number, error) {
	result := requirement{version: version.V2}
	result.addValue(reflect.ValueOf(value))
	return result.version, result.err
}

// EncodeVersioned is Encode for a value that other nodes will read. It returns version.ErrNotEnabled if
// some of them may be unable to.
func EncodeVersioned(value any, versions *version.Tracker) ([]byte, error) {
	required, err := GetRequiredVersion(value)
	if err == nil {
		err = versions.RequireEnabled(required)
	}
	if err != nil {
		return nil, err
	}
	return Encode(value), nil
}

// DecodeVersioned is Decode followed by GetRequiredVersion.
func DecodeVersioned[T any](data []byte) (T, version.Number, error) {
	value, err := Decode[T](data)
	if err != nil {
		return value, 0, err
	}
	required, err := GetRequiredVersion(value)
	return value, required, err
}

type requirement struct {
	version version.Number
	err     error
}

func (r *requirement) addValue(value reflect.Value) {
	if !value.IsValid() {
		return
	}
	info := getTypeInfo(value.Type())
	switch kind := value.Kind(); {
	case !info.isVersioned:
	case kind == reflect.Pointer:
		r.addValue(value.Elem())
	case info.isEnum:
		introduced := value.Interface().(Enum).GetVersion()
		if introduced == 0 {
			r.err = fmt.Errorf("%w: no version of this release declares %s %v", ErrUnknownFormat, value.Type(), value)
		}
		r.version = max(r.version, introduced)
	case kind == reflect.Struct:
		for _, field := range info.fields {
			if element := value.Field(field.index); field.since == 0 || !field.isOmittable || !isEmpty(element) {
				r.version = max(r.version, field.since)
				r.addValue(element)
			}
		}
	default:
		for key, element := range value.Seq2() {
			r.addValue(key)
			r.addValue(element)
		}
	}
}

func isEmpty(value reflect.Value) bool {
	return value.IsZero() || (value.Kind() == reflect.Slice || value.Kind() == reflect.Map) && value.Len() == 0
}

// typeInfo lets addValue skip the parts of a value that cannot raise its version.
type typeInfo struct {
	isVersioned, isEnum bool
	fields              []versionedField
}

type versionedField struct {
	index int
	// since is zero without a since tag.
	since version.Number
	// isOmittable reports that the encoder omits the field while it is empty.
	isOmittable bool
}

// isOmittable asks the encoder, which ignores the options of field for some types.
func isOmittable(field reflect.StructField) bool {
	holder := reflect.StructOf([]reflect.StructField{{Name: "Field", Type: field.Type, Tag: field.Tag}})
	data, err := encoder.Marshal(reflect.Zero(holder).Interface())
	return err == nil && len(data) == 1 // It is the header of an empty map.
}

// typeInfos maps a reflect.Type to its *typeInfo.
var typeInfos sync.Map

func getTypeInfo(valueType reflect.Type) *typeInfo {
	if cached, found := typeInfos.Load(valueType); found {
		return cached.(*typeInfo)
	}
	info := &typeInfo{isVersioned: isVersioned(valueType, map[reflect.Type]bool{}), isEnum: isEnum(valueType)}
	for _, field := range listEncodedFields(valueType) {
		if since := parseSinceTag(field); since != 0 || isVersioned(field.Type, map[reflect.Type]bool{}) {
			info.fields = append(info.fields, versionedField{field.Index[0], since, since != 0 && isOmittable(field)})
		}
	}
	typeInfos.Store(valueType, info)
	return info
}

func isEnum(valueType reflect.Type) bool {
	return valueType.Kind() != reflect.Struct && valueType.Implements(reflect.TypeFor[Enum]())
}

// isVersioned reports whether valueType contains an Enum or a field with a since tag.
func isVersioned(valueType reflect.Type, visited map[reflect.Type]bool) bool {
	if visited[valueType] {
		return false
	}
	visited[valueType] = true
	switch valueType.Kind() {
	case reflect.Pointer, reflect.Slice, reflect.Array:
		return isVersioned(valueType.Elem(), visited)
	case reflect.Map:
		return isVersioned(valueType.Key(), visited) || isVersioned(valueType.Elem(), visited)
	}
	for _, field := range listEncodedFields(valueType) {
		if parseSinceTag(field) != 0 || isVersioned(field.Type, visited) {
			return true
		}
	}
	return isEnum(valueType)
}

func listEncodedFields(valueType reflect.Type) (fields []reflect.StructField) {
	if valueType.Kind() != reflect.Struct {
		return nil
	}
	for field := range valueType.Fields() {
		if (field.IsExported() || field.Anonymous) && field.Tag.Get("cbor") != "-" {
			fields = append(fields, field)
		}
	}
	return fields
}

func parseSinceTag(field reflect.StructField) version.Number {
	text, found := field.Tag.Lookup("since")
	number, err := strconv.ParseUint(text, 10, 32)
	if found && err != nil {
		panic(fmt.Sprintf("since tag %q of field %s is not a version", text, field.Name))
	}
	return version.Number(number)
}
