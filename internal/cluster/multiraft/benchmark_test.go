package multiraft

import (
	"runtime"
	"testing"

	"evac/internal/base/ids"
	"evac/internal/cluster/liveness"
	"evac/internal/network/transport/simnet"
)

// BenchmarkPropose commits on three hosts with real files and a network without latency.
func BenchmarkPropose(b *testing.B) {
	requireSuccess := func(err error) {
		if err != nil {
			b.Fatal(err)
		}
	}
	network := simnet.New(1)
	defer network.Close()
	network.SetLatency(0, 0)
	var hosts []ids.HostID
	var node *Node
	for range 3 {
		directory := b.TempDir()
		host, err := LoadHostID(nil, directory)
		requireSuccess(err)
		peerTransport, err := network.NewTransport(host)
		requireSuccess(err)
		monitor := liveness.New(peerTransport, 1)
		defer monitor.Close()
		node, err = Open(Config{
			Directory: directory, Transport: peerTransport, Liveness: monitor,
			Machines: map[ids.GroupKind]Machine{ids.KindVM: register.GetMachine()},
		})
		requireSuccess(err)
		defer node.Close()
		hosts = append([]ids.HostID{host}, hosts...)
	}
	const groupCount = 225
	for id := range ids.VMID(groupCount) {
		requireSuccess(register.Create(b.Context(), node, id, hosts, 0))
	}
	for value := 0; b.Loop(); value++ {
		_, err := register.Propose(b.Context(), node, testVM, swapCommand{value, value + 1})
		requireSuccess(err)
	}
	var memory runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&memory)
	b.ReportMetric(float64(memory.HeapAlloc)/float64(len(hosts))/(1<<20), "heap-MiB/host")
}
