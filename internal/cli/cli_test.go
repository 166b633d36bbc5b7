package cli

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"unicode"

	"connectrpc.com/connect"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"evac/api/client"
	evacv1 "evac/api/evac/v1"
	"evac/api/evac/v1/evacv1connect"
	"evac/internal/network/pki"
)

const controlText = "a\x1b[2J\tb\nc\u009b\u202e\x7f"

// fakeService answers the calls of these tests. Any other call fails with exit status 1.
type fakeService struct {
	evacv1connect.UnimplementedEvacServiceHandler
	eventCallCount atomic.Int32
}

func (*fakeService) ListVMs(context.Context, *evacv1.ListVMsRequest) (*evacv1.ListVMsResponse, error) {
	return &evacv1.ListVMsResponse{Vms: []*evacv1.VM{
		{Spec: &evacv1.VMSpec{Name: "lobby", Labels: map[string]string{"note": controlText}}}, {Spec: &evacv1.VMSpec{Name: "chat"}},
	}}, nil
}

// GetStatus reports a cluster whose only problem is its size.
func (*fakeService) GetStatus(context.Context, *evacv1.GetStatusRequest) (*evacv1.GetStatusResponse, error) {
	return &evacv1.GetStatusResponse{
		Problems: []*evacv1.Problem{{Kind: "too_few_hosts", Severity: "warning", SubjectType: "cluster", Cause: "ready hosts: 2"}}, ProblemCounts: map[string]int32{"too_few_hosts": 1},
	}, nil
}

// GetVM fails with the code that the name spells.
func (*fakeService) GetVM(_ context.Context, request *evacv1.GetVMRequest) (*evacv1.GetVMResponse, error) {
	var code connect.Code
	err := code.UnmarshalText([]byte(request.Name))
	return nil, connect.NewError(code, errors.Join(err, errors.New(controlText)))
}

