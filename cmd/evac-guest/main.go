// Command evac-guest is the process guest. The agent's process driver starts it with a socket and
// a memfd; it is not run directly.
package main

import (
	"flag"
	"fmt"
	"net/netip"
	"os"
	"os/signal"
	"syscall"

	"evac/internal/vm/guest"
)

func main() {
	// Ctrl-C reaches the agent's whole process group, and must drain the guests, not kill them.
	// So does the hangup of its terminal.
	signal.Ignore(os.Interrupt, syscall.SIGHUP)
	if err := runGuest(); err != nil {
		fmt.Fprintln(os.Stderr, "evac-guest:", err)
		os.Exit(1)
	}
}

func runGuest() error {
	var config guest.Config
	var address netip.Addr
	flag.StringVar(&config.Name, "name", "", "name of the VM")
	flag.Uint64Var(&config.Epoch, "epoch", 0, "epoch of this instance")
	flag.StringVar(&config.HostName, "host", "", "name of the host")
	flag.TextVar(&address, "address", netip.Addr{}, "IPv4 address of the VM")
	flag.Int64Var(&config.MemoryBytes, "memory", 0, "memory size in bytes")
	flag.Int64Var(&config.DiskBytes, "disk", 0, "disk size in bytes")
	flag.Parse()
	if !address.Is4() {
		return fmt.Errorf("--address is %q, expected an IPv4 address; only evac agent starts this program", address)
	}
	config.Address = address.As4()
	return guest.Run(config)
}
