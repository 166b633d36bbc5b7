package layers

import (
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// readPackageOrder returns the directories of the table's packages, relative to internal/, in
// reading order. A package with the name of its row is the row's directory itself.
func readPackageOrder(t *testing.T) []string {
	document, err := os.ReadFile("../../docs/architecture.md")
	if err != nil {
		t.Fatal(err)
	}
	_, section, _ := strings.Cut(string(document), "\n## Packages\n")
	var directories []string
	namePattern := regexp.MustCompile("`(\\w+)`")
	for _, row := range regexp.MustCompile("(?m)^\\| `.*").FindAllString(section, -1) {
		names := namePattern.FindAllStringSubmatch(row, -1)
		group := names[0][1]
		for _, name := range names[1:] {
			directories = append(directories, path.Join(slices.Compact([]string{group, name[1]})...))
		}
	}
	return directories
}

// getListedDirectory returns the first two elements of directory, which the table lists.
func getListedDirectory(directory string) string {
	elements := strings.Split(directory, "/")
	return path.Join(elements[:min(2, len(elements))]...)
}

func TestImportsFollowThePackageTable(t *testing.T) {
	order, sources := readPackageOrder(t), os.DirFS("../../internal")
	for _, directory := range order {
		if _, err := fs.Stat(sources, directory); err != nil {
			t.Errorf("the table lists package %s: %v", directory, err)
		}
	}
	err := fs.WalkDir(sources, ".", func(filePath string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(filePath, ".go") || strings.HasSuffix(filePath, "_test.go") {
			return err
		}
		importer := getListedDirectory(path.Dir(filePath))
		if !slices.Contains(order, importer) {
			t.Errorf("the table does not list package %s", importer)
		}
		file, err := parser.ParseFile(token.NewFileSet(), "../../internal/"+filePath, nil, parser.ImportsOnly)
		if err != nil {
			return err
		}
		for _, spec := range file.Imports {
			importPath, isInternal := strings.CutPrefix(strings.Trim(spec.Path.Value, `"`), "evac/internal/")
			if isInternal && slices.Index(order, getListedDirectory(importPath)) < slices.Index(order, importer) {
				t.Errorf("%s imports %s, which stands before it in the table", filePath, importPath)
			}
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
}
