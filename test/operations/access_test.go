//go:build cluster

package operations

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"maps"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/cockroachdb/pebble/v2/vfs"

	"evac/api/client"
	evacv1 "evac/api/evac/v1"
	"evac/internal/base/ids"
	"evac/internal/format/wire"
	"evac/internal/network/pki"
	"evac/internal/route/apiproxy"
	"evac/internal/testing/drill/scenario"
	"evac/internal/testing/drill/testbed"
)

// revocationLimit is the time within which every node must refuse what was revoked.
const revocationLimit = 5 * time.Second

func (c *cluster) getDataPath(node string) string { return filepath.Join(c.directory, "data", node) }

func (c *cluster) getTokenPath() string { return filepath.Join(c.directory, testbed.TokenFileName) }

func (c *cluster) loadAuthority(node string) *pki.Authority {
	c.Helper()
	authority, err := pki.LoadAuthority(vfs.Default, c.getDataPath(node))
	c.requireNoError(err)
	return authority
}

func (c *cluster) waitUntilOnlyGatewaysStoreKeys() {
	c.waitUntil("no agent stores a signing key", func() bool {
		return !slices.ContainsFunc(c.hosts, func(host string) bool { return c.loadAuthority(host).IsSigner() })
	})
}

// listAddresses returns the node address of each of nodes.
func (c *cluster) listAddresses(nodes ...string) (addresses []netip.AddrPort) {
	response, err := c.api.ListHosts(c.Context(), &evacv1.ListHostsRequest{})
	c.requireNoError(err)
	for _, host := range response.Hosts {
		if slices.Contains(nodes, host.Name) {
			addresses = append(addresses, netip.MustParseAddrPort(host.Address))
		}
	}
	if len(addresses) != len(nodes) {
		c.Fatalf("found the addresses %v of %v", addresses, nodes)
	}
	return addresses
}

// writeOutput replaces the file at path by the output of evac.
func (c *cluster) writeOutput(path string, arguments ...string) {
	c.Helper()
	c.requireNoError(os.WriteFile(path+".new", []byte(c.runEvac(0, arguments...)), 0o600))
	c.requireNoError(os.Rename(path+".new", path))
}

// findFiles returns the files under directory that contain text.
func (c *cluster) findFiles(directory string, text []byte) (paths []string) {
	c.requireNoError(filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			if content, _ := os.ReadFile(path); bytes.Contains(content, text) {
				paths = append(paths, path)
			}
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil // The agent is running.
		}
		return err
	}))
	return paths
}

// requireRefusal fails unless isRefused turns true at every address within revocationLimit of start.
func (c *cluster) requireRefusal(description string, start time.Time, addresses []netip.AddrPort, isRefused func(netip.AddrPort) bool) {
	c.Helper()
	for _, address := range addresses {
		c.waitUntil(description+" is refused", func() bool { return isRefused(address) })
	}
	if delay := time.Since(start); delay > revocationLimit {
		c.Errorf("%s was refused everywhere after %v, limit %v", description, delay, revocationLimit)
	} else {
		c.Logf("%s was refused at %d nodes after %v", description, len(addresses), delay)
	}
}

// startWithoutWaiting starts node, without a token if it has no seeds, and does not wait for its API.
func (c *cluster) startWithoutWaiting(node string, seeds []string) {
	ctx, cancel := context.WithTimeout(c.Context(), 500*time.Millisecond)
	defer cancel()
	_ = c.StartNode(ctx, node, seeds) // The caller checks the outcome.
}

