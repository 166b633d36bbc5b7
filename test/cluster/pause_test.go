//go:build cluster

package cluster

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"evac/test/sandboxtest"
)

const (
	promisedPauseMilliseconds = 200
	// pauseReasonPrefix starts the comment with which a drill explains a max_pause_p99 of its own.
	pauseReasonPrefix = "# max_pause_p99: "
)

// BenchmarkPause fails if any move pauses its guest for longer than the promise. It needs an otherwise idle machine.
func BenchmarkPause(b *testing.B) {
	for _, name := range []string{"smoke", "full-host", "postcopy-busy-cpus"} {
		b.Run(name, func(b *testing.B) {
			var longestMilliseconds float64
			for b.Loop() {
				outputDirectory := b.TempDir()
				output, err := exec.CommandContext(b.Context(), sandboxtest.GetBinaryPath("evac"), "drill", "run", name, "--output-dir", outputDirectory).CombinedOutput()
				if err != nil {
					b.Fatalf("the drill has failed: %v\n%s", err, output)
				}
				pauses := readReport(b, outputDirectory).PauseMS
				if pauses.Count == 0 || pauses.Max > promisedPauseMilliseconds {
					b.Errorf("the pauses are %+v ms, expected at least one, and none above %d ms", pauses, promisedPauseMilliseconds)
				}
				longestMilliseconds = max(longestMilliseconds, pauses.Max)
			}
			b.ReportMetric(longestMilliseconds, "max-pause-ms")
		})
	}
}

func TestDrillThatChangesThePauseLimitStatesAReason(t *testing.T) {
	paths, err := filepath.Glob(getScenarioPath("*"))
	if err != nil || len(paths) == 0 {
		t.Fatalf("found %d scenarios: %v", len(paths), err)
	}
	for _, path := range paths {
		content, err := os.ReadFile(path)
		requireNoError(t, err)
		if text := string(content); strings.Contains(text, "max_pause_p99:") && !strings.Contains(text, pauseReasonPrefix) {
			t.Errorf("%s sets max_pause_p99, expected a comment that starts with %q", path, pauseReasonPrefix)
		}
	}
}
