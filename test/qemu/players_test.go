//go:build cluster

package qemu

import (
	"cmp"
	"fmt"
	"net"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/net/websocket"

	evacv1 "evac/api/evac/v1"
	"evac/internal/testing/drill/testbed"
	"evac/test/sandboxtest"
)

const (
	webSocketCount    = 200
	postgresDirectory = "/usr/lib/postgresql/15/bin"
	// startGameServers starts echo servers for UDP port 7777, and for WebSockets behind nginx. The first appends the
	// milliseconds for which the request has waited in its socket.
	startGameServers = `set -e
cat >/root/echo.py <<'END'
import asyncio, fcntl, struct, time, websockets

SIOCGSTAMP = 0x8906

class DatagramEcho(asyncio.DatagramProtocol):
    def connection_made(self, transport): self.transport = transport
    def datagram_received(self, data, address):
        seconds, microseconds = struct.unpack("ll", fcntl.ioctl(self.transport.get_extra_info("socket"), SIOCGSTAMP, bytes(16)))
        self.transport.sendto(b"%s %d" % (data, 1000 * (time.time() - seconds - microseconds / 1e6)), address)

async def echo_messages(connection):
    async for message in connection: await connection.send(message)

async def run_servers():
    await asyncio.get_running_loop().create_datagram_endpoint(DatagramEcho, ("0.0.0.0", 7777))
    async with websockets.serve(echo_messages, "127.0.0.1", 8080): await asyncio.Future()

asyncio.run(run_servers())
END
cat >/etc/nginx/sites-enabled/default <<'END'
server {
    listen 80;
    location / {
        proxy_pass http://127.0.0.1:8080;
        proxy_http_version 1.1;
        proxy_set_header Upgrade $http_upgrade;
        proxy_set_header Connection upgrade;
    }
}
END
systemd-run python3 /root/echo.py
systemctl restart nginx`
)

// startPlayerDatabase runs the machine's PostgreSQL in the players' network.
func (f *fixture) startPlayerDatabase() {
	account, err := user.Lookup("postgres")
	requireNoError(f.t, err)
	userID, _ := strconv.Atoi(account.Uid)
	directory, err := os.MkdirTemp("/dev/shm", "postgres")
	requireNoError(f.t, err)
	f.t.Cleanup(func() { _ = os.RemoveAll(directory) })
	requireNoError(f.t, os.Chown(directory, userID, userID))
	newCommand := func(name string, arguments ...string) *exec.Cmd {
		command := exec.Command(filepath.Join(postgresDirectory, name), append(arguments, "-D", directory)...)
		command.Dir, command.Stderr = directory, os.Stderr
		command.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: uint32(userID), Gid: uint32(userID)}}
		return command
	}
	requireNoError(f.t, newCommand("initdb", "--no-sync", "--no-locale", "--auth", "trust").Run())
	requireNoError(f.t, os.WriteFile(filepath.Join(directory, "pg_hba.conf"), []byte("host all all all trust\n"), 0o600))
	server := newCommand("postgres", "-h", testbed.PlayerAddress.String(), "-k", "")
	requireNoError(f.t, f.testbed.RunAsPlayer(server.Start))
	f.t.Cleanup(func() { _, _ = server.Process.Signal(syscall.SIGQUIT), server.Wait() })
}

// player repeats an exchange on one connection, and never opens another.
type player struct {
	name          string
	exchangeCount atomic.Int64
	err           atomic.Pointer[error]
	// longestExchange holds a time.Duration.
	longestExchange atomic.Int64
}

func (p *player) repeatExchange(t *testing.T, interval time.Duration, exchange func(message string) error) {
	for ; t.Context().Err() == nil; time.Sleep(interval) {
		start := time.Now()
		if err := exchange(fmt.Sprint(p.name, p.exchangeCount.Load())); err != nil {
			p.err.Store(&err)
			return
		}
		p.exchangeCount.Add(1)
		p.longestExchange.Store(max(p.longestExchange.Load(), int64(time.Since(start))))
	}
}

func (f *fixture) dialWebSocket(endpoint *evacv1.Endpoint) (exchange func(message string) error) {
	config, err := websocket.NewConfig("ws://"+formatEndpoint(endpoint)+"/", "http://player.example")
	requireNoError(f.t, err)
	var socket *websocket.Conn
	waitUntil(f.t, "nginx accepts a WebSocket", func() error {
		connection, err := f.dialAsPlayer("tcp", formatEndpoint(endpoint))
		if err == nil {
			f.t.Cleanup(func() { _ = connection.Close() })
			socket, err = websocket.NewClient(config, connection)
		}
		return err
	})
	return func(text string) error {
		message, reply := strings.Repeat(text, 20), ""
		err := websocket.Message.Send(socket, message)
		if err == nil {
			err = websocket.Message.Receive(socket, &reply)
		}
		return cmp.Or(err, expect(reply == message, "the reply is %q, expected %q", reply, message))
	}
}