// ListEvents has one event after each of two cursors, and fails the second call.
func (f *fakeService) ListEvents(_ context.Context, request *evacv1.ListEventsRequest) (*evacv1.ListEventsResponse, error) {
	switch {
	case f.eventCallCount.Add(1) == 2:
		return nil, connect.NewError(connect.CodeUnavailable, errors.New("no leader"))
	case len(request.Cursor) == 2:
		return nil, connect.NewError(connect.CodeUnauthenticated, errors.New("expired"))
	}
	return &evacv1.ListEventsResponse{Events: []*evacv1.Event{{Vm: "vm" + request.Cursor, Message: controlText}}, NextCursor: request.Cursor + "x"}, nil
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func writeFile(t *testing.T, name, content string) string {
	path := filepath.Join(t.TempDir(), name)
	requireNoError(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

func runCommand(t *testing.T, expectedStatus int, arguments ...string) (stdout, stderr string) {
	t.Helper()
	var output, messages bytes.Buffer
	if status := Execute(arguments, &output, &messages); status != expectedStatus {
		t.Fatalf("evac %q has exit status %d, expected %d: %s", arguments, status, expectedStatus, &messages)
	}
	if text := output.String() + messages.String(); strings.ContainsFunc(text, func(r rune) bool { return r != '\n' && !unicode.IsPrint(r) }) {
		t.Errorf("evac %q printed a control character: %q", arguments, text)
	}
	return output.String(), messages.String()
}

// startFakeCluster selects a fakeService on loopback, and returns the data directory of its cluster.
func startFakeCluster(t *testing.T) string { return startService(t, &fakeService{}) }

// connectionKey is the context key of the net.Conn of a call.
type connectionKey struct{}

func startService(t *testing.T, service evacv1connect.EvacServiceHandler) string {
	directory := t.TempDir()
	authority, err := pki.CreateAuthority(pki.Settings{VMNetwork: netip.MustParsePrefix("10.200.0.0/16"), GroupSize: 3})
	requireNoError(t, err)
	requireNoError(t, authority.Save(vfs.Default, directory))
	mux := http.NewServeMux()
	mux.Handle(evacv1connect.NewEvacServiceHandler(service))
	server := httptest.NewUnstartedServer(mux)
	server.TLS = authority.GetAPIServerTLSConfig()
	server.Config.ConnContext = func(ctx context.Context, conn net.Conn) context.Context {
		return context.WithValue(ctx, connectionKey{}, conn)
	}
	server.StartTLS()
	t.Cleanup(server.Close)
	credentials, _ := runCommand(t, 0, "credentials", "create", "--data-dir", directory)
	t.Setenv("EVAC_SERVER", server.URL)
	t.Setenv("EVAC_CREDENTIALS", writeFile(t, "credentials.json", credentials))
	return directory
}

func TestControlCharactersStayText(t *testing.T) {
	startFakeCluster(t)
	if table, _ := runCommand(t, 0, "vm", "list"); strings.Count(table, "\n") != 3 || !strings.Contains(table, `note=a\x1b[2J\tb\nc\u009b\u202e\x7f`) {
		t.Errorf("the table does not have one row per VM with the escaped label:\n%s", table)
	}
	output, _ := runCommand(t, 0, "vm", "list", "-o", "json")
	var decoded struct {
		VMs []struct {
			Spec struct{ Labels map[string]string }
		}
	}
	requireNoError(t, json.Unmarshal([]byte(output), &decoded))
	if label := decoded.VMs[0].Spec.Labels["note"]; label != controlText {
		t.Errorf("the label is %q in JSON, expected %q", label, controlText)
	}
}

func TestErrorsHaveStatusAndNextStep(t *testing.T) {
	startFakeCluster(t)
	for _, test := range []struct {
		arguments string
		status    int
		text      string
	}{
		{"vm show not_found", exitNotFound, "evac vm list"},
		{"vm show resource_exhausted", exitNoCapacity, "add or uncordon hosts"},
		{"vm show unavailable", exitUnavailable, "may have taken effect"},
		{"vm show permission_denied", exitDenied, "--role admin"},
		{"vm show", exitUsage, "evac vm show NAME"},
		{"vm shwo", exitUsage, "evac vm --help"},
		{"vm create x --memory 4G", exitUsage, "GiB"},
		{"vm list --state up", exitUsage, "disk_lost"},
		{"events --type migrated,restart", exitUsage, `"restart" is not one of`},
		{"status --check", exitAtRisk, "ready hosts: 2"},
		{"init --group-size 1 --data-dir " + t.TempDir(), exitUsage, "expected 3 or 5"},
		{"init --vm-network fd00::/16 --data-dir " + t.TempDir(), exitUsage, "IPv4"},
		{"init --vm-network 127.0.0.0/8 --data-dir " + t.TempDir(), exitUsage, "routable"},
		{"init --vm-network 10.0.0.0/28 --data-dir " + t.TempDir(), exitUsage, "at most 26 bits"},
		{"init --vm-network 10.200.3.4/16 --data-dir " + t.TempDir(), exitUsage, "10.200.0.0/16"},
		{"host revoke x --notice 120", exitUsage, "30s"},
		{"vm list --credentials /nonexistent", exitDenied, "evac credentials create"},
		{"token create --data-dir /nonexistent", exitUsage, "belongs to no cluster"},
		{"vm recover x", exitConflict, "--accept-data-loss"},
		{"catalog recover", exitConflict, "--accept-data-loss"},
		{"apply -f " + writeFile(t, "vms.yaml", "vms: [{name: new, memory: 1GiB, disk: 1GiB}, {name: chat, memory: 1GiB, disk: 1GiB}]"), exitConflict, "--allow-replace"},
	} {
		if _, message := runCommand(t, test.status, strings.Fields(test.arguments)...); !strings.Contains(message, test.text) {
			t.Errorf("the message of evac %s lacks %q: %s", test.arguments, test.text, message)
		}
	}
	runCommand(t, exitUsage, "vm", "recover", "", "--accept-data-loss")
}

func TestFollowContinuesAtCursorAfterOutage(t *testing.T) {
	startFakeCluster(t)
	output, _ := runCommand(t, exitDenied, "events", "--follow", "-o", "json")
	if lines := strings.Split(output, "\n"); len(lines) != 3 || !strings.Contains(lines[0], `"vm":"vm"`) || !strings.Contains(lines[1], `"vm":"vmx"`) {
		t.Errorf("expected each of two events once, on a line of its own:\n%s", output)
	}
}

func TestCompletionOffersMatchingNames(t *testing.T) {
	startFakeCluster(t)
	if output, _ := runCommand(t, 0, "__complete", "vm", "stop", "lo"); output != "lobby\n:4\n" {
		t.Errorf("completion is %q, expected only lobby", output)
	}
}

func TestCredentialsHaveRequestedRole(t *testing.T) {
	directory := startFakeCluster(t)
	authority, err := pki.LoadAuthority(vfs.Default, directory)
	requireNoError(t, err)
	for _, expected := range []pki.Role{pki.RoleAdmin, pki.RoleReadOnly} {
		output, _ := runCommand(t, 0, "credentials", "create", "--data-dir", directory, "--role", expected.String(), "--ttl", "7d")
		credentials, err := client.LoadCredentials(writeFile(t, "credentials.json", output))
		requireNoError(t, err)
		if token, err := authority.VerifyBearerToken(credentials.Token); err != nil || token.Role != expected {
			t.Errorf("role is %v with error %v, expected %v", token.Role, err, expected)
		}
	}
}

// resolveFlags applies the environment and the configuration file without running the command.
func resolveFlags(t *testing.T, command *cobra.Command, config string, arguments ...string) error {
	t.Setenv("EVAC_CONFIG", writeFile(t, "node.yaml", config))
	requireNoError(t, command.ParseFlags(arguments))
	return command.PreRunE(command, nil)
}

func TestFlagOverridesVariableOverridesFile(t *testing.T) {
	t.Setenv("EVAC_ZONE", "variable")
	t.Setenv("EVAC_NAME", "variable")
	command := newAgentCommand()
	requireNoError(t, resolveFlags(t, command,
		"\ufeffname: file\r\nzone: file\r\nmemory: 4 gib\r\nno_standby: yes\r\njoin: [a:1, b:2]\r\n", "--name", "flag"))
	for name, expected := range map[string]string{"name": "flag", "zone": "variable", "memory": "4 GiB", "no-standby": "true", "join": "[a:1,b:2]"} {
		if flag := command.Flag(name); flag.Value.String() != expected || !flag.Changed {
			t.Errorf("--%s is %q, expected %q", name, flag.Value, expected)
		}
	}
	for _, line := range []string{"memroy: 4GiB", "memory: 4G", "lifecycle: cheap", "disk:"} {
		if err := resolveFlags(t, newAgentCommand(), "zone: a\n"+line); err == nil || !strings.Contains(err.Error(), "node.yaml:2: ") {
			t.Errorf("%q gives error %v, expected one with the file and line 2", line, err)
		}
	}
}

func TestPackagedConfigurationIsValidWhenUncommented(t *testing.T) {
	for _, command := range []*cobra.Command{newAgentCommand(), newGatewayCommand()} {
		data, err := os.ReadFile("../../packaging/" + command.Name() + ".yaml")
		requireNoError(t, err)
		config := strings.NewReplacer("\n# ", "\n# ", "\n#", "\n").Replace(string(data))
		requireNoError(t, errors.Join(resolveFlags(t, command, config), command.ValidateRequiredFlags()))
	}
}

func TestNoCloudIsPolledByDefault(t *testing.T) {
	var notices noticeFlags
	notices.registerFlags(&cobra.Command{})
	if config, err := notices.buildConfig(); config != nil || err != nil {
		t.Errorf("the default flags give %+v and error %v, expected no polling", config, err)
	}
}
