//go:build cluster

package qemu

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"evac/test/sandboxtest"
)

// tutorialTimeout includes a build of the binaries.
const tutorialTimeout = 10 * time.Minute

func TestTutorialRunsAsWritten(t *testing.T) {
	t.Parallel()
	page, err := os.ReadFile("../../docs/tutorial.md")
	requireNoError(t, err)
	var script strings.Builder
	for _, block := range regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllSubmatch(page, -1) {
		script.Write(block[1])
	}
	environment := append(os.Environ(), "EVAC_DEV_DIR="+filepath.Join(sandboxtest.CreateTestDirectory(t), "dev"))
	t.Cleanup(func() {
		stop := exec.Command(sandboxtest.GetBinaryPath("evac"), "dev", "down")
		stop.Env = environment
		requireNoError(t, stop.Run())
	})
	ctx, cancel := context.WithTimeout(t.Context(), tutorialTimeout)
	defer cancel()
	shell := exec.CommandContext(ctx, "bash", "-eu", "-c", script.String())
	shell.Dir, shell.Env, shell.WaitDelay = "../..", environment, time.Second
	output, err := shell.CombinedOutput()
	if err != nil {
		t.Fatalf("%v:\n%s", err, output)
	}
	for _, pattern := range []string{`VMs migrated live: 1 \(lobby\)`, `has moved from \S+ to \S+\n +\d+ \d+\n9000\n`, `host_launched +- +local-5 `, `migrated +lobby`, "The cluster is stopped"} {
		if !regexp.MustCompile(pattern).Match(output) {
			t.Errorf("the output does not match %q:\n%s", pattern, output)
		}
	}
}