func TestCopyOfReleasedHostGrantsNothing(t *testing.T) {
	if !enterSandbox(t) {
		return
	}
	c := startCluster(t, 6)
	// The first host has created the cluster, so it has had every key and token. The cordon gives it its zone's replica.
	c.runEvac(0, "host", "cordon", c.hosts[3])
	host, name := c.hosts[0], c.createVMs(1)[0]
	directory := c.getDataPath(host)
	if c.getVM(name).Host != host {
		c.runEvac(0, "vm", "migrate", name, "--to", host)
	}
	const memoryMarker, diskMarker = "marker-in-memory-5f1c", "marker-on-disk-9b7e"
	redis := exec.Command("redis-cli", "-h", c.getVM(name).Address)
	redis.Stdin = strings.NewReader("SET key " + memoryMarker + "\nDISK.WRITE 3 " + diskMarker + "\n")
	if output, err := redis.CombinedOutput(); err != nil || string(output) != "OK\nOK\n" {
		t.Fatalf("redis-cli printed %q with error %v", output, err)
	}
	// The host must have stored the marker, or its absence would prove nothing.
	c.waitUntil("the host stores the marker", func() bool { return len(c.findFiles(directory, []byte(diskMarker))) > 0 })
	c.runEvac(0, "host", "uncordon", c.hosts[3])
	c.waitUntilOnlyGatewaysStoreKeys()

	response, err := c.api.GetHost(t.Context(), &evacv1.GetHostRequest{Name: host})
	c.requireNoError(err)
	id, err := ids.Parse[ids.HostID](response.Host.Id)
	c.requireNoError(err)
	earlierDirectory, addresses := t.TempDir(), c.listAddresses(c.listNodes()...)
	c.requireNoError(c.loadAuthority(host).Save(vfs.Default, earlierDirectory))
	resumeFromEarlierCopy := func(address netip.AddrPort) error {
		copied, err := pki.LoadAuthority(vfs.Default, earlierDirectory)
		c.requireNoError(err)
		return copied.Resume(t.Context(), netip.Addr{}, pki.Node{Host: id}, []string{address.String()})
	}
	c.requireNoError(resumeFromEarlierCopy(addresses[0]))
	peer := c.findPeer(c.hosts[1])
	c.requireNoError(c.callWithStoredIdentity(earlierDirectory, id, peer))

	c.runEvac(0, "host", "revoke", host, "--notice", "2m", "--wait", "released")
	c.requireRefusal("the identity in an earlier copy", time.Now(), addresses, func(address netip.AddrPort) bool {
		return errors.Is(resumeFromEarlierCopy(address), pki.ErrRejected)
	})
	c.expectOutput(0, "revoked", "host", "show", host, "--server", c.ListAPIAddresses()[1]) // The process is still a member.
	c.requireNoError(c.local.Crash(host))

	content, err := os.ReadFile(filepath.Join(c.getDataPath(c.gateways[0]), pki.GatewayFile))
	c.requireNoError(err)
	keys, err := wire.DecodeKnownFields[struct {
		Seeds   map[uint64][]byte `cbor:"9,keyasint"`
		Secrets map[uint64][]byte `cbor:"10,keyasint"`
	}](content)
	if err != nil || len(keys.Seeds) != 1 || len(keys.Secrets) != 1 {
		t.Fatalf("the gateway stores %d CA keys and %d secrets with error %v, expected one of each", len(keys.Seeds), len(keys.Secrets), err)
	}
	forbidden := map[string][]byte{
		"the memory marker": []byte(memoryMarker), "the disk marker": []byte(diskMarker), "a join token": []byte("evac-join-"), "a bearer token": []byte("evac-api-"),
		"the CA key": slices.Collect(maps.Values(keys.Seeds))[0], "the secret": slices.Collect(maps.Values(keys.Secrets))[0],
	}
	for _, purpose := range []string{"gossip", "overlay", datagramPurpose} {
		forbidden["the "+purpose+" key"] = c.loadAuthority(c.gateways[0]).GetKeyring(purpose).GetKeys()[0][:]
		if count := len(c.loadAuthority(host).GetKeyring(purpose).GetKeys()); count > 0 {
			t.Errorf("the directory yields %d %s keys", count, purpose)
		}
	}
	for description, text := range forbidden {
		if paths := c.findFiles(directory, text); len(paths) > 0 {
			t.Errorf("%s is in %v", description, paths)
		}
	}
	for _, copied := range []string{directory, earlierDirectory} {
		if c.callWithStoredIdentity(copied, id, peer) == nil {
			t.Errorf("%s answers a call with the identity in %s", c.hosts[1], copied)
		}
	}
	if !c.isProbeAnswered(c.loadAuthority(c.gateways[0]).GetKeyring(datagramPurpose), peer) {
		t.Errorf("%s ignores a datagram under the cluster's key", c.hosts[1])
	}
	if c.isProbeAnswered(c.deriveKeyring(directory), peer) {
		t.Errorf("%s answers a datagram under a key from the released directory", c.hosts[1])
	}
	c.expectOutput(2, "no current signing key", "credentials", "create", "--role", "admin", "--data-dir", directory)
	c.requireNoError(os.Remove(c.getTokenPath())) // The token file is outside the data directory, so a copy lacks it.
	c.startWithoutWaiting(host, nil)
	c.waitForExit(host, 1)
}

