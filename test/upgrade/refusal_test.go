//go:build cluster

package upgrade

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	evacv1 "evac/api/evac/v1"
	"evac/internal/base/ids"
	"evac/internal/format/version"
	"evac/internal/network/pki"
	"evac/internal/network/transport"
	"evac/test/sandboxtest"
)

const upgradeStepText = "end all agents and gateways"

// requireRefusal expects that program exits with status 2 and expectedText, and changes no file of the node.
func (c *cluster) requireRefusal(expectedText, program string, arguments []string) {
	c.Helper()
	listFiles := func() string {
		listing, _ := c.tryProgram(nil, "find", getNodeName(arguments), "-printf", `%p %s %T@\n`) // A new node has no directory.
		return string(listing)
	}
	before := listFiles()
	_, err := c.tryProgram(nil, program, arguments...)
	if exit, ok := errors.AsType[*exec.ExitError](err); !ok || exit.ExitCode() != 2 || !strings.Contains(err.Error(), expectedText) {
		c.Errorf("%s ended with %v, expected exit status 2 and %q", getNodeName(arguments), err, expectedText)
	}
	if after := listFiles(); after != before {
		c.Errorf("the files are\n%s\nexpected\n%s", after, before)
	}
}

func TestNodesRefuseDataDirectoryOfLaterVersion(t *testing.T) {
	sandboxtest.RunTest(t, func() {
		c, later := extractCluster(t, "version1/stopped.tar.zst"), version.Supported.Max+1
		for _, arguments := range [][]string{buildAgentArguments(1), buildGatewayArguments()} {
			requireNoError(t, os.WriteFile(filepath.Join(c.directory, getNodeName(arguments), "cluster-version"), fmt.Appendln(nil, later), 0o600))
			c.requireRefusal(fmt.Sprint("the cluster has version ", later), "evac", arguments)
		}
	})
}

// serveHandshakes answers TLS handshakes as host-2 does in a running cluster of version number.
func (c *cluster) serveHandshakes(number version.Number) {
	hosts := c.readContents().hosts.Hosts
	host, err := ids.Parse[ids.HostID](hosts[slices.IndexFunc(hosts, func(host *evacv1.Host) bool { return host.Name == "host-2" })].Id)
	requireNoError(c.T, err)
	authority, err := pki.LoadAuthority(vfs.Default, filepath.Join(c.directory, "host-2"))
	requireNoError(c.T, err)
	config := authority.GetListenerTLSConfig(host)
	config.NextProtos = transport.ListProtocols(version.Range{Min: number, Max: number})
	listener, err := tls.Listen("tcp", "10.99.0.2:7400", config)
	requireNoError(c.T, err)
	c.Cleanup(func() { listener.Close() })
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			_, _ = io.Copy(io.Discard, conn) // The client ends the connection.
			conn.Close()
		}
	}()
}

func TestNodesConvertNothingBesideAnEarlierRelease(t *testing.T) {
	sandboxtest.RunTest(t, func() {
		c := extractCluster(t, "version4/stopped.tar.zst")
		c.serveHandshakes(version.V4)
		c.requireRefusal(upgradeStepText, "evac", buildAgentArguments(1))
		c.requireRefusal(upgradeStepText, "evac", buildGatewayArguments())
	})
}
