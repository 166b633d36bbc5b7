//go:build cluster

package qemu

import (
	"encoding/json"
	"io"
	"os"
	"os/exec"
	"testing"

	"golang.org/x/sys/unix"

	"evac/internal/vm/driver"
	"evac/test/sandboxtest"
)

const earlierAgentVariable = "EVAC_TEST_EARLIER_AGENT"

type exportedHandle struct {
	State       []byte
	Descriptors map[string]int
}

// switchOverAndPrintHandle leaves a guest in QEMU's post-copy, and returns at the end of its standard input.
func switchOverAndPrintHandle(t *testing.T) {
	m := bootMachine(t, "qemu")
	m.typeLine("marker=$((6*7)); echo stored-$marker")
	m.waitForConsole("stored-42")
	stream, err := m.guest.(driver.StreamMigrator).OpenOutgoingStream(t.Context())
	requireNoError(t, err)
	_, err = m.guest.Pause(t.Context())
	requireNoError(t, err)
	go discardSlowly(stream)
	if isPostcopy, err := stream.SwitchOver(t.Context()); !isPostcopy || err != nil {
		t.Fatalf("SwitchOver returned %v and %v, expected a post-copy", isPostcopy, err)
	}
	state, files := m.guest.(driver.Adoptable).GetHandle()
	handle := exportedHandle{state, map[string]int{}}
	for name, file := range files {
		raw, err := file.SyscallConn()
		requireNoError(t, err)
		requireNoError(t, raw.Control(func(descriptor uintptr) { handle.Descriptors[name] = int(descriptor) }))
	}
	requireNoError(t, json.NewEncoder(os.Stdout).Encode(handle))
	_, _ = io.Copy(io.Discard, os.Stdin)
}

func TestGuestIsAdoptedBetweenSwitchoverAndCommit(t *testing.T) {
	if os.Getenv(earlierAgentVariable) != "" {
		switchOverAndPrintHandle(t)
		return
	}
	sandboxtest.RunTest(t, func() {
		agent := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
		agent.Env, agent.Stderr = append(os.Environ(), earlierAgentVariable+"=1"), os.Stderr
		_, err := agent.StdinPipe()
		requireNoError(t, err)
		output, err := agent.StdoutPipe()
		requireNoError(t, err)
		requireNoError(t, agent.Start())
		var handle exportedHandle
		requireNoError(t, json.NewDecoder(output).Decode(&handle))
		process, err := unix.PidfdOpen(agent.Process.Pid, 0)
		requireNoError(t, err)
		files := driver.Files{}
		for name, number := range handle.Descriptors {
			descriptor, err := unix.PidfdGetfd(process, number, 0)
			requireNoError(t, err)
			files[name] = os.NewFile(uintptr(descriptor), name)
		}
		_, _ = agent.Process.Kill(), agent.Wait()

		m := newMachine(t, "qemu")
		m.guest, err = newDriver().(driver.Adopter).AdoptInstance(m.getConfig(), handle.State, files)
		requireNoError(t, err)
		defer m.guest.Close()
		requireNoError(t, m.guest.Boot(t.Context(), 1))
		m.typeLine("echo kept-$marker")
		m.waitForConsole("kept-42")
	})
}
