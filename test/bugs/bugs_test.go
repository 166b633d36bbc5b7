// Package bugs runs the scripts that show open bugs on real clusters, and compares docs/known-issues.md with all
// tests that are expected to fail.
//
// A script exits with 0 if evac is right, with 1 if the bug shows, with 2 if its setup fails, and with 77 if a prerequisite
// is missing. CONTROL=1 omits the trigger. The scripts in the directory "fixed" must pass. harness/harness.sh is their library.
package bugs

import (
	"flag"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"evac/internal/testing/knownbug"
)

const (
	bugStatus  = 1
	skipStatus = 77
	// requiredPassCount applies because a bug that depends on timing can miss one run.
	requiredPassCount = 3
)

var (
	binaryDirectory = flag.String("binary-directory", "", "absolute path of the directory with evac; the scripts run only if it is set")

	markPattern = regexp.MustCompile(`knownbug\.ExpectFailure\(\w+, "([^"]+)"`)
	rowPattern  = regexp.MustCompile("(?m)^\\| `([^`]+)` \\|")
)

func listScriptNames(t *testing.T, pattern string) (names []string) {
	paths, err := filepath.Glob(pattern)
	if err != nil {
		t.Fatal(err)
	}
	for _, path := range paths {
		names = append(names, strings.TrimSuffix(path, ".sh"))
	}
	return names
}

func findNames(pattern *regexp.Regexp, text string) (names []string) {
	for _, match := range pattern.FindAllStringSubmatch(text, -1) {
		names = append(names, match[1])
	}
	return names
}

func TestKnownIssuesListEveryExpectedFailure(t *testing.T) {
	repository, marked := os.DirFS("../.."), listScriptNames(t, "*.sh")
	for _, root := range []string{"internal", "test"} {
		err := fs.WalkDir(repository, root, func(path string, _ fs.DirEntry, err error) error {
			if err != nil || !strings.HasSuffix(path, "_test.go") {
				return err
			}
			source, err := fs.ReadFile(repository, path)
			marked = append(marked, findNames(markPattern, string(source))...)
			return err
		})
		if err != nil {
			t.Fatal(err)
		}
	}
	page, err := fs.ReadFile(repository, "docs/known-issues.md")
	if err != nil {
		t.Fatal(err)
	}
	listed := findNames(rowPattern, string(page))
	slices.Sort(listed)
	if slices.Sort(marked); !slices.Equal(listed, marked) {
		t.Errorf("docs/known-issues.md lists %q, expected the marked tests %q", listed, marked)
	}
}

// runScript reports whether the bug has shown. It ends the test if the script lacks a prerequisite or its setup fails.
func runScript(t *testing.T, name string) (hasBug bool, output []byte) {
	script := exec.CommandContext(t.Context(), "bash", name+".sh")
	script.Env = append(os.Environ(), "PATH="+*binaryDirectory+":"+os.Getenv("PATH"))
	output, err := script.CombinedOutput()
	status := script.ProcessState.ExitCode()
	if status == skipStatus {
		t.Skipf("%s", output)
	}
	if err != nil && status != bugStatus {
		t.Fatalf("the setup failed: %v\n%s", err, output)
	}
	return status == bugStatus, output
}

func TestScripts(t *testing.T) {
	if *binaryDirectory == "" {
		t.Skip("make known-bugs-test runs the scripts")
	}
	for _, name := range listScriptNames(t, "fixed/*.sh") {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if hasBug, output := runScript(t, name); hasBug {
				t.Errorf("%s", output)
			}
		})
	}
	for _, name := range listScriptNames(t, "*.sh") {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var output []byte
			var hasBug bool
			for passCount := 0; !hasBug && passCount < requiredPassCount; passCount++ {
				hasBug, output = runScript(t, name)
			}
			knownbug.ExpectFailure(t, name, func(t testing.TB) {
				if hasBug {
					t.Errorf("%s", output)
				}
			})
		})
	}
}
