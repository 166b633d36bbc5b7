package cli

import (
	"io"
	"strings"
	"testing"
)

func TestAmbiguousValueIsRefused(t *testing.T) {
	for _, arguments := range []string{
		"vm create db --image=", "vm create db --from-image=", "vm migrate db --to=",
		"vm create db --snapshot-interval=1h --snapshot-keep=0", "vm update db --snapshot-keep=0",
		"vm create db --disk=20480", "vm update db --memory=4194304",
	} {
		var stderr strings.Builder
		if status := Execute(strings.Fields(arguments+" --credentials="+t.TempDir()), io.Discard, &stderr); status != exitUsage || !strings.Contains(stderr.String(), "invalid argument") {
			t.Errorf("evac %s exits with %d and prints %q, expected an invalid argument", arguments, status, stderr.String())
		}
	}
}
