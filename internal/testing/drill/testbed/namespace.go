package testbed

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"

	"golang.org/x/sys/unix"
)

const threadNamespacePath = "/proc/thread-self/ns/net"

// namespace is a handle on a network namespace.
type namespace struct{ file *os.File }

func openNamespace(path string) (*namespace, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("open network namespace: %w", err)
	}
	return &namespace{file: file}, nil
}

// createNamespace creates an anonymous network namespace.
func createNamespace() (*namespace, error) {
	var created *namespace
	err := runOnThread(func() (err error) {
		if err := unix.Unshare(unix.CLONE_NEWNET); err != nil {
			return fmt.Errorf("create network namespace: %w", err)
		}
		created, err = openNamespace(threadNamespacePath)
		return err
	})
	return created, err
}

func (n *namespace) getDescriptor() int { return int(n.file.Fd()) }

// getPath returns a path that the other processes of the sandbox can open.
func (n *namespace) getPath() string {
	return fmt.Sprintf("/proc/%d/fd/%d", os.Getpid(), n.getDescriptor())
}

func (n *namespace) close() { _ = n.file.Close() }

// runInside calls function on a thread in the namespace. Sockets that it opens and processes that
// it starts stay there; goroutines that it starts do not run there.
func (n *namespace) runInside(function func() error) error {
	return runOnThread(func() error {
		if err := unix.Setns(n.getDescriptor(), unix.CLONE_NEWNET); err != nil {
			return fmt.Errorf("enter network namespace: %w", err)
		}
		return function()
	})
}

// runOnThread calls function on a locked thread and then restores the thread's network namespace.
func runOnThread(function func() error) error {
	result := make(chan error, 1)
	go func() {
		runtime.LockOSThread()
		original, err := openNamespace(threadNamespacePath)
		if err != nil {
			runtime.UnlockOSThread()
			result <- err
			return
		}
		defer original.close()
		err = function()
		// A thread that cannot return stays locked, so the runtime ends it with this goroutine.
		if unix.Setns(original.getDescriptor(), unix.CLONE_NEWNET) == nil {
			runtime.UnlockOSThread()
		}
		result <- err
	}()
	return <-result
}

// writeNetworkSettings sets sysctls below /proc/sys/net in the calling thread's namespace. It skips
// those that the kernel does not have.
func writeNetworkSettings(settings map[string]string) error {
	for name, value := range settings {
		err := os.WriteFile(filepath.Join("/proc/sys/net", name), []byte(value), 0o600)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("set sysctl to %q: %w", value, err)
		}
	}
	return nil
}
