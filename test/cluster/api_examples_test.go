//go:build cluster

package cluster

import (
	"os"
	"os/exec"
	"strings"
	"testing"
)

// readCodeBlock returns the first fenced block of docs/api.md with the given language.
func readCodeBlock(t *testing.T, language string) string {
	page, err := os.ReadFile("../../docs/api.md")
	requireNoError(t, err)
	_, rest, _ := strings.Cut(string(page), "```"+language+"\n")
	block, _, isFound := strings.Cut(rest, "```")
	if !isFound {
		t.Fatalf("docs/api.md has no %s block", language)
	}
	return block
}

func TestAPIExamplesRunAsDocumented(t *testing.T) {
	c := startDevCluster(t)
	shell := c.newCommand(formatExecArguments("bash", "-euo", "pipefail", "-c", readCodeBlock(t, "sh"))...)
	shell.Dir = t.TempDir()
	output := runCommand(t, 0, shell)
	for _, expected := range []string{`"ready": 4`, "true\n", "VM_STATE_RUNNING", `"10.200.`, "HOST_STATE_REVOKED", `"migrated"`, `"code":"not_found"`} {
		requireSubstring(t, output, expected)
	}

	requireNoError(t, os.WriteFile(c.getPath("example.go"), []byte(readCodeBlock(t, "go")), 0o600))
	build := exec.Command("go", "build", "-o", c.getPath("example"), c.getPath("example.go"))
	build.Env = append(os.Environ(), "CGO_ENABLED=0")
	runCommand(t, 0, build)
	requireSubstring(t, c.runClient(0, c.getPath("example")), "created on")
}
