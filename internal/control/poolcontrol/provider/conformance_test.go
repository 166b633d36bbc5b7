package provider_test

import (
	"context"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"evac/internal/control/poolcontrol/provider"
	"evac/internal/control/poolcontrol/provider/local"
	"evac/internal/control/poolcontrol/provider/providertest"
)

// socketVariable makes the test binary an exec provider that passes its request to that socket.
const socketVariable = "EVAC_TEST_PROVIDER_SOCKET"

func TestMain(m *testing.M) {
	if path := os.Getenv(socketVariable); path == "" {
		os.Exit(m.Run())
	} else if err := provider.ServeRequest(context.Background(), provider.NewSocket(path), os.Stdin, os.Stdout); err != nil {
		os.Exit(1)
	}
}

// idleMachines has addresses and nothing else.
type idleMachines struct{ count atomic.Int32 }

func (m *idleMachines) CreateMachine(string, provider.Offering) (netip.Addr, error) {
	return netip.AddrFrom4([4]byte{10, 0, 0, byte(m.count.Add(1))}), nil
}
func (*idleMachines) BootMachine(context.Context, provider.Instance, provider.LaunchRequest) {}
func (*idleMachines) RevokeMachine(context.Context, string, time.Time)                       {}
func (*idleMachines) DestroyMachine(string, bool)                                            {}

func newLocalSubject(t *testing.T) providertest.Subject {
	cloud := local.NewCloud(local.Config{Machines: &idleMachines{}, Zones: []string{"a", "b"}, Types: []local.InstanceType{{Name: "small", MemoryBytes: 1 << 30, DiskBytes: 1 << 40}}})
	t.Cleanup(cloud.Close)
	return providertest.Subject{
		Provider: cloud, Pool: provider.Pool{InstanceTypes: []string{"small"}},
		SetSpotEmpty: func(isEmpty bool) { cloud.UpdateFaults(func(faults *local.Faults) { faults.IsSpotEmpty = isEmpty }) },
		LoseResponses: func(isLosing bool) {
			cloud.UpdateFaults(func(faults *local.Faults) { faults.LostResponseFraction = map[bool]float64{true: 1}[isLosing] })
		},
	}
}

func TestLocalProviderConforms(t *testing.T) { providertest.CheckConformance(t, newLocalSubject(t)) }

func TestExecProviderConforms(t *testing.T) {
	subject := newLocalSubject(t)
	t.Chdir(t.TempDir()) // The path of a socket is limited to 108 bytes.
	listener, err := net.Listen("unix", "provider.sock")
	if err != nil {
		t.Fatal(err)
	}
	stopped := make(chan struct{})
	t.Cleanup(func() { <-stopped })
	go func(cloud provider.Provider) {
		defer close(stopped)
		provider.ServeSocket(t.Context(), cloud, listener)
	}(subject.Provider)
	executable, err := os.Executable()
	if err != nil {
		t.Fatal(err)
	}
	t.Setenv(socketVariable, "provider.sock")
	t.Setenv("GORACE", "atexit_sleep_ms=0")
	subject.Provider = provider.NewExec(executable)
	providertest.CheckConformance(t, subject)
}

func TestUnclearAnswerOfProgramIsUnknownOutcome(t *testing.T) {
	for script, expected := range map[string]string{
		`echo '{}'; echo no credentials >&2; exit 3`: "no credentials",
		`true`:                          "not the expected JSON",
		`echo '{"instance": []}'`:       `unknown field "instance"`,
		`echo '{"error": "timed out"}'`: "timed out",
	} {
		path := filepath.Join(t.TempDir(), "provider")
		if err := os.WriteFile(path, []byte("#!/bin/sh\n"+script+"\n"), 0o700); err != nil {
			t.Fatal(err)
		}
		if _, err := provider.NewExec(path).LaunchInstances(t.Context(), provider.Pool{}, provider.LaunchRequest{}); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("the program %q gives the error %v, expected one with %q", script, err, expected)
		}
	}
}
