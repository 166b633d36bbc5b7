//go:build cluster

// Package operations tests an operator's procedures on real clusters, through the evac binary.
package operations

import (
	"runtime"
	"testing"

	"evac/test/sandboxtest"
)

func TestMain(m *testing.M) { sandboxtest.RunMain(m, runtime.GOMAXPROCS(0)) }

// enterSandbox reports whether the test runs in its sandbox. Otherwise it has run the test there.
func enterSandbox(t *testing.T) (isInSandbox bool) {
	sandboxtest.RunTest(t, func() { isInSandbox = true })
	return isInSandbox
}
