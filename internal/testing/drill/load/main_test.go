package load

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"evac/internal/vm/driver/process/processtest"
)

const workerArgument = "load-worker"

// TestMain builds the guest and runs the tests again in a new network namespace, so that the
// packet capture sees only their traffic. It also serves as the worker command.
func TestMain(m *testing.M) {
	var err error
	switch {
	case slices.Contains(os.Args, workerArgument):
		err = RunWorker(context.Background(), os.Stdin, os.Stdout)
	case processtest.GetGuestPath() != "", slices.ContainsFunc(os.Args, func(argument string) bool { return strings.HasPrefix(argument, "-test.fuzzworker") }):
		os.Exit(m.Run())
	default:
		// The tests mostly sleep, so they run together however few cores there are.
		err = processtest.RunInNamespace("-test.parallel=16")
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}
