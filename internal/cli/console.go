package cli

import (
	"bytes"
	"context"
	"errors"
	"os"
	"time"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"
	"golang.org/x/term"

	evacv1 "evac/api/evac/v1"
	"evac/internal/base/workqueue"
)

const (
	// detachKey is Ctrl-].
	detachKey            = 0x1d
	consoleInputBytes    = 1024
	consoleRetryInterval = 250 * time.Millisecond
)

var errDetached = errors.New("detached from the console")

func newVMConsoleCommand() *cobra.Command {
	var isLogOnly bool
	command := newSingleVMCommand(&cobra.Command{
		Use: "console NAME", Short: "Attach to the serial console of a QEMU guest",
		Long: "Print the recent output of a guest's serial console, and attach to it. The session follows the VM\nthrough migrations. Ctrl-] detaches.",
	}, func(ctx context.Context, s *session, name string) error {
		vm, err := s.FindVM(ctx, name)
		if err != nil {
			return err
		}
		first, err := s.ReadConsole(ctx, &evacv1.ReadConsoleRequest{Name: name})
		if err == nil {
			_, err = s.output.Write(first.Output)
		}
		if err != nil || isLogOnly {
			return err
		}
		if file, ok := s.input.(*os.File); ok {
			if original, err := term.MakeRaw(int(file.Fd())); err == nil {
				defer func() { _ = term.Restore(int(file.Fd()), original) }()
			}
		}
		ctx, cancel := context.WithCancelCause(ctx)
		defer cancel(nil)
		go s.forwardConsoleInput(ctx, vm, cancel)
		cancel(s.followConsole(ctx, name, first))
		if err := context.Cause(ctx); !errors.Is(err, errDetached) {
			return err
		}
		return nil
	})
	command.Flags().BoolVar(&isLogOnly, "log", false, "print the recent output and exit")
	return command
}

func (s *session) followConsole(ctx context.Context, name string, last *evacv1.ReadConsoleResponse) error {
	for {
		next, err := s.ReadConsole(ctx, &evacv1.ReadConsoleRequest{Name: name, BootId: last.BootId, Offset: last.EndOffset})
		if err == nil {
			last = next
			_, err = s.output.Write(next.Output)
		} else if connect.CodeOf(err) == connect.CodeUnavailable {
			err = workqueue.Sleep(ctx, consoleRetryInterval)
		}
		if err != nil {
			return err
		}
	}
}

// forwardConsoleInput leaves the session attached at the end of the input.
func (s *session) forwardConsoleInput(ctx context.Context, vm *evacv1.VM, detach context.CancelCauseFunc) {
	buffer := make([]byte, consoleInputBytes)
	for {
		length, readErr := s.input.Read(buffer)
		input, _, hasDetachKey := bytes.Cut(buffer[:length], []byte{detachKey})
		if len(input) > 0 {
			if _, err := s.WriteConsole(ctx, &evacv1.WriteConsoleRequest{Name: vm.Spec.Name, VmId: vm.Id, Input: input}); err != nil {
				detach(err)
			}
		}
		if hasDetachKey {
			detach(errDetached)
		}
		if readErr != nil || ctx.Err() != nil {
			return
		}
	}
}
