//go:build cluster

package qemu

import (
	"bufio"
	"cmp"
	"context"
	"flag"
	"fmt"
	"net"
	"net/netip"
	"strings"
	"testing"
	"time"

	evacv1 "evac/api/evac/v1"
	"evac/internal/testing/drill/scenario"
	"evac/internal/testing/drill/testbed"
	"evac/test/sandboxtest"
)

var publicMoveCount = flag.Int("public-moves", 2, "number of migrations in TestPlayersKeepTheirConnections")

func (f *fixture) dialAsPlayer(network, address string) (connection net.Conn, err error) {
	return connection, f.testbed.RunAsPlayer(func() error {
		connection, err = net.DialTimeout(network, address, time.Second)
		return err
	})
}

func formatEndpoint(endpoint *evacv1.Endpoint) string {
	return net.JoinHostPort(endpoint.Address, fmt.Sprint(endpoint.Port))
}

// startPlayerCluster starts two gateways, and an address pool in the zone of the first.
func startPlayerCluster(t *testing.T, hasObjectStore bool) *fixture {
	var hosts []scenario.Host
	for _, name := range []string{apiHost, "a-1", "b-1", "c-1"} {
		hosts = append(hosts, scenario.Host{Name: name, Zone: name[:1], MemoryBytes: 4 << 30, DiskBytes: 8 << 30, LinkBytesPerSecond: 10 * gigabit})
	}
	f := startHosts(t, testbed.ClusterConfig{ObjectStore: hasObjectStore, GatewayZones: map[string]string{gatewayName: "a", "gateway-2": "b"}}, hosts)
	requireNoError(t, f.cluster.CreateAddressPools(t.Context(), []string{"a"}, 1))
	return f
}

// disturbPlayers moves a VM, restarts its agent and fails its gateway. It calls requireConnections after each step.
func (f *fixture) disturbPlayers(name string, moveCount int, failGateway func() error, requireConnections func()) {
	for index := range moveCount {
		f.runEvac(0, "vm", "migrate", name, "--to", []string{"b-1", "c-1"}[index%2])
		requireConnections()
	}
	f.restartAgents(f.waitForVM(name, "runs", isRunning).Host)
	requireConnections()
	requireNoError(f.t, failGateway())
	failureTime := time.Now()
	requireConnections()
	f.t.Logf("the connections were checked %v after the failure of their gateway", time.Since(failureTime))
	waitUntil(f.t, "the other gateway lists the pool", func() error {
		response, err := f.api.ListAddressPools(f.t.Context(), &evacv1.ListAddressPoolsRequest{})
		return cmp.Or(err, expect(strings.Contains(response.String(), "gateway-2"), "the pools are %v", response))
	})
}

func TestPlayersKeepTheirConnections(t *testing.T) {
	sandboxtest.RunTest(t, func() {
		f := startPlayerCluster(t, false)
		vm := f.createGuest("game", "", "--publish", "tcp/"+dirtierPort+",udp/"+dirtierPort+",tcp/"+redisPort, "--outbound", "nat",
			"--ingress", "tcp/"+dirtierPort+" from "+testbed.PlayerAddress.String(), "--ingress", "udp/"+dirtierPort)
		redisEndpoint, gameEndpoint := formatEndpoint(vm.Endpoints[0]), formatEndpoint(vm.Endpoints[1])

		inbound := &lineClient{t: t}
		waitUntil(t, "the guest accepts a player", func() (err error) {
			inbound.connection, err = f.dialAsPlayer("tcp", gameEndpoint)
			return err
		})
		inbound.reader = bufio.NewReader(inbound.connection)
		datagrams, err := f.dialAsPlayer("udp", gameEndpoint)
		requireNoError(t, err)
		var database net.Listener
		requireNoError(t, f.testbed.RunAsPlayer(func() (err error) {
			database, err = net.Listen("tcp", netip.AddrPortFrom(testbed.PlayerAddress, 0).String())
			return err
		}))
		inbound.requireReply("ok", "dial %s", database.Addr())
		outbound := &lineClient{t: t}
		outbound.connection, err = database.Accept()
		requireNoError(t, err)
		if outbound.reader = bufio.NewReader(outbound.connection); !strings.HasPrefix(outbound.connection.RemoteAddr().String(), vm.PublicAddress+":") {
			t.Fatalf("the guest's connection comes from %s, expected %s", outbound.connection.RemoteAddr(), vm.PublicAddress)
		}
		// The players' end sends first, so a lost flow would not be created again.
		requireConnections := func() {
			t.Helper()
			line := strings.Repeat("x", 5000)
			outbound.requireReply(line, "%s", line)
			inbound.requireReply(line, "%s", line)
			requireEcho(t, datagrams)
		}
		requireConnections()
		for cause, address := range map[string]string{"an ingress rule": redisEndpoint, "the lack of a route": net.JoinHostPort(vm.Address, dirtierPort)} {
			if _, err := f.dialAsPlayer("tcp", address); err == nil {
				t.Errorf("a player has connected to %s despite %s", address, cause)
			}
		}
		resolver := newClusterResolver()
		_, services, err := resolver.LookupSRV(t.Context(), dirtierPort, "udp", "game.vm.evac.internal.")
		requireNoError(t, err)
		addresses, err := resolver.LookupHost(t.Context(), services[0].Target)
		if requireNoError(t, err); net.JoinHostPort(addresses[0], fmt.Sprint(services[0].Port)) != gameEndpoint {
			t.Errorf("the SRV record leads to %v and port %d, expected %s", addresses, services[0].Port, gameEndpoint)
		}
		f.typeLine("game", watchWarnings)
		f.waitForConsole("game", fmt.Sprintf(`"public_address":"(%s)".*"udp/%s":%d`, vm.PublicAddress, dirtierPort, vm.Endpoints[1].Port))

		// A frozen gateway keeps its link, so only the other's hook can restore the route.
		f.disturbPlayers("game", *publicMoveCount, func() error {
			_, err := f.testbed.Pause(gatewayName)
			return err
		}, requireConnections)
	})
}

func newClusterResolver() *net.Resolver {
	return &net.Resolver{PreferGo: true, Dial: func(ctx context.Context, network, _ string) (net.Conn, error) {
		return (&net.Dialer{}).DialContext(ctx, network, net.JoinHostPort(dnsAddress.String(), "53"))
	}}
}
