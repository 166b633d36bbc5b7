package drillcmd

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/spf13/cobra"
)

func TestOutputBelongsToTheUserOfSudo(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can change the owner of a file")
	}
	t.Setenv("SUDO_UID", "1234")
	t.Setenv("SUDO_GID", "1234")
	t.Chdir(t.TempDir())
	transferOwnership := prepareOwnershipTransfer(&cobra.Command{}, "output/demo", "report.html", "report.json", "logs")
	for _, path := range []string{"output/demo/report.html", "output/demo/logs/a-0.log", "output/demo/unrelated"} {
		if err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, nil, 0o600)); err != nil {
			t.Fatal(err)
		}
	}
	transferOwnership()
	for path, expected := range map[string]uint32{
		".": 0, "output": 1234, "output/demo": 1234, "output/demo/report.html": 1234, "output/demo/logs/a-0.log": 1234, "output/demo/unrelated": 0,
	} {
		var status syscall.Stat_t
		if err := syscall.Stat(path, &status); err != nil || status.Uid != expected {
			t.Errorf("%s belongs to user %d (%v), expected %d", path, status.Uid, err, expected)
		}
	}
}
