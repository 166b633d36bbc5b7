//go:build cluster

package cluster

import (
	"context"
	"fmt"
	"os"
	"runtime"
	"testing"

	"evac/test/sandboxtest"
)

const (
	maxParallelClusters = 6
	orphanGuestRole     = "orphan-guest"
)

func TestMain(m *testing.M) {
	if len(os.Args) > 1 && os.Args[1] == orphanGuestRole {
		fmt.Fprintln(os.Stderr, runOrphanGuest(context.Background()))
		os.Exit(1)
	}
	sandboxtest.RunMain(m, min(runtime.GOMAXPROCS(0), maxParallelClusters))
}
