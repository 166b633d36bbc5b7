package schema

import (
	"cmp"
	"fmt"
	"go/ast"
	"go/constant"
	"go/types"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"testing"

	"golang.org/x/tools/go/packages"
	"golang.org/x/tools/go/types/typeutil"

	"evac/internal/format/version"
)

// encodingGenerics are the generic declarations whose type arguments are encoded. Other generics that
// pass their type parameters to these are found by collectRoots.
var encodingGenerics = []string{"wire.Decode", "wire.DecodeKnownFields", "wire.DecodeVersioned"}

const methodType = "transport.Method"

// extractor builds a schema, which maps each element of a format to its description.
type extractor struct {
	schema     map[string]string
	violations []string
	visited    map[string]bool
	// constantVersions is keyed like schema.
	constantVersions map[string]string
}

// extractSchema also returns the violations of rules that need no earlier schema.
func extractSchema(t *testing.T, pattern string) (map[string]string, []string) {
	mode := packages.NeedName | packages.NeedSyntax | packages.NeedTypes | packages.NeedTypesInfo
	sources, err := packages.Load(&packages.Config{Mode: mode}, pattern)
	if err != nil || packages.PrintErrors(sources) > 0 {
		t.Fatalf("load %s: %v", pattern, err)
	}
	e := &extractor{schema: map[string]string{}, visited: map[string]bool{}, constantVersions: map[string]string{}}
	for _, source := range sources {
		for expression := range source.TypesInfo.Types {
			e.addName(expression, source.TypesInfo)
			e.addVersionTable(expression, source.TypesInfo)
		}
	}
	encodedTypes, callTypes := collectRoots(sources)
	for _, root := range encodedTypes {
		e.addType(root, true)
	}
	// Nothing stores a type that only calls carry, so its keys may be names. schema.txt pins them.
	for _, root := range callTypes {
		e.addType(root, false)
	}
	slices.Sort(e.violations)
	return e.schema, e.violations
}

func formatObject(object types.Object) string {
	if object == nil || object.Pkg() == nil {
		return ""
	}
	return object.Pkg().Name() + "." + object.Name()
}

func formatType(t types.Type) string { return types.TypeString(t, (*types.Package).Name) }

// collectRoots returns the types that are passed to package wire, and those of transport methods.
func collectRoots(sources []*packages.Package) (encodedTypes, callTypes []types.Type) {
	arguments := map[*types.TypeParam][]types.Type{}
	for _, source := range sources {
		info := source.TypesInfo
		for identifier, instance := range info.Instances {
			generic := info.Uses[identifier]
			for index, argument := range slices.Collect(instance.TypeArgs.Types()) {
				switch name := formatObject(generic); {
				case name == methodType:
					callTypes = append(callTypes, argument)
				case slices.Contains(encodingGenerics, name):
					encodedTypes = append(encodedTypes, argument)
				default:
					parameter := generic.Type().(interface{ TypeParams() *types.TypeParamList }).TypeParams().At(index)
					arguments[parameter] = append(arguments[parameter], argument)
				}
			}
		}
		for _, object := range info.Defs {
			// A method has its own copies of its receiver's type parameters.
			if method, ok := object.(*types.Func); ok {
				for parameter := range method.Signature().RecvTypeParams().TypeParams() {
					receiver := dereferenceType(method.Signature().Recv().Type()).(*types.Named)
					arguments[parameter] = append(arguments[parameter], receiver.Origin().TypeParams().At(parameter.Index()))
				}
			}
		}
		for expression := range info.Types {
			if call, ok := expression.(*ast.CallExpr); ok && strings.HasPrefix(formatObject(typeutil.Callee(info, call)), "wire.Encode") {
				encodedTypes = append(encodedTypes, info.TypeOf(call.Args[0]))
			}
		}
	}
	for index := 0; index < len(encodedTypes); index++ {
		if parameter, ok := encodedTypes[index].(*types.TypeParam); ok {
			encodedTypes = append(encodedTypes, arguments[parameter]...)
			delete(arguments, parameter)
		}
	}
	return encodedTypes, callTypes
}

func dereferenceType(t types.Type) types.Type {
	if pointer, ok := t.(*types.Pointer); ok {
		return pointer.Elem()
	}
	return t
}

// addName adds the string that identifies a method, a cluster setting or an error class.
func (e *extractor) addName(expression ast.Expr, info *types.Info) {
	switch expression := expression.(type) {
	case *ast.CallExpr:
		if formatObject(typeutil.Callee(info, expression)) == "wire.NewError" {
			e.schema[fmt.Sprint("error ", info.Types[expression.Args[0]].Value)] = "class"
		}
	case *ast.CompositeLit:
		if generic, arguments, _ := strings.Cut(formatType(info.TypeOf(expression)), "["); generic == methodType || generic == "catalog.Setting" {
			e.schema[fmt.Sprint(generic, " ", info.Types[expression.Elts[0].(*ast.KeyValueExpr).Value].Value)] = "[" + arguments
		}
	}
}

