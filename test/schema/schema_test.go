package schema

import (
	"flag"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"evac/internal/format/version"
)

// releasedVersion is the latest version that a release has shipped.
const releasedVersion = version.V4

const (
	schemaPath = "schema.txt"
	// retiredDescription reserves the key of an element that no supported version uses any more.
	retiredDescription = "retired"
	sincePrefix        = " since="
)

var recordsRelease = flag.Bool("record-release", false, "add all current elements to "+schemaPath+"; only for a release")

func readSchema(t *testing.T) map[string]string {
	content, err := os.ReadFile(schemaPath)
	if err != nil {
		t.Fatal(err)
	}
	schema := map[string]string{}
	for line := range strings.Lines(string(content)) {
		key, description, _ := strings.Cut(strings.TrimSpace(line), "\t")
		schema[key] = description
	}
	return schema
}

func writeSchema(t *testing.T, schema map[string]string) {
	var content []byte
	for _, key := range slices.Sorted(maps.Keys(schema)) {
		content = fmt.Appendf(content, "%s\t%s\n", key, schema[key])
	}
	if err := os.WriteFile(schemaPath, content, 0o644); err != nil {
		t.Fatal(err)
	}
}

func getOwner(key string) string {
	owner, _, _ := strings.Cut(key, " ")
	return owner
}

// compareSchemas returns the differences that would break the data of version released, and its nodes if
// this release can operate beside them.
func compareSchemas(recorded, current map[string]string, released version.Number, supported version.Range) (violations []string) {
	recordedOwners := map[string]bool{}
	for key, expected := range recorded {
		recordedOwners[getOwner(key)] = true
		switch actual, exists := current[key]; {
		case expected == retiredDescription && exists:
			violations = append(violations, fmt.Sprintf("%s is retired, but %q reuses it", key, actual))
		case expected != retiredDescription && !exists:
			violations = append(violations, fmt.Sprintf("%s (%s) is gone", key, expected))
		case exists && actual != expected:
			violations = append(violations, fmt.Sprintf("%s changed from %q to %q", key, expected, actual))
		}
	}
	for key, description := range current {
		_, sinceText, _ := strings.Cut(description, sincePrefix)
		since, _ := strconv.Atoi(sinceText)
		// An old node answers an unknown method with an error, and passes unknown settings and error classes on.
		isName := slices.Contains([]string{"error", methodType, "catalog.Setting"}, getOwner(key))
		isGated := max(version.Number(since), supported.Min) > released
		if recorded[key] == "" && recordedOwners[getOwner(key)] && !isName && !isGated {
			violations = append(violations, fmt.Sprintf("%s (%s) is new, but declares no version after %d", key, description, released))
		}
	}
	slices.Sort(violations)
	return violations
}

func TestFormatsMatchTheRecordedSchema(t *testing.T) {
	// The test cache does not see the directories that go list reads, so it would miss a new file.
	if err := filepath.WalkDir("../../internal", func(_ string, _ fs.DirEntry, err error) error { return err }); err != nil {
		t.Fatal(err)
	}
	current, violations := extractSchema(t, "evac/internal/...")
	recorded := readSchema(t)
	for _, violation := range append(violations, compareSchemas(recorded, current, releasedVersion, version.Supported)...) {
		t.Error(violation)
	}
	if maps.Copy(recorded, current); t.Failed() {
		t.Log(`see "Changing a format" in CONTRIBUTING.md`)
	} else if *recordsRelease {
		writeSchema(t, recorded)
	}
}

func TestAdditionsNeedNoVersionIfNoReleasedNodeCanBeAMember(t *testing.T) {
	recorded := map[string]string{"record 1": "Name string", "record 2": "Size int"}
	current := map[string]string{"record 1": "Name string", "record 3": "Added int"}
	violations := compareSchemas(recorded, current, version.V3, version.Range{Min: version.V4, Max: version.V4})
	if expected := []string{"record 2 (Size int) is gone"}; !slices.Equal(violations, expected) {
		t.Errorf("the violations are %q, expected %q", violations, expected)
	}
}

func TestEveryKindOfIncompatibleEditIsFound(t *testing.T) {
	current, violations := extractSchema(t, "./testdata/sample")
	violations = append(violations, compareSchemas(map[string]string{
		"sample.record 1": "Name string", "sample.record 2": "Renumbered int", "sample.record 3": retiredDescription,
		"sample.record 4": "Narrowed int64", "sample.record 5": "Kind sample.kind", "sample.record 6": "Nested []sample.nested",
		"sample.kind type": "uint8", "sample.kind =0": "kindFirst", `sample.request "OldName"`: "OldName int",
	}, current, version.V2, version.Range{Min: version.V2, Max: version.V3})...)
	expected := []string{
		"sample.kindInserted is missing from the version table of its type",
		"sample.nested.Early has a since tag but is encoded when empty",
		"sample.nested.Early has a since tag that version.Supported lacks",
		"sample.nested.Fixed has a since tag but is encoded when empty",
		"sample.nested.Pair has a since tag but is encoded when empty",
		"sample.nested.Repeated repeats key 1",
		"sample.nested.Unnumbered has no number",
		`sample.kind =0 changed from "kindFirst" to "kindInserted"`,
		"sample.kind =1 (kindFirst since=1) is new, but declares no version after 2",
		"sample.record 2 (Renumbered int) is gone",
		`sample.record 3 is retired, but "Reused bool" reuses it`,
		`sample.record 4 changed from "Narrowed int64" to "Narrowed int32"`,
		"sample.record 7 (Renumbered int) is new, but declares no version after 2",
		`sample.request "NewName" (NewName int) is new, but declares no version after 2`,
		`sample.request "OldName" (OldName int) is gone`,
	}
	if !slices.Equal(violations, expected) {
		t.Errorf("the violations are\n%s\nexpected\n%s", strings.Join(violations, "\n"), strings.Join(expected, "\n"))
	}
}
