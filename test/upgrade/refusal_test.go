//go:build cluster

package upgrade

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"evac/internal/format/version"
	"evac/test/sandboxtest"
)

func TestNodesRefuseDataDirectoryOfLaterVersion(t *testing.T) {
	sandboxtest.RunTest(t, func() {
		c, later := extractCluster(t, "version1/stopped.tar.zst"), version.Supported.Max+1
		for directory, arguments := range map[string][]string{
			"host-1":  {"agent", "--memory", "1GiB", "--disk", "1GiB", "--link", "1Gbit", "--allow-overcommit"},
			"gateway": {"gateway"},
		} {
			requireNoError(t, os.WriteFile(filepath.Join(c.directory, directory, "cluster-version"), fmt.Appendln(nil, later), 0o600))
			_, err := c.tryProgram(nil, "evac", append(arguments, "--name", directory, "--data-dir", directory, "--listen", "10.99.0.1:7400")...)
			if exit, ok := errors.AsType[*exec.ExitError](err); !ok || exit.ExitCode() != 2 || !strings.Contains(err.Error(), fmt.Sprint("the cluster has version ", later)) {
				t.Errorf("evac %s ended with %v, expected exit status 2 and the version", arguments[0], err)
			}
		}
	})
}
