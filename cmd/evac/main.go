// Command evac runs the agents and gateways of a cluster, and operates and tests clusters.
package main

import (
	"os"

	"evac/internal/base/runtimetune"
	"evac/internal/cli"
)

func main() {
	_ = runtimetune.SlowMonitorThread() // It is an optimization that needs a capability.
	os.Exit(cli.Execute(os.Args[1:], os.Stdout, os.Stderr))
}