// checkRevocation revokes new credentials, which the API of each of nodes must first accept and then refuse.
func (c *cluster) checkRevocation(credentialsPath string, nodes []string) {
	credentials, err := client.LoadCredentials(credentialsPath)
	c.requireNoError(err)
	getCode := func(address netip.AddrPort) connect.Code {
		api, err := client.New(client.Config{Servers: []string{apiproxy.GetAddress(address).String()}, Credentials: credentials})
		c.requireNoError(err)
		defer api.Close()
		if _, err = api.GetHost(c.Context(), &evacv1.GetHostRequest{}); err == nil {
			return 0
		}
		return connect.CodeOf(err)
	}
	addresses := c.listAddresses(nodes...)
	for _, address := range addresses {
		if code := getCode(address); code != 0 {
			c.Fatalf("the API at %s answers valid credentials with %s", address, code)
		}
	}
	id, start := c.findTokenID("credentials", "temporary"), time.Now()
	c.runEvac(0, "credentials", "revoke", id)
	c.requireRefusal("the credentials file", start, addresses, func(address netip.AddrPort) bool { return getCode(address) == connect.CodeUnauthenticated })
}

func (c *cluster) findTokenID(command, name string) string {
	c.Helper()
	output := c.runEvac(0, command, "list")
	for line := range strings.Lines(output) {
		if fields := strings.Fields(line); fields[1] == name {
			return fields[0]
		}
	}
	c.Fatalf("evac %s list lacks %s:\n%s", command, name, output)
	return ""
}

