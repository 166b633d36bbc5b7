package layers

import (
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"regexp"
	"strings"
	"testing"
)

// readRowIndexes returns the table row of each package, counted from the top.
func readRowIndexes(t *testing.T) map[string]int {
	document, err := os.ReadFile("../../docs/architecture.md")
	if err != nil {
		t.Fatal(err)
	}
	_, section, _ := strings.Cut(string(document), "\n## Packages\n")
	rowIndexes, namePattern := map[string]int{}, regexp.MustCompile("`(\\w+)`")
	for rowIndex, row := range regexp.MustCompile(`(?m)^\|.*`).FindAllString(section, -1) {
		for _, match := range namePattern.FindAllStringSubmatch(row, -1) {
			rowIndexes[match[1]] = rowIndex
		}
	}
	return rowIndexes
}

func TestImportsPointDownThePackageTable(t *testing.T) {
	rowIndexes, sources := readRowIndexes(t), os.DirFS("../../internal")
	for name := range rowIndexes {
		if _, err := fs.Stat(sources, name); err != nil {
			t.Errorf("the table lists package %s: %v", name, err)
		}
	}
	err := fs.WalkDir(sources, ".", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go") {
			return err
		}
		importer, _, _ := strings.Cut(path, "/")
		if _, isListed := rowIndexes[importer]; !isListed {
			t.Errorf("the table does not list package %s", importer)
		}
		file, err := parser.ParseFile(token.NewFileSet(), "../../internal/"+path, nil, parser.ImportsOnly)
		if err != nil {
			return err
		}
		for _, spec := range file.Imports {
			importPath, isInternal := strings.CutPrefix(strings.Trim(spec.Path.Value, `"`), "evac/internal/")
			if imported, _, _ := strings.Cut(importPath, "/"); isInternal && rowIndexes[imported] < rowIndexes[importer] {
				t.Errorf("%s imports %s, which is in a higher row", path, importPath)
			}
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
}
