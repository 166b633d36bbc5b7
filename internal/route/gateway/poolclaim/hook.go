package poolclaim

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"time"

	"evac/internal/cluster/catalog/addresspool"
)

const (
	hookTimeout = 30 * time.Second
	// outputTimeout bounds the wait for a descendant of the hook that keeps its output open.
	outputTimeout = time.Second
	// maxQuotedBytes is the length of the end of a hook's output that its error quotes.
	maxQuotedBytes = 300
)

// Hook is the operator's command that routes a pool to a gateway.
type Hook struct {
	// Command is a command line for /bin/sh.
	Command string
	// GatewayAddress is the address at which the gateway listens.
	GatewayAddress netip.Addr
}

// outputSuffix keeps the last maxQuotedBytes that were written to it.
type outputSuffix []byte

func (o *outputSuffix) Write(data []byte) (int, error) {
	*o = append(*o, data...)
	*o = (*o)[max(0, len(*o)-maxQuotedBytes):]
	return len(data), nil
}

// RunCommand is a value for Config.RunHook. When ctx ends, it kills the command's process group.
func (h Hook) RunCommand(ctx context.Context, pool addresspool.Pool) error {
	var output outputSuffix
	command := exec.CommandContext(ctx, "/bin/sh", "-c", h.Command)
	command.Env = append(os.Environ(), "PUBLIC_ADDRESS=", "ROUTED_ADDRESS=", "PREFIX="+pool.Prefix.String(), "ZONE="+pool.Zone, "GATEWAY_ADDRESS="+h.GatewayAddress.String())
	if pool.PublicAddress.IsValid() {
		command.Env = append(command.Env, "PUBLIC_ADDRESS="+pool.PublicAddress.String(), "ROUTED_ADDRESS="+pool.GatewayAddress.String())
	}
	command.Stdout, command.Stderr, command.WaitDelay = &output, &output, outputTimeout
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	command.Cancel = func() error { return syscall.Kill(-command.Process.Pid, syscall.SIGKILL) }
	err := command.Run()
	if err == nil || errors.Is(err, exec.ErrWaitDelay) {
		return nil
	}
	if ctx.Err() != nil {
		err = context.Cause(ctx)
	}
	return fmt.Errorf("%w; its output ends with %q", err, strings.TrimSpace(string(output)))
}
