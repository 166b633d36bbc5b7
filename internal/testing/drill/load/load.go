// Package load drives VMs as their clients would and records what it sends and receives. It makes
// no judgement: package checker does.
//
// A Generator runs in the drill's process and controls worker processes in the clients' network
// namespace. A worker runs sessions. Each VM has one primary session (disk operations, memory
// verification, the counter and its first connections), further traffic sessions if it has more
// connections than fit one worker, and one probe session. Probes and the packet capture each have
// a process of their own, so that the garbage collection of a large worker cannot look like a
// pause.
//
// Load is open loop: a request is timed from its scheduled send, and no send waits for a reply or
// for socket buffer space. Backlogs are bounded; a request beyond the bound is recorded as not
// sent. Clients never time a connection out, so that every break is the cluster's doing. To see a
// restart without waiting for TCP retransmissions, each session polls VM.INFO and, while that
// stalls, also tries a new connection every 100 ms.
package load

import (
	"fmt"
	"io"
	"net/netip"
	"os/exec"
	"time"

	"evac/internal/testing/drill/history"
)

// ServicePort is the TCP port of the guests' RESP service.
const ServicePort = 6379

// Config configures a Generator.
type Config struct {
	History *history.Writer
	Seed    uint64
	// MachineIndex is that of this machine among those of the drill.
	MachineIndex int
	// ProbeInterval is the time between two requests on a probe connection.
	ProbeInterval time.Duration
	// WorkerCommand is the argument vector of a process that calls RunWorker on its standard input
	// and output.
	WorkerCommand []string
	// StartWorker starts the command of a worker. Nil selects Cmd.Start.
	StartWorker func(*exec.Cmd) error
	// WorkerLog receives the workers' standard error. It may be nil.
	WorkerLog io.Writer
	// TunnelInterface, unless it is empty, leads to other machines. The capture ignores it: the machine
	// of a packet's gateway has captured that packet, at a time that excludes the delay of the tunnel.
	TunnelInterface string
}

// Load is the client load on one VM. Rates are per second.
type Load struct {
	Connections int
	// ConnectionChurn is the fraction of connections that is replaced per second.
	ConnectionChurn float64
	RequestRate     float64
	// RequestSkew is the Zipf exponent over connections.
	RequestSkew                      float64
	PayloadMinBytes, PayloadMaxBytes int
	// DiskWriteRate is accompanied by reads at half that rate.
	DiskWriteRate float64
	// Workload holds the arguments of VM.WORKLOAD, which is repeated after each boot.
	Workload map[string]string
}

func (l Load) validate() error {
	if l.Connections < 0 || !(l.ConnectionChurn >= 0 && l.RequestRate >= 0 && l.RequestSkew >= 0 && l.DiskWriteRate >= 0) {
		return fmt.Errorf("load %+v has a negative count, rate or skew", l)
	}
	if l.PayloadMinBytes < 0 || l.PayloadMaxBytes < l.PayloadMinBytes || l.PayloadMaxBytes > maxPayloadBytes {
		return fmt.Errorf("payload range %d..%d bytes is not within 0..%d", l.PayloadMinBytes, l.PayloadMaxBytes, maxPayloadBytes)
	}
	return nil
}

// VM describes a VM to drive.
type VM struct {
	Name    string
	Address netip.AddrPort
	// FirstHost is the host on which the VM was created. VMs that share it and a gateway share a client machine.
	FirstHost string
	// DiskUsedBytes of the disk's DiskBytes are seeded before the load starts.
	DiskBytes, DiskUsedBytes int64
	Load                     Load
}

func (v VM) getBlockCount() int64 { return v.DiskBytes / blockBytes }

func (v VM) getSeededBlockCount() int64 {
	return min((v.DiskUsedBytes+blockBytes-1)/blockBytes, v.getBlockCount())
}
