package layers

import (
	"go/types"
	"slices"
	"testing"

	"golang.org/x/tools/go/packages"
)

// hostFlags has, by package, the fields that describe notices, drains, cordons and health.
var hostFlags = map[string][]string{
	"evac/internal/cluster/membership": {"Leaving", "Cordoned", "LastResort", "IsDrainAdvisory", "IsUnfitVoter"},
	"evac/internal/cluster/liveness":   {"Leaving", "Deadline", "HasDrainTimeout", "Slow"},
}

func TestOnlyPackageHostStateUsesHostFlags(t *testing.T) {
	sources, err := packages.Load(&packages.Config{Mode: packages.NeedName | packages.NeedTypes | packages.NeedTypesInfo}, "evac/internal/...")
	if err != nil || packages.PrintErrors(sources) > 0 {
		t.Fatalf("load the packages: %v", err)
	}
	usedFlags := map[types.Object]bool{}
	for _, source := range sources {
		for identifier, object := range source.TypesInfo.Uses {
			field, isVariable := object.(*types.Var)
			if !isVariable || !field.IsField() || !slices.Contains(hostFlags[field.Pkg().Path()], field.Name()) || field.Pkg().Path() == source.PkgPath {
				continue
			}
			if usedFlags[field] = true; source.Name != "hoststate" {
				t.Errorf("%s uses the flag %s of package %s, expected a method of hoststate.State", source.Fset.Position(identifier.Pos()), field.Name(), field.Pkg().Name())
			}
		}
	}
	expectedCount := 0
	for _, names := range hostFlags {
		expectedCount += len(names)
	}
	if len(usedFlags) != expectedCount {
		t.Errorf("found uses of %d flags, expected %d; update hostFlags after a rename", len(usedFlags), expectedCount)
	}
}