func TestRevokedTokensAreRefusedEverywhereAndCallersAreRecorded(t *testing.T) {
	if !enterSandbox(t) {
		return
	}
	c := startCluster(t, 6)
	c.waitUntilOnlyGatewaysStoreKeys()
	addresses, path := c.listAddresses(c.listNodes()...), filepath.Join(c.directory, "temporary.json")
	c.writeOutput(path, "credentials", "create", "--role", "admin", "--name", "temporary")
	c.runEvac(0, "host", "cordon", c.hosts[1], "--credentials", path)
	expectedEvent := "temporary (" + c.findTokenID("credentials", "temporary") + `) called CordonHost for "` + c.hosts[1] + `"`
	c.waitUntil("an event names the caller", func() bool { return strings.Contains(c.runEvac(0, "events"), expectedEvent) })
	c.checkRevocation(path, c.listNodes())

	// A token from a gateway's data directory is listed too, and any node refers its holder to a gateway.
	token := c.runEvac(0, "token", "create", "--spot-only", "--name", "fleet", "--data-dir", c.getDataPath(c.gateways[1]))
	join := func(address netip.AddrPort, isStable bool) (*pki.Authority, error) {
		return pki.Join(t.Context(), netip.Addr{}, pki.Node{Token: token, IsStable: isStable}, []string{address.String()})
	}
	c.waitUntil("the token is listed", func() bool { return strings.Contains(c.runEvac(0, "token", "list"), "fleet") })
	for _, address := range addresses {
		if joined, err := join(address, false); err != nil || joined.IsSigner() {
			t.Fatalf("a join at %s failed, or yielded a signing key: %v", address, err)
		}
	}
	if _, err := join(addresses[0], true); !errors.Is(err, pki.ErrRejected) {
		t.Errorf("a stable node with a token for spot agents got error %v, expected ErrRejected", err)
	}
	id, start := c.findTokenID("token", "fleet"), time.Now()
	c.runEvac(0, "token", "revoke", id)
	c.requireRefusal("the join token", start, addresses, func(address netip.AddrPort) bool {
		_, err := join(address, false)
		return errors.Is(err, pki.ErrRejected)
	})
	c.expectOutput(8, "join_token_expired", "status", "--check")

	// The example's script publishes a new token on each run, and keeps its predecessor valid.
	published := filepath.Join(c.directory, "published")
	for range 3 {
		script := exec.Command("../../packaging/examples/aws/rotate-join-token", "cp", "/dev/stdin", published)
		script.Env = append(os.Environ(), "PATH="+filepath.Dir(getEvacPath())+":"+os.Getenv("PATH"))
		if output, err := script.CombinedOutput(); err != nil {
			t.Fatalf("rotate-join-token: %v: %s", err, output)
		}
		time.Sleep(time.Second) // The resolution of a token's creation time.
	}
	content, err := os.ReadFile(published)
	token = string(content)
	if _, joinErr := join(addresses[0], false); err != nil || joinErr != nil {
		t.Errorf("join with the published token: %v", errors.Join(err, joinErr))
	}
	if list := c.runEvac(0, "token", "list"); strings.Count(list, "join-spot  valid") != 2 {
		t.Errorf("expected two valid tokens for spot agents:\n%s", list)
	}

	// Silence revokes nothing. A removal does, even for a host that has a token.
	host := c.hosts[5]
	c.expectOutput(4, "is running", "host", "remove", host)
	c.requireNoError(c.local.Crash(host))
	c.waitUntil("the host is down", func() bool { return strings.Contains(c.runEvac(0, "host", "list", "--state", "down"), host) })
	c.requireNoError(c.StartNode(t.Context(), host, nil))
	c.waitUntil("the host is back", func() bool { return strings.Contains(c.runEvac(0, "host", "list", "--state", "ready"), host) })
	c.runEvac(0, "host", "drain", host, "--wait", "released")
	c.runEvac(0, "host", "remove", host)
	c.requireNoError(c.local.Crash(host))
	time.Sleep(revocationLimit)
	c.startWithoutWaiting(host, c.gateways)
	c.waitForExit(host, 1)
}

