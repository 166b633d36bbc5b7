//go:build !amd64

package qemu

import (
	"fmt"
	"runtime"
)

func injectSyscall(int, uint64, ...any) (int, error) {
	return 0, fmt.Errorf("the qemu driver needs an amd64 host, not %s", runtime.GOARCH)
}