// connectToPlayerDatabase makes psql in the guest insert into a temporary table, which lasts as long as its connection.
func (g *debianGuest) connectToPlayerDatabase() (exchange func(message string) error) {
	session, err := g.client.NewSession()
	requireNoError(g.t, err)
	input, inputErr := session.StdinPipe()
	output, outputErr := session.StdoutPipe()
	requireNoError(g.t, cmp.Or(inputErr, outputErr, session.Start(psql+" -h "+testbed.PlayerAddress.String())))
	fmt.Fprintln(input, "create temporary table entries (text text); select host(inet_client_addr());")
	var clientAddress string
	if _, err := fmt.Fscanf(output, "CREATE TABLE\n%s\n", &clientAddress); err != nil || clientAddress != g.vm.PublicAddress {
		g.t.Fatalf("PostgreSQL sees the client %q, expected %s: %v", clientAddress, g.vm.PublicAddress, err)
	}
	return func(message string) error {
		fmt.Fprintf(input, "insert into entries values ('%s');\n", message)
		_, err := fmt.Fscanf(output, "INSERT 0 1\n")
		return err
	}
}

// TestDebianGuestKeepsItsPlayers took ten minutes on a saturated machine.
func TestDebianGuestKeepsItsPlayers(t *testing.T) {
	if _, err := os.Stat(postgresDirectory); debianDirectory == "" || err != nil {
		t.Skip("needs EVAC_TEST_DEBIAN_DIR and " + postgresDirectory)
	}
	sandboxtest.RunLongTest(t, 20*time.Minute, func() {
		t.Setenv("EVAC_QEMU_IMAGE_DIR", debianDirectory)
		f := importDebianImage(startPlayerCluster(t, true))
		f.startPlayerDatabase()
		f.runTimed(0, "apply", "-f", f.writeCountedManifest(1, "debian", 512, 1024, 2, "    publish: [tcp/22, tcp/80, udp/7777]\n    outbound: nat\n"))
		vm := f.waitForVM("db-1", "runs", isRunning)
		guest := &debianGuest{t: t, signer: f.signer, vm: vm, dialSSH: func() (net.Conn, error) { return f.dialAsPlayer("tcp", formatEndpoint(vm.Endpoints[0])) }}
		f.waitForConsole(vm.Spec.Name, `(Cloud-init v\S* \S+ running 'init' )`)
		guest.connect()
		guest.requireOutput(startGameServers)
		if _, err := f.dialAsPlayer("tcp", net.JoinHostPort(vm.Address, "80")); err == nil {
			t.Fatal("a player has a route to the VM's private address")
		}

		var players []*player
		startPlayer := func(name string, interval time.Duration, exchange func(string) error) {
			players = append(players, &player{name: name})
			go players[len(players)-1].repeatExchange(t, interval, exchange)
		}
		startPlayer("PostgreSQL", 100*time.Millisecond, guest.connectToPlayerDatabase())
		for index := range webSocketCount {
			startPlayer(fmt.Sprint("WebSocket ", index), 2*time.Second, f.dialWebSocket(vm.Endpoints[1]))
		}
		datagrams, err := f.dialAsPlayer("udp", formatEndpoint(vm.Endpoints[2]))
		requireNoError(t, err)
		trace := startDatagramTrace(t, datagrams)
		startPlayer("UDP", 50*time.Millisecond, func(string) error {
			for isAnswered := false; !isAnswered && t.Context().Err() == nil; {
				isAnswered = trace.sendRequest()
			}
			return nil
		})
		const moveCount = 10
		var stepEndTimes []time.Time
		requireProgress := func() {
			stepEndTimes = append(stepEndTimes, time.Now())
			var counts []int64
			for _, p := range players {
				counts = append(counts, p.exchangeCount.Load())
			}
			for index, p := range players {
				waitUntil(t, p.name+" has another exchange", func() error {
					if err := p.err.Load(); err != nil {
						t.Fatalf("%s has lost its connection: %v", p.name, *err)
					}
					// The first may have begun before the call.
					return expect(p.exchangeCount.Load() > counts[index]+1, "it has had %d", p.exchangeCount.Load())
				})
			}
		}
		f.disturbPlayers(vm.Spec.Name, moveCount, func() error { return f.testbed.Crash(gatewayName) }, requireProgress)
		for _, p := range []*player{players[0], players[1], players[len(players)-1]} {
			t.Logf("%s: %d exchanges, of which the longest took %v", p.name, p.exchangeCount.Load(), time.Duration(p.longestExchange.Load()))
		}
		// An agent that is down and a crashed gateway lose datagrams, but a move must not.
		if lossTimes := trace.logOutcomes(t); len(lossTimes) > 0 && lossTimes[0].Before(stepEndTimes[moveCount-1]) {
			t.Errorf("a UDP request was lost at %v, before the end of the last move", lossTimes[0])
		}
		for index, step := range []string{"the last move", "the agent's restart", "the gateway's crash"} {
			t.Logf("%s has ended at %s", step, stepEndTimes[moveCount-1+index].Format(time.StampMilli))
		}
	})
}