func TestRotationUnderLoadAndReplacementBreaksNoConnection(t *testing.T) {
	if !enterSandbox(t) {
		return
	}
	c := startCluster(t, 5)
	names := c.createVMs(6)
	finishLoad := c.startLoad(names)
	var gatewayAPIs []string
	for _, address := range c.listAddresses(c.gateways...) {
		gatewayAPIs = append(gatewayAPIs, apiproxy.GetAddress(address).String())
	}
	t.Setenv("EVAC_SERVER", strings.Join(gatewayAPIs, ","))
	oldCredentials, oldAuthority := os.Getenv("EVAC_CREDENTIALS"), c.loadAuthority(c.gateways[0])

	// replaceHost runs step while a new host joins and an old one evacuates.
	replaceHost := func(index int, step func()) {
		old, successor := c.hosts[index], scenario.Host{Name: "new-" + c.hosts[index], Zone: c.hosts[index][:1], MemoryBytes: 512 << 20, DiskBytes: 1 << 40, LinkBytesPerSecond: 125e6}
		ctx, cancel := context.WithCancel(t.Context())
		var start sync.WaitGroup
		start.Go(func() { _ = c.AddHosts(ctx, []scenario.Host{successor}, c.hosts[3:]) }) // It polls with the old credentials.
		c.runEvac(0, "host", "revoke", old, "--notice", "2m")
		step()
		c.waitUntil(successor.Name+" is ready", func() bool { return strings.Contains(c.runEvac(0, "host", "list", "--state", "ready"), successor.Name) })
		c.runEvac(0, "host", "drain", old, "--wait", "released")
		cancel()
		start.Wait()
		c.requireNoError(c.local.Crash(old))
	}
	replaceHost(0, func() {
		c.runEvac(0, "keys", "rotate")
		c.expectOutput(4, "would stop working", "keys", "retire")
		c.writeOutput(c.getTokenPath(), "token", "create", "--spot-only")
		c.writeOutput(filepath.Join(c.directory, "new.json"), "credentials", "create", "--role", "admin")
		c.runEvac(0, "vm", "list")
		t.Setenv("EVAC_CREDENTIALS", filepath.Join(c.directory, "new.json"))
	})
	replaceHost(1, func() { c.runEvac(0, "keys", "retire") })
	time.Sleep(12 * time.Second) // The old key's grace period ends.
	replaceHost(2, func() {})
	c.waitUntil("the cluster has no problem", func() bool { return exec.Command(getEvacPath(), "status", "--check").Run() == nil })
	finishLoad()

	if err := exec.Command(getEvacPath(), "vm", "list", "--credentials", oldCredentials).Run(); err == nil {
		t.Error("the credentials from the retired key are still accepted")
	}
	if _, _, err := oldAuthority.IdentifyNode(t.Context(), netip.Addr{}, strings.Replace(gatewayAPIs[0], ":7403", ":7400", 1)); !errors.Is(err, pki.ErrInvalidIdentity) {
		t.Errorf("verifying a gateway against the retired CA gave error %v, expected ErrInvalidIdentity", err)
	}
	if oldKey := oldAuthority.GetKeyring("overlay").GetKeys()[0]; slices.Contains(c.loadAuthority(c.gateways[1]).GetKeyring("overlay").GetKeys(), oldKey) {
		t.Error("a gateway still accepts the retired overlay key")
	}
	if events := c.runEvac(0, "events"); strings.Contains(events, "restarted") || strings.Contains(events, "evicted") {
		t.Errorf("a VM was restarted:\n%s", events)
	}
}

func TestEvacuationsAndFailoversContinueWithoutSigningNodes(t *testing.T) {
	if !enterSandbox(t) {
		return
	}
	c := startCluster(t, 6)
	name := c.createVMs(1)[0]
	c.waitUntilOnlyGatewaysStoreKeys()
	path := filepath.Join(c.directory, "temporary.json")
	c.writeOutput(path, "credentials", "create", "--name", "temporary")
	c.requireNoError(c.local.Crash(c.gateways...))
	c.waitUntil("status names the missing signing nodes", func() bool { return strings.Contains(c.runEvac(0, "status"), "no_signing_node") })
	c.expectOutput(8, "no host can join", "status", "--check")
	c.expectOutput(6, "no signing node answers", "token", "create")
	c.checkRevocation(path, c.hosts)

	initial := c.getVM(name)
	c.runEvac(0, "host", "revoke", initial.Host, "--notice", "2m", "--wait", "released")
	evacuated := c.getVM(name)
	if evacuated.Host == initial.Host || evacuated.BootId != initial.BootId {
		t.Fatalf("the VM is %v after the evacuation, and was %v", evacuated, initial)
	}
	c.runEvac(0, "host", "revoke", initial.Host, "--cancel")
	c.requireNoError(c.local.Crash(evacuated.Host))
	c.waitUntil("the VM has failed over", func() bool {
		vm := c.getVM(name)
		return vm.State == evacv1.VMState_VM_STATE_RUNNING && vm.Host != evacuated.Host
	})
	c.requireNoError(c.StartNode(t.Context(), evacuated.Host, nil))

	// The gateways return, renew the identity of the released host, and then every node loses power.
	for _, gateway := range c.gateways {
		c.requireNoError(c.StartNode(t.Context(), gateway, nil))
	}
	c.waitUntilHealthy()
	releasedID := c.findPeer(initial.Host).id
	c.waitUntil("the released host has stored a new identity", func() bool {
		_, err := c.loadAuthority(initial.Host).GetDialerTLSConfig(releasedID, 0).GetClientCertificate(nil)
		return err == nil
	})
	c.requireNoError(c.local.Crash(c.listNodes()...))
	for _, node := range c.listNodes() {
		c.startWithoutWaiting(node, nil)
	}
	c.waitUntilHealthy()
	c.expectOutput(7, "revoked", "vm", "list", "--credentials", path)
}

