//go:build cluster

package models

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
)

const maxSearchDepth = 20000

var (
	errorCountPattern = regexp.MustCompile(`errors: (\d+)`)
	stateCountPattern = regexp.MustCompile(`([0-9.e+]+) states, stored`)
)

// computeTotalMemoryMiB returns the bound on the sum of the memory limits of concurrent searches: a sixth of the
// machine's memory, and at least 4000 MiB.
func computeTotalMemoryMiB(t *testing.T) int64 {
	var info unix.Sysinfo_t
	if err := unix.Sysinfo(&info); err != nil {
		t.Fatal(err)
	}
	return max(4000, int64(info.Totalram)*int64(info.Unit)>>20/6)
}

// search is one run of the verifier.
type search struct {
	model   string
	defines []string
	// memoryMiB is the verifier's memory limit. A search that reaches it is not exhaustive.
	memoryMiB int64
}

type searchResult struct {
	output                 string
	errorCount, stateCount int
}

func (r searchResult) hasAssertionViolation() bool {
	// The verifier reports an array index out of range as an assertion violation too.
	return r.errorCount > 0 && strings.Contains(r.output, "assertion violated") && !strings.Contains(r.output, "invalid array index")
}

// isExhaustive reports whether every reachable state was stored without lossy compression. The
// verifier prints "errors: 0" also when it has reached its depth or memory limit.
func (r searchResult) isExhaustive() bool {
	truncationMessages := []string{"Search not completed", "max search depth too small", "MEMLIM", "out of memory", "VECTORSZ"}
	return strings.Contains(r.output, "Full statespace search") &&
		!slices.ContainsFunc(truncationMessages, func(message string) bool { return strings.Contains(r.output, message) })
}

// runSearch generates, compiles and runs the verifier.
func runSearch(t *testing.T, s search) searchResult {
	t.Helper()
	directory := t.TempDir()
	source, err := os.ReadFile(s.model)
	if err != nil {
		t.Fatal(err)
	}
	if err := os.WriteFile(filepath.Join(directory, s.model), source, 0o600); err != nil {
		t.Fatal(err)
	}
	var spinArguments []string
	for _, define := range s.defines {
		spinArguments = append(spinArguments, "-D"+define)
	}
	runCommand(t, directory, "spin", append(spinArguments, "-a", s.model)...)
	runCommand(t, directory, "gcc", "-O1", "-w", "-DSAFETY", "-DNOREDUCE", "-DNOFAIR", fmt.Sprintf("-DMEMLIM=%d", s.memoryMiB), "-o", "pan", "pan.c")
	hashBits := 21
	if s.memoryMiB > 500 {
		hashBits = 24
	}
	// -E permits states without successors, because the models bound epochs and versions.
	output := runCommand(t, directory, "./pan", "-E", "-n", fmt.Sprintf("-m%d", maxSearchDepth), fmt.Sprintf("-w%d", hashBits))
	return searchResult{output: output, errorCount: parseCount(t, errorCountPattern, output), stateCount: parseCount(t, stateCountPattern, output)}
}

func runCommand(t *testing.T, directory, program string, arguments ...string) string {
	t.Helper()
	command := exec.CommandContext(t.Context(), program, arguments...)
	command.Dir = directory
	output, err := command.CombinedOutput()
	if err != nil {
		t.Fatalf("%s: %v\n%s", command, err, output)
	}
	return string(output)
}

func parseCount(t *testing.T, pattern *regexp.Regexp, output string) int {
	t.Helper()
	match := pattern.FindStringSubmatch(output)
	if match == nil {
		t.Fatalf("verifier output does not match %q:\n%s", pattern, output)
	}
	count, err := strconv.ParseFloat(match[1], 64)
	if err != nil {
		t.Fatal(err)
	}
	return int(count)
}
