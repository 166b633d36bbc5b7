package layers

import (
	"maps"
	"slices"
	"strings"
	"testing"

	"golang.org/x/tools/go/packages"
)

// A test binary that uses synctest without package racetest crashes the race detector in a small fraction of its runs.
func TestEveryPackageWithSynctestImportsRacetest(t *testing.T) {
	sources, err := packages.Load(&packages.Config{
		Mode: packages.NeedName | packages.NeedImports | packages.NeedDeps, Tests: true, BuildFlags: []string{"-tags=race"},
	}, "evac/...")
	if err != nil || packages.PrintErrors(sources) > 0 {
		t.Fatalf("load the packages: %v", err)
	}
	synctestBinaryCount := 0
	for _, source := range sources {
		if !strings.HasSuffix(source.ID, ".test") {
			continue
		}
		var importPaths []string
		for dependency := range packages.Postorder([]*packages.Package{source}) {
			if strings.HasPrefix(dependency.PkgPath, "evac/") {
				importPaths = slices.AppendSeq(importPaths, maps.Keys(dependency.Imports))
			}
		}
		if !slices.Contains(importPaths, "testing/synctest") {
			continue
		}
		if synctestBinaryCount++; !slices.Contains(importPaths, "evac/internal/testing/racetest") {
			t.Errorf("%s uses testing/synctest, expected a file race_test.go that imports evac/internal/testing/racetest", source.ID)
		}
	}
	if synctestBinaryCount == 0 {
		t.Error("found no test binary that uses testing/synctest")
	}
}
