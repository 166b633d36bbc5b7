//go:build cluster

package qemu

import (
	"cmp"
	"encoding/json"
	"fmt"
	"net"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"evac/internal/testing/drill/testbed"
)

// plainTimeout is three and a half times as long as the link needs for all of the guest's memory.
const plainTimeout = 30 * time.Second

type plainSettings struct {
	// parameters is the argument of migrate-set-parameters, or empty.
	parameters  string
	hasPostcopy bool
	// cpuCount is 2 if it is zero.
	cpuCount int
}

const tunedParameters = `{"max-bandwidth": 10000000000, "downtime-limit": 10, "announce-initial": 5, "announce-step": 5, "announce-rounds": 10}`

// tunedSettings aim at the shortest gap. journal/qemu-migration.md has the alternatives.
var tunedSettings = map[string]plainSettings{
	"calm": {parameters: tunedParameters},
	"hot":  {parameters: tunedParameters, hasPostcopy: true},
}

type plainMonitor struct {
	b          *testing.B
	connection net.Conn
	decoder    *json.Decoder
}

type migrationInfo struct {
	Status   string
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

// startPlainNode starts QEMU behind a capped link. Its TAP device is moved to a bridge in the
// client's namespace, so the client's packets, unlike evac's, do not share that link.
func startPlainNode(b *testing.B, local *testbed.Local, name string, settings plainSettings, arguments ...string) (testbed.Node, plainMonitor) {
	node, err := local.AddNode(testbed.NodeSpec{Name: name, Zone: name, LinkBytesPerSecond: gigabit})
	requireNoError(b, err)
	command := append(strings.Fields(fmt.Sprintf("qemu-system-x86_64 -M q35 -accel tcg,thread=multi -cpu qemu64 -smp %d -m %d -nodefaults -display none "+
		"-netdev tap,id=n,ifname=%s,script=no,downscript=no -device virtio-net-pci,netdev=n,romfile= -serial null", cmp.Or(settings.cpuCount, 2), benchmarkMemoryMiB, name)),
		"-kernel", imageDirectory+"/vmlinuz", "-initrd", imageDirectory+"/initramfs", "-append", "console=ttyS0 quiet guest_disk=none guest_address=10.201.0.2/24",
		"-pidfile", node.DataDirectory+"/pid", "-qmp", "unix:"+node.DataDirectory+"/qmp,server=on,wait=off")
	requireNoError(b, local.Start(b.Context(), name, append(command, arguments...)))
	monitor := plainMonitor{b: b}
	waitUntil(b, "QEMU listens", func() (err error) {
		monitor.connection, err = net.Dial("unix", node.DataDirectory+"/qmp")
		return err
	})
	monitor.decoder = json.NewDecoder(monitor.connection)
	monitor.executeCommand("qmp_capabilities", "{}")
	if settings.parameters != "" {
		monitor.executeCommand("migrate-set-parameters", settings.parameters)
	}
	if settings.hasPostcopy {
		monitor.executeCommand("migrate-set-capabilities", `{"capabilities": [{"capability": "postcopy-ram", "state": true}, {"capability": "postcopy-preempt", "state": true}]}`)
	}
	pid, err := os.ReadFile(node.DataDirectory + "/pid")
	requireNoError(b, err)
	runProgram(b, fmt.Sprintf("nsenter --net --target %s ip link set %s netns %d", pid, name, os.Getpid()))
	runProgram(b, "ip link set "+name+" master guests up")
	return node, monitor
}

func startPlainQEMU(b *testing.B, settings plainSettings) subject {
	local := startTestbed(b)
	runProgram(b, "ip link add guests up address 02:00:00:00:00:01 type bridge")
	runProgram(b, "ip address add 10.201.0.1/24 dev guests")
	_, source := startPlainNode(b, local, "source", settings)
	targetNode, target := startPlainNode(b, local, "target", settings, "-incoming", "defer")
	uri := fmt.Sprintf(`{"uri": "tcp:%s:4444"}`, targetNode.Address)
	target.executeCommand("migrate-incoming", uri)
	return subject{
		address: "10.201.0.2",
		getSentBytes: func() int64 {
			counters, err := local.GetLinkCounters("source")
			requireNoError(b, err)
			return counters.SentBytes
		},
		migrate: func() (time.Duration, bool) {
			source.executeCommand("migrate", uri)
			for start := time.Now(); time.Since(start) < plainTimeout; time.Sleep(20 * time.Millisecond) {
				switch info := source.executeCommand("query-migrate", "{}"); {
				case info.Status == "completed":
					return time.Duration(info.Downtime) * time.Millisecond, true
				case info.Status == "failed":
					b.Fatal("QEMU's migration failed")
				case info.Status == "active" && settings.hasPostcopy && info.RAM.SyncCount >= 2:
					source.executeCommand("migrate-start-postcopy", "{}")
				}
			}
			source.executeCommand("migrate_cancel", "{}")
			return 0, false
		},
	}
}
