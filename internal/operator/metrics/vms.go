package metrics

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"evac/internal/control/supervisor"
)

// collectVMs reports the guests that run here.
func (a Agent) collectVMs(samples chan<- prometheus.Metric) {
	// A VM can have an old instance beside a new one, and a deleted VM's name can be in use again.
	isReported := map[string]bool{}
	activities := a.Host.Supervisor.SampleActivity(0)
	for _, instance := range a.Host.Supervisor.ListInstances() {
		spec := instance.Record.Spec
		if !instance.Running || isReported[spec.Name] {
			continue
		}
		isReported[spec.Name] = true
		label := []string{"vm", spec.Name}
		cpuCount, _ := spec.GetCPUs()
		sendGauge(samples, "evac_vm_cpus", "Virtual CPUs of a qemu guest.", cpuCount, label...)
		sendGauge(samples, "evac_vm_memory_bytes", "Memory of the guest.", spec.MemoryBytes, label...)
		sendGauge(samples, "evac_vm_disk_size_bytes", "Size of the disk that the guest sees.", spec.DiskBytes, label...)
		sendFlag(samples, "evac_vm_restart_required", "1 if a change waits for the next restart.", instance.Record.NextSpec != nil, label...)
		if spec.Probe.Port != 0 {
			sendFlag(samples, "evac_vm_probe_passing", "1 if the latest attempt of the probe passed.", instance.HasProbePassed, label...)
		}
		for _, sample := range activities {
			if sample.VM == instance.Key.VM && sample.Epoch == instance.Key.Epoch {
				sendVMCounters(samples, sample.Total, label)
			}
		}
	}
}

func sendVMCounters(samples chan<- prometheus.Metric, total supervisor.Counters, label []string) {
	sendCounter(samples, "evac_vm_cpu_seconds_total", "CPU time of the guest process.", time.Duration(total[supervisor.CounterCPUNanoseconds]).Seconds(), label...)
	sendCounter(samples, "evac_vm_sent_packets_total", "Packets from the guest.", total[supervisor.CounterSentPackets], label...)
	sendCounter(samples, "evac_vm_sent_bytes_total", "Bytes of the IP packets from the guest.", total[supervisor.CounterSentBytes], label...)
	sendCounter(samples, "evac_vm_received_packets_total", "Packets for the guest, before its ingress rules.", total[supervisor.CounterReceivedPackets], label...)
	sendCounter(samples, "evac_vm_received_bytes_total", "Bytes of the IP packets for the guest, before its ingress rules.", total[supervisor.CounterReceivedBytes], label...)
	sendCounter(samples, "evac_vm_disk_read_bytes_total", "Bytes that the guest has requested.", total[supervisor.CounterDiskReadBytes], label...)
	sendCounter(samples, "evac_vm_disk_written_bytes_total", "Bytes that the guest has submitted.", total[supervisor.CounterDiskWrittenBytes], label...)
	sendCounter(samples, "evac_vm_disk_requests_total", "Completed reads, writes and discards.", total[supervisor.CounterDiskRequests], label...)
	sendCounter(samples, "evac_vm_disk_request_seconds_total", "Sum of the latencies of those requests.", time.Duration(total[supervisor.CounterDiskNanoseconds]).Seconds(), label...)
}
