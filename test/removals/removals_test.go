package removals

import (
	"go/ast"
	"go/types"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"golang.org/x/tools/go/packages"
)

// destructivePattern matches the functions, methods and flags that remove, truncate or replace a
// file, or drop a range of a Raft store. A method is written as its package and its name.
var destructivePattern = regexp.MustCompile(`^(` + strings.Join([]string{
	`os\.(Remove|RemoveAll|Rename|Truncate|Create|WriteFile|O_TRUNC)`,
	`(syscall|unix)\.(Unlink|Unlinkat|Rmdir|Rename\w*|Truncate|Ftruncate|Creat|O_TRUNC|MADV_REMOVE|IoctlFileClone\w*)`,
	`(syscall|unix)\.(SYS_(UNLINK|RMDIR|RENAME|F?TRUNCATE|FALLOCATE)\w*|FALLOC_FL_(PUNCH_HOLE|ZERO_RANGE|COLLAPSE_RANGE))`,
	`vfs\.(Remove|RemoveAll|Rename|Create|ReuseForWrite|Clone|\w*Copy\w*)`,
	`pebble\.(DeleteRange\w*|Excise|IngestAndExcise)`,
	`durable\.(ReplaceFile|RenameFile)`,
	`removal\.ReleaseUnusedRange|replicastore\.replaceFile`,
	`multiraft\.(deleteReplica|replaceReplica)`,
}, "|") + `)$`)

// exemptPattern matches package removal and the test harnesses, which run on no node of a real cluster.
var exemptPattern = regexp.MustCompile(`^evac/internal/(base/removal|testing/.*|.*/\w+test)$`)

func loadPackages(t *testing.T, patterns ...string) []*packages.Package {
	mode := packages.NeedName | packages.NeedSyntax | packages.NeedTypes | packages.NeedTypesInfo
	loaded, err := packages.Load(&packages.Config{Mode: mode}, patterns...)
	if err != nil || len(loaded) == 0 || packages.PrintErrors(loaded) > 0 {
		t.Fatalf("loaded %d packages with error %v", len(loaded), err)
	}
	return loaded
}

// listDestructiveUses returns "DIRECTORY DECLARATION OPERATION" for each use, in the packages that
// patterns name, of an operation that matches destructivePattern.
func listDestructiveUses(t *testing.T, patterns ...string) (uses []string) {
	for _, source := range loadPackages(t, patterns...) {
		if exemptPattern.MatchString(source.PkgPath) {
			continue
		}
		directory := strings.TrimPrefix(strings.TrimPrefix(source.PkgPath, "evac/"), "internal/")
		for _, file := range source.Syntax {
			for _, declaration := range file.Decls {
				for _, operation := range listOperations(declaration, source.TypesInfo) {
					uses = append(uses, directory+" "+getDeclarationName(declaration)+" "+operation)
				}
			}
		}
	}
	return uses
}

func listOperations(declaration ast.Decl, info *types.Info) (operations []string) {
	for node := range ast.Preorder(declaration) {
		identifier, _ := node.(*ast.Ident)
		if object := info.Uses[identifier]; object != nil && object.Pkg() != nil {
			if operation := object.Pkg().Name() + "." + object.Name(); destructivePattern.MatchString(operation) {
				operations = append(operations, operation)
			}
		}
	}
	return operations
}

func getDeclarationName(declaration ast.Decl) string {
	if function, ok := declaration.(*ast.FuncDecl); ok {
		return function.Name.Name
	}
	return "global"
}

func readExceptions(t *testing.T) (exceptions []string) {
	content, err := os.ReadFile("exceptions.txt")
	if err != nil {
		t.Fatal(err)
	}
	for line := range strings.Lines(string(content)) {
		if fields := strings.Fields(line); len(fields) > 0 && !strings.HasPrefix(line, "#") {
			exceptions = append(exceptions, strings.Join(fields, " "))
		}
	}
	return exceptions
}

func TestOnlyPackageRemovalDestroysStoredData(t *testing.T) {
	exceptions := readExceptions(t)
	for _, use := range listDestructiveUses(t, "evac/api/...", "evac/cmd/...", "evac/internal/...") {
		if index := slices.Index(exceptions, use); index >= 0 {
			exceptions = slices.Delete(exceptions, index, index+1)
		} else {
			t.Errorf("%q bypasses package removal; use that package, or explain in exceptions.txt why no stored data is lost", use)
		}
	}
	for _, exception := range exceptions {
		t.Errorf("exceptions.txt lists %q, which does not occur", exception)
	}
}

func TestAnalysisFindsIndirectUses(t *testing.T) {
	var actual []string
	for _, use := range listDestructiveUses(t, "./testdata/violations") {
		actual = append(actual, strings.Fields(use)[2])
	}
	if expected := []string{"os.RemoveAll", "vfs.Rename", "os.O_TRUNC", "os.Truncate"}; !slices.Equal(actual, expected) {
		t.Errorf("operations are %v, expected %v", actual, expected)
	}
}

func TestGuaranteesListEveryKindOfEvidence(t *testing.T) {
	document, err := os.ReadFile("../../docs/guarantees.md")
	if err != nil {
		t.Fatal(err)
	}
	scope := loadPackages(t, "evac/internal/base/removal")[0].Types.Scope()
	evidence := scope.Lookup("Evidence").Type().Underlying().(*types.Interface)
	for _, name := range scope.Names() {
		if name != "Evidence" && types.Implements(scope.Lookup(name).Type(), evidence) && !strings.Contains(string(document), "| `"+name+"` |") {
			t.Errorf("docs/guarantees.md has no table row for removal.%s", name)
		}
	}
}
