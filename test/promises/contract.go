package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"

	evacv1 "evac/api/evac/v1"
)

func formatCode(err error) string {
	if err == nil {
		return "ok"
	}
	return connect.CodeOf(err).String()
}

func (h *historyWriter) recordCall(name, expected, actual string) {
	h.appendRecord(record{Kind: kindCall, Name: name, Sent: expected, Received: actual})
}

// recordContract exercises docs/api.md, docs/cli.md and docs/notices.md on a healthy cluster. Each API
// call goes to a random agent. The evac binary must be on PATH.
func recordContract(ctx context.Context, agents agentClients, history *historyWriter) error {
	const name = "contract"
	createVM := func(spec *evacv1.VMSpec) (*evacv1.CreateVMResponse, error) {
		return agents.pickClient().CreateVM(ctx, &evacv1.CreateVMRequest{Spec: spec})
	}
	spec := &evacv1.VMSpec{Name: name, MemoryBytes: 8 << 20, DiskBytes: 1 << 20}
	created, err := createVM(spec)
	if err != nil {
		return err
	}
	vm := created.GetVm()
	repeated, err := createVM(spec)
	history.recordCall("CreateVM is idempotent", "ok false "+vm.GetId(), fmt.Sprint(formatCode(err), " ", repeated.GetCreated(), " ", repeated.GetVm().GetId()))
	for _, test := range []struct {
		spec     *evacv1.VMSpec
		expected string
	}{
		{&evacv1.VMSpec{Name: name, MemoryBytes: 9 << 20, DiskBytes: 1 << 20}, "already_exists"},
		{&evacv1.VMSpec{Name: "-name", MemoryBytes: 8 << 20, DiskBytes: 1 << 20}, "invalid_argument"},
		{&evacv1.VMSpec{Name: strings.Repeat("n", 64), MemoryBytes: 8 << 20, DiskBytes: 1 << 20}, "invalid_argument"},
		{&evacv1.VMSpec{Name: "negative", MemoryBytes: -1, DiskBytes: 1 << 20}, "invalid_argument"},
		{&evacv1.VMSpec{Name: "oversized", MemoryBytes: 8 << 20, DiskBytes: 8<<40 + 1}, "invalid_argument"},
		{&evacv1.VMSpec{Name: "largest", MemoryBytes: 1 << 40, DiskBytes: 1 << 20}, "resource_exhausted"},
	} {
		_, err := createVM(test.spec)
		history.recordCall(fmt.Sprint("CreateVM ", test.spec), test.expected, formatCode(err))
	}
	callGuest := func(arguments ...string) string {
		connection, err := waitForGuest(ctx, vm)
		if err != nil {
			return err.Error()
		}
		defer connection.socket.Close()
		reply, err := connection.callCommand(arguments...)
		return reply + formatError(err)
	}
	runCLI := func(expectedStatus int, arguments ...string) {
		command := exec.CommandContext(ctx, "evac", arguments...)
		output, err := command.CombinedOutput()
		actual := fmt.Sprint(command.ProcessState.ExitCode())
		if actual != fmt.Sprint(expectedStatus) {
			actual += fmt.Sprintf(" (%v: %s)", err, output)
		}
		history.recordCall("exit status of evac "+strings.Join(arguments, " "), fmt.Sprint(expectedStatus), actual)
	}
	directory, err := os.MkdirTemp("", "promises")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	imagePath := filepath.Join(directory, "disk.raw")

	history.recordCall("DISK.WRITE and INCR", "OK1", callGuest("DISK.WRITE", "0", "durable")+callGuest("INCR", "counter"))
	runCLI(0, "vm", "migrate", name)
	history.recordCall("a migration keeps memory", "2", callGuest("INCR", "counter"))
	runCLI(4, "vm", "disk", "export", name, imagePath)
	runCLI(0, "vm", "stop", name)
	runCLI(4, "vm", "migrate", name)
	runCLI(0, "vm", "disk", "export", name, imagePath)
	image, err := os.ReadFile(imagePath)
	history.recordCall("an export holds the acknowledged write", "durable", strings.TrimRight(string(image), "\x00")+formatError(err))
	runCLI(0, "vm", "start", name)
	history.recordCall("a stop keeps disk and address, and loses memory", "durable1", callGuest("DISK.READ", "0")+callGuest("INCR", "counter"))
	runCLI(0, "vm", "stop", name)
	if err := os.WriteFile(imagePath, []byte("imported"), 0o600); err != nil {
		return err
	}
	runCLI(0, "vm", "disk", "import", name, imagePath)
	runCLI(0, "vm", "start", name)
	history.recordCall("the guest reads an import", "imported", callGuest("DISK.READ", "0"))
	runCLI(0, "vm", "update", name, "--disk", "2MiB", "--memory", "16MiB")
	runCLI(0, "vm", "restart", name)
	history.recordCall("a grown disk keeps its data and has empty new blocks", "importedOK", callGuest("DISK.READ", "0")+callGuest("DISK.READ", "511")+callGuest("DISK.WRITE", "511", "grown"))
	connection, err := waitForGuest(ctx, vm)
	if err != nil {
		return err
	}
	defer connection.socket.Close()
	runCLI(0, "vm", "update", name, "--ingress", "none")
	runCLI(0, "vm", "migrate", name)
	reply, err := connection.callCommand("DISK.READ", "511")
	history.recordCall("a connection outlasts its ingress rule and a migration", "grown", reply+formatError(err))
	_, err = dialGuest(ctx, name, vm.GetAddress())
	history.recordCall("ingress none admits a connection", "false", fmt.Sprint(err == nil))
	runCLI(0, "vm", "delete", name, "--yes")
	runCLI(3, "vm", "show", name)
	runCLI(3, "host", "revoke", "no-such-host")
	runCLI(2, "vm", "create", name, "--memory", "4G")
	runCLI(5, "vm", "create", name, "--memory", "1TiB")
	if created, err = createVM(spec); err != nil {
		return fmt.Errorf("reuse the name %s: %w", name, err)
	}
	vm = created.GetVm()
	history.recordCall("a VM with a reused name has an empty disk", "", callGuest("DISK.READ", "0"))
	err = recordNoticeRules(ctx, agents, history, vm.GetHost())
	runCLI(0, "vm", "delete", name, "--yes")
	return err
}

