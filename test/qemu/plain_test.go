//go:build cluster

package qemu

import (
	"crypto/rand"
	"encoding/json"
	"fmt"
	"net"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"evac/internal/testing/drill/testbed"
	"evac/test/sandboxtest"
)

const (
	// plainTimeout is three and a half times as long as 1 Gbit/s needs for 1 GiB.
	plainTimeout      = 30 * time.Second
	plainGuestAddress = "10.201.0.2"
	// plainCPU is evac's default CPU model.
	plainCPU = "qemu64,svm=off,+cx16,+lahf-lm,+pni,+popcnt,+sse4.1,+sse4.2,+ssse3,+aes,+pclmulqdq"
	// fastAnnouncements makes the bridge learn the guest's new port at once.
	fastAnnouncements = `"announce-initial": 5, "announce-step": 5, "announce-rounds": 10`
)

// guestShape is what both systems are given.
type guestShape struct {
	memoryMiB, cpuCount int
	linkBytesPerSecond  int64
	kernelParameters    string
}

type plainSettings struct {
	// parameters has members of the argument of migrate-set-parameters, and capabilities has names.
	parameters, capabilities string
	// postcopySyncCount, if positive, is the number of dirty bitmap syncs after which post-copy starts. The first
	// pass follows the first sync.
	postcopySyncCount int
}

const (
	tunedParameters      = `"max-bandwidth": 100000000000, "downtime-limit": 10, ` + fastAnnouncements
	postcopyCapabilities = "postcopy-ram postcopy-preempt"
)

// tunedSettings aim at the shortest gap. journal/guests/qemu-migration.md has the alternatives.
var tunedSettings = map[string]plainSettings{
	"calm": {parameters: tunedParameters},
	"hot":  {parameters: tunedParameters, capabilities: postcopyCapabilities, postcopySyncCount: 2},
}

type plainMonitor struct {
	b          *testing.B
	connection net.Conn
	decoder    *json.Decoder
}

type migrationInfo struct {
	Status   string
	Error    string `json:"error-desc"`
	Downtime int64
	RAM      struct {
		SyncCount int `json:"dirty-sync-count"`
	}
}

func (m plainMonitor) executeCommand(name, arguments string) (info migrationInfo) {
	_, err := fmt.Fprintf(m.connection, `{"execute": %q, "arguments": %s}`, name, arguments)
	requireNoError(m.b, err)
	for {
		var reply struct{ Return, Error json.RawMessage }
		requireNoError(m.b, m.decoder.Decode(&reply))
		requireNoError(m.b, expect(reply.Error == nil, "%s: %s", name, reply.Error))
		if reply.Return != nil {
			requireNoError(m.b, json.Unmarshal(reply.Return, &info))
			return info
		}
	}
}

func runProgram(b *testing.B, commandLine string) {
	arguments := strings.Fields(commandLine)
	output, err := exec.Command(arguments[0], arguments[1:]...).CombinedOutput()
	requireNoError(b, expect(err == nil, "%s: %v: %s", commandLine, err, output))
}

func (m plainMonitor) applySettings(settings plainSettings) {
	var capabilities []string
	for _, name := range []string{"postcopy-ram", "postcopy-preempt", "multifd", "zero-copy-send"} {
		capabilities = append(capabilities, fmt.Sprintf(`{"capability": %q, "state": %t}`, name, strings.Contains(settings.capabilities, name)))
	}
	// A source still has the settings of the migration that it received, and some exclude others.
	m.executeCommand("migrate-set-parameters", `{"tls-creds": "", "multifd-compression": "none"}`)
	m.executeCommand("migrate-set-capabilities", `{"capabilities": [`+strings.Join(capabilities, ",")+"]}")
	m.executeCommand("migrate-set-parameters", "{"+settings.parameters+"}")
}

type plainNode struct {
	testbed.Node
	plainMonitor
}

// plainGuest is a guest under QEMU alone. Each migration takes it to a new node.
type plainGuest struct {
	b         *testing.B
	local     *testbed.Local
	shape     guestShape
	current   plainNode
	nodeCount int
}

func startPlainGuest(b *testing.B, local *testbed.Local, shape guestShape) *plainGuest {
	runProgram(b, "ip link add guests up address 02:00:00:00:00:01 type bridge")
	runProgram(b, "ip address add 10.201.0.1/24 dev guests")
	requireNoError(b, os.WriteFile(sandboxtest.GetTestPath("data/keys.psk"), fmt.Appendf(nil, "qemu:%x\n", rand.Text()), 0o600))
	g := &plainGuest{b: b, local: local, shape: shape}
	g.current = g.startNode()
	return g
}

