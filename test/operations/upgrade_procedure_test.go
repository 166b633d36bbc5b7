//go:build cluster

package operations

import (
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

func TestDocumentedUpgradeWaitsForNodeThatDoesNotStart(t *testing.T) {
	if !enterSandbox(t) {
		return
	}
	c := startCluster(t, 6, "--metrics-listen", "0.0.0.0:7404")
	page, err := os.ReadFile("../../docs/upgrades.md")
	c.requireNoError(err)
	match := regexp.MustCompile(`(?m)^until (.*?); do`).FindSubmatch(page)
	if match == nil {
		t.Fatal("docs/upgrades.md has no until loop")
	}
	host, hostAddress := c.hosts[5], netip.MustParseAddrPort(c.ListAPIAddresses()[5]).Addr()
	var lastOutput []byte
	defer func() { t.Logf("output of the last command:\n%s", lastOutput) }()
	runShell := func(script string) bool {
		shell := exec.CommandContext(t.Context(), "sh", "-c", script)
		shell.Env = append(os.Environ(), "no_proxy=*", "PATH="+filepath.Dir(getEvacPath())+":"+os.Getenv("PATH"))
		output, err := shell.CombinedOutput()
		lastOutput = output
		return err == nil
	}
	condition := strings.ReplaceAll(string(match[1]), "127.0.0.1", hostAddress.String())

	c.sendSIGTERM(host)
	c.waitForExit(host, 0)
	c.waitUntil("the other nodes have no problem", func() bool { return runShell("evac status --check") })
	if runShell(condition) {
		t.Fatalf("%q passes although host %s does not run", condition, host)
	}
	c.startNode(host)
	c.waitUntil("the documented condition holds", func() bool { return runShell(condition) })
}