func recordNoticeRules(ctx context.Context, agents agentClients, history *historyWriter, host string) error {
	var failures []error
	revokeHost := func(request *evacv1.RevokeHostRequest) {
		_, err := agents.pickClient().RevokeHost(ctx, request)
		failures = append(failures, err)
	}
	getHost := func() *evacv1.Host {
		response, err := agents.pickClient().GetHost(ctx, &evacv1.GetHostRequest{Name: host})
		failures = append(failures, err)
		return response.GetHost()
	}
	for _, isCordoned := range []bool{true, false} {
		_, err := agents.pickClient().CordonHost(ctx, &evacv1.CordonHostRequest{Name: host, Cordoned: isCordoned})
		failures = append(failures, err)
		history.recordCall("CordonHost sets the state", fmt.Sprint(isCordoned), fmt.Sprint(getHost().GetState() == evacv1.HostState_HOST_STATE_CORDONED))
	}
	for _, notice := range []time.Duration{3 * time.Hour, time.Hour, 2 * time.Hour} {
		revokeHost(&evacv1.RevokeHostRequest{Name: host, Notice: durationpb.New(notice)})
	}
	history.recordCall("the earliest deadline stands", time.Hour.String(), getHost().GetTimeToDeadline().AsDuration().Round(10*time.Minute).String())
	revokeHost(&evacv1.RevokeHostRequest{Name: host, Withdraw: true})
	history.recordCall("a withdrawn notice leaves the host ready", evacv1.HostState_HOST_STATE_READY.String(), getHost().GetState().String())
	_, err := agents.pickClient().RevokeHost(ctx, &evacv1.RevokeHostRequest{Name: host, Notice: durationpb.New(25 * time.Hour)})
	history.recordCall("a notice of 25 h", "invalid_argument", formatCode(err))
	return errors.Join(failures...)
}
