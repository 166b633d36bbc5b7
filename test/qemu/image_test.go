//go:build cluster

package qemu

import (
	"bytes"
	"crypto/rand"
	"io"
	"os"
	"path/filepath"
	"testing"

	"connectrpc.com/connect"

	evacv1 "evac/api/evac/v1"
	"evac/test/sandboxtest"
)

// The exit statuses of evac.
const (
	exitUsage    = 2
	exitConflict = 4
	exitDenied   = 7
)

func TestRawImageBootsAndConsoleFollowsMigration(t *testing.T) {
	sandboxtest.RunTest(t, func() {
		f := startFixture(t, gigabit, false)
		f.runEvac(0, "vm", "create", "image", "--driver", "qemu", "--memory", "256MiB", "--disk", "64MiB", "--image", filepath.Join(imageDirectory, "disk.raw"))
		dirtier := startWorkload(t, f.waitForVM("image", "runs", isRunning).Address, workload{filled: 16, workingSet: 4, perSecond: 1})

		console := f.newCommand("vm", "console", "image")
		input, err := console.StdinPipe()
		requireNoError(t, err)
		output, err := os.Create(sandboxtest.GetTestPath("console"))
		requireNoError(t, err)
		console.Stdout, console.Stderr = output, output
		requireNoError(t, console.Start())
		waitForOutput := func(text string) (printed []byte) {
			waitUntil(t, "evac vm console prints "+text, func() error {
				printed, _ = os.ReadFile(output.Name())
				return expect(bytes.Contains(printed, []byte(text)), "it printed %s", printed)
			})
			return printed
		}
		waitForOutput("/ # ")
		f.runEvac(0, "vm", "migrate", "image")
		_, err = io.WriteString(input, "echo $(hostname)-$(cat /sys/class/net/eth0/mtu)\n")
		requireNoError(t, err)
		if printed := waitForOutput("image-1340"); bytes.Count(printed, []byte("guest: ready")) != 1 {
			t.Fatalf("the boot message was not printed exactly once:\n%s", printed)
		}
		_, err = input.Write([]byte{0x1d})
		requireNoError(t, err)
		requireNoError(t, console.Wait())
		dirtier.requireReply("ok", "verify")
	})
}

func TestImportAndExportAreExactAndFenced(t *testing.T) {
	sandboxtest.RunTest(t, func() {
		const diskBytes = 4 << 20
		f := startFixture(t, gigabit, false)
		imagePath, exportPath := sandboxtest.GetTestPath("image"), sandboxtest.GetTestPath("export")
		requireDisk := func(expected []byte) {
			t.Helper()
			f.runEvac(0, "vm", "disk", "export", "vm", exportPath)
			f.runEvac(exitUsage, "vm", "disk", "export", "vm", exportPath)
			if exported, err := os.ReadFile(exportPath); err != nil || !bytes.Equal(exported, expected) {
				t.Fatalf("the export of %d bytes differs from the expected disk (read error: %v)", len(exported), err)
			}
			requireNoError(t, os.Remove(exportPath))
		}
		f.runEvac(0, "vm", "create", "vm", "--disk", "4MiB", "--stopped")
		content := make([]byte, diskBytes+1)
		requireDisk(content[:diskBytes])
		_, _ = rand.Read(content)
		requireNoError(t, os.WriteFile(imagePath, content, 0o600))
		f.runEvac(exitUsage, "vm", "disk", "import", "vm", imagePath)
		content = content[:diskBytes]
		requireNoError(t, os.WriteFile(imagePath, content, 0o600))
		f.runEvac(0, "vm", "disk", "import", "vm", imagePath)
		requireDisk(content)

		// Zeros replace data, and the rest of the disk stays, also that of the last block.
		clear(content[:1<<20])
		requireNoError(t, os.WriteFile(imagePath, content[:2<<20+100], 0o600))
		f.runEvac(0, "vm", "disk", "import", "vm", imagePath)
		requireDisk(content)

		readOnlyPath := sandboxtest.GetTestPath("read-only.json")
		credentials, err := f.newCommand("credentials", "create", "--role", "read-only").Output()
		requireNoError(t, err)
		requireNoError(t, os.WriteFile(readOnlyPath, credentials, 0o600))
		f.runEvac(exitDenied, "vm", "disk", "export", "vm", exportPath, "--credentials", readOnlyPath)
		f.runEvac(exitDenied, "vm", "disk", "import", "vm", imagePath, "--credentials", readOnlyPath)
		f.runEvac(exitDenied, "vm", "console", "vm", "--credentials", readOnlyPath)

		epoch := f.waitForVM("vm", "exists", func(*evacv1.VM) bool { return true }).Epoch
		stream, err := f.api.ImportDisk(t.Context())
		requireNoError(t, err)
		requireNoError(t, stream.Send(&evacv1.ImportDiskRequest{Name: "vm", SizeBytes: 4096}))
		f.waitForVM("vm", "has an epoch for the import", func(vm *evacv1.VM) bool { return vm.Epoch > epoch })
		f.runEvac(exitConflict, "vm", "start", "vm")
		f.runEvac(exitConflict, "vm", "disk", "export", "vm", exportPath)
		f.runEvac(0, "vm", "disk", "import", "vm", imagePath)
		f.runEvac(0, "vm", "start", "vm")
		_ = stream.Send(&evacv1.ImportDiskRequest{Data: bytes.Repeat([]byte{1}, 4096)}) // CloseAndReceive returns the cause.
		if _, err := stream.CloseAndReceive(); connect.CodeOf(err) != connect.CodeAborted {
			t.Fatalf("a superseded import ended with %v, expected ABORTED", err)
		}
		f.runEvac(exitConflict, "vm", "disk", "import", "vm", imagePath)
		f.runEvac(exitConflict, "vm", "console", "vm")
		f.runEvac(0, "vm", "stop", "vm")
		requireDisk(content)
	})
}