// startNode starts QEMU behind a capped link, with all of its memory allocated. Its TAP device is moved to a bridge
// in the client's namespace, so the client's packets, unlike evac's, do not share that link.
func (g *plainGuest) startNode(arguments ...string) plainNode {
	g.nodeCount++
	b, name := g.b, fmt.Sprint("plain-", g.nodeCount)
	node, err := g.local.AddNode(testbed.NodeSpec{Name: name, Zone: "plain", LinkBytesPerSecond: g.shape.linkBytesPerSecond})
	requireNoError(b, err)
	command := append(strings.Fields(fmt.Sprintf("qemu-system-x86_64 -M q35,memory-backend=ram -accel tcg,thread=multi -cpu "+plainCPU+" -smp %d -nodefaults -display none "+
		"-object memory-backend-ram,id=ram,size=%dM,prealloc=on,prealloc-threads=8 "+
		"-object tls-creds-psk,id=tls-client,endpoint=client,dir=%[3]s -object tls-creds-psk,id=tls-server,endpoint=server,dir=%[3]s "+
		"-netdev tap,id=n,ifname=%s,script=no,downscript=no -device virtio-net-pci,netdev=n,romfile= -serial null",
		g.shape.cpuCount, g.shape.memoryMiB, sandboxtest.GetTestPath("data"), name)),
		"-kernel", imageDirectory+"/vmlinuz", "-initrd", imageDirectory+"/initramfs",
		"-append", "console=ttyS0 quiet guest_disk=none guest_address="+plainGuestAddress+"/24 "+g.shape.kernelParameters,
		"-pidfile", node.DataDirectory+"/pid", "-qmp", "unix:"+node.DataDirectory+"/qmp,server=on,wait=off")
	requireNoError(b, g.local.Start(b.Context(), name, append(command, arguments...)))
	monitor := plainMonitor{b: b}
	waitUntil(b, "QEMU listens", func() (err error) {
		monitor.connection, err = net.Dial("unix", node.DataDirectory+"/qmp")
		return err
	})
	monitor.decoder = json.NewDecoder(monitor.connection)
	monitor.executeCommand("qmp_capabilities", "{}")
	pid, err := os.ReadFile(node.DataDirectory + "/pid")
	requireNoError(b, err)
	runProgram(b, fmt.Sprintf("nsenter --net --target %s ip link set %s netns %d", pid, name, os.Getpid()))
	runProgram(b, "ip link set "+name+" master guests up")
	return plainNode{node, monitor}
}

// prepareMigration starts the target, which is therefore no part of QEMU's time.
func (g *plainGuest) prepareMigration(settings plainSettings) subject {
	source, target := g.current, g.startNode("-incoming", "defer")
	source.applySettings(settings)
	settings.parameters = strings.Replace(settings.parameters, "tls-client", "tls-server", 1)
	target.applySettings(settings)
	uri := fmt.Sprintf(`{"uri": "tcp:%s:4444"}`, target.Address)
	target.executeCommand("migrate-incoming", uri)
	unused := target
	return subject{
		address:      plainGuestAddress,
		getSentBytes: func() int64 { return getSentBytes(g.b, g.local, source.Name) },
		finish:       func() { requireNoError(g.b, g.local.Crash(unused.Name)) },
		migrate: func() (time.Duration, bool) {
			source.executeCommand("migrate", uri)
			for start := time.Now(); time.Since(start) < plainTimeout; time.Sleep(5 * time.Millisecond) {
				switch info := source.executeCommand("query-migrate", "{}"); {
				case info.Status == "completed":
					g.current, unused = target, source
					return time.Duration(info.Downtime) * time.Millisecond, true
				case info.Status == "failed":
					g.b.Fatal("QEMU's migration failed: ", info.Error)
				case info.Status == "active" && settings.postcopySyncCount > 0 && info.RAM.SyncCount >= settings.postcopySyncCount:
					source.executeCommand("migrate-start-postcopy", "{}")
				}
			}
			source.executeCommand("migrate_cancel", "{}")
			return 0, false
		},
	}
}

func startPlainQEMU(b *testing.B, cpuCount int, settings plainSettings) subject {
	return startPlainGuest(b, startTestbed(b), guestShape{memoryMiB: benchmarkMemoryMiB, cpuCount: cpuCount, linkBytesPerSecond: gigabit}).prepareMigration(settings)
}