func (e *extractor) addType(t types.Type, requiresNumbers bool) {
	t = types.Unalias(t)
	name := formatType(t)
	named, isNamed := t.(*types.Named)
	if e.visited[name] || isNamed && (named.Obj().Pkg() == nil || !strings.HasPrefix(named.Obj().Pkg().Path(), "evac/")) {
		return
	}
	e.visited[name] = true
	if structType, ok := t.Underlying().(*types.Struct); ok {
		e.addFields(name, structType, requiresNumbers)
		return
	}
	if isNamed {
		e.schema[name+" type"] = formatType(t.Underlying())
		e.addConstants(named)
	}
	if container, ok := t.Underlying().(interface{ Elem() types.Type }); ok {
		e.addType(container.Elem(), requiresNumbers)
	}
	if mapType, ok := t.Underlying().(*types.Map); ok {
		e.addType(mapType.Key(), requiresNumbers)
	}
}

func formatConstantKey(t types.Type, value constant.Value) string {
	return formatType(t) + " =" + value.ExactString()
}

// addVersionTable reads the map literal with which a wire.Enum declares the versions of its values.
func (e *extractor) addVersionTable(expression ast.Expr, info *types.Info) {
	literal, isLiteral := expression.(*ast.CompositeLit)
	if table, isMap := info.TypeOf(expression).(*types.Map); isLiteral && isMap && formatType(table.Elem()) == "version.Number" {
		for _, element := range literal.Elts {
			pair := element.(*ast.KeyValueExpr)
			e.constantVersions[formatConstantKey(table.Key(), info.Types[pair.Key].Value)] = info.Types[pair.Value].Value.String()
		}
	}
}

// addConstants adds the values of an enumeration. The constants of wider integer types are limits.
func (e *extractor) addConstants(named *types.Named) {
	versionMethod, _, _ := types.LookupFieldOrMethod(named, false, nil, "GetVersion")
	if versionMethod == nil && !slices.Contains([]string{"uint8", "int", "string"}, formatType(named.Underlying())) {
		return
	}
	scope := named.Obj().Pkg().Scope()
	for _, name := range scope.Names() {
		value, ok := scope.Lookup(name).(*types.Const)
		if !ok || !types.Identical(value.Type(), named) {
			continue
		}
		key := formatConstantKey(named, value.Val())
		if e.schema[key] = name; e.constantVersions[key] != "" {
			e.schema[key] += sincePrefix + e.constantVersions[key]
		} else if versionMethod != nil {
			e.violations = append(e.violations, formatObject(value)+" is missing from the version table of its type")
		}
	}
}

// isEncodedAsArray follows the encoder, which also finds the option in an embedded struct.
func isEncodedAsArray(structType *types.Struct) bool {
	for index := range structType.NumFields() {
		embedded, isStruct := structType.Field(index).Type().Underlying().(*types.Struct)
		if strings.Contains(structType.Tag(index), "toarray") || isStruct && structType.Field(index).Embedded() && isEncodedAsArray(embedded) {
			return true
		}
	}
	return false
}

// isOmittedWhenEmpty follows the encoder, which ignores omitzero on a struct with the toarray option.
func isOmittedWhenEmpty(fieldType types.Type, options string) bool {
	switch underlying := fieldType.Underlying().(type) {
	case *types.Struct:
		return strings.Contains(options, "omitzero") && !isEncodedAsArray(underlying)
	case *types.Array:
		return strings.Contains(options, "omitzero")
	}
	return strings.Contains(options, "omitzero") || strings.Contains(options, "omitempty")
}

// addFields adds the fields of structType, which is owner or is inlined into it.
func (e *extractor) addFields(owner string, structType *types.Struct, requiresNumbers bool) {
	isArray := isEncodedAsArray(structType)
	position := 0
	for index := range structType.NumFields() {
		field, tag := structType.Field(index), reflect.StructTag(structType.Tag(index))
		key, options, _ := strings.Cut(cmp.Or(tag.Get("cbor"), tag.Get("json")), ",")
		if embedded, ok := dereferenceType(field.Type()).Underlying().(*types.Struct); ok && field.Embedded() && key == "" && !isArray {
			e.addFields(owner, embedded, requiresNumbers)
			continue
		}
		if key == "-" || !field.Exported() && !field.Embedded() {
			continue
		}
		addViolation := func(text string) { e.violations = append(e.violations, owner+"."+field.Name()+" "+text) }
		switch {
		case isArray:
			key = fmt.Sprintf("[%d]", position)
			position++
		case !strings.Contains(options, "keyasint"):
			if key = strconv.Quote(cmp.Or(key, field.Name())); requiresNumbers {
				addViolation("has no number")
			}
		}
		description := field.Name() + " " + formatType(field.Type())
		if oldKey, found := tag.Lookup("v1"); found {
			description += " v1=" + oldKey
		}
		if since, found := tag.Lookup("since"); found {
			description += sincePrefix + since
			if number, _ := strconv.Atoi(since); number < 1 || version.Number(number) > version.Supported.Max {
				addViolation("has a since tag that version.Supported lacks")
			}
			if isArray || !isOmittedWhenEmpty(field.Type(), options) {
				addViolation("has a since tag but is encoded when empty")
			}
		}
		if e.schema[owner+" "+key] != "" {
			addViolation("repeats key " + key)
		}
		e.schema[owner+" "+key] = description
		e.addType(field.Type(), requiresNumbers)
	}
}