func TestKeysResetRecoversFromLossOfAllSigningNodes(t *testing.T) {
	if !enterSandbox(t) {
		return
	}
	c := startCluster(t, 3)
	c.startEmbeddedStore()
	keyPath, name := c.addObjectStore(), c.createVMs(1)[0]
	c.waitUntilOnlyGatewaysStoreKeys()
	c.requireNoError(c.local.Crash(c.listNodes()...))
	for _, gateway := range c.gateways {
		c.requireNoError(c.local.EraseData(gateway))
	}
	first := c.getDataPath(c.hosts[0])
	c.runEvac(0, "keys", "reset", "--data-dir", first)
	for path, arguments := range map[string][]string{c.getTokenPath(): {"token", "create"}, os.Getenv("EVAC_CREDENTIALS"): {"credentials", "create", "--role", "admin"}} {
		output, err := exec.Command(getEvacPath(), append(arguments, "--data-dir", first)...).Output()
		c.requireNoError(errors.Join(err, os.WriteFile(path, output, 0o600)))
	}
	for _, node := range c.listNodes() {
		c.startWithoutWaiting(node, c.hosts[:1])
	}
	c.waitUntil("the settings are readable", func() bool { return exec.Command(getEvacPath(), "cluster", "show").Run() == nil })
	c.expectOutput(2, "another data key", "cluster", "set", "--object-store", storeURL, "--object-store-key", keyPath+"-other")
	c.runEvac(0, "cluster", "set", "--object-store", storeURL, "--object-store-key", keyPath)
	c.waitUntil("the cluster has no problem", func() bool { return exec.Command(getEvacPath(), "status", "--check").Run() == nil })
	c.waitUntil("the VM runs", func() bool { return strings.Contains(c.runEvac(0, "vm", "list", "--state", "running"), name) })
	c.runEvac(0, "vm", "snapshot", "create", name, "after-reset")
	c.waitUntilOnlyGatewaysStoreKeys()
}

func TestHostWithoutIdentityIsCordonedUntilSigningNodeReturns(t *testing.T) {
	if !enterSandbox(t) {
		return
	}
	c := startCluster(t, 6)
	c.waitUntilOnlyGatewaysStoreKeys()
	c.requireNoError(c.local.Crash(c.gateways...))
	host := c.hosts[5]
	for _, expectedState := range []string{"ready", "cordoned"} {
		c.runEvac(0, "host", "revoke", host, "--notice", "2m", "--wait", "released")
		c.runEvac(0, "host", "revoke", host, "--cancel")
		// With all gateways down, an uncordoned host becomes degraded once it detects that. A cordon takes precedence.
		output := c.runEvac(0, "host", "show", host)
		isDegraded := strings.Contains(output, " degraded\n") && strings.Contains(output, "gateways_unreachable")
		if !strings.Contains(output, expectedState) && (expectedState != "ready" || !isDegraded) {
			t.Fatalf("host %s is not %s:\n%s", host, expectedState, output)
		}
	}
	c.requireNoError(c.StartNode(t.Context(), c.gateways[0], nil))
	c.waitUntil("the host is ready", func() bool { return strings.Contains(c.runEvac(0, "host", "show", host), "ready") })
}
