package metrics

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/procfs"
)

// collectVMs reports the guests that run here. Their counters start again after a migration.
func (a Agent) collectVMs(samples chan<- prometheus.Metric) {
	// A VM can have an old instance beside a new one, and a deleted VM's name can be in use again.
	isReported := map[string]bool{}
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
		sendCounter(samples, "evac_vm_disk_read_bytes_total", "Bytes that the guest has requested.", instance.DiskReadBytes, label...)
		sendCounter(samples, "evac_vm_disk_written_bytes_total", "Bytes that the guest has submitted.", instance.DiskWrittenBytes, label...)
		sendCounter(samples, "evac_vm_sent_packets_total", "Packets from the guest.", instance.SentPacketCount, label...)
		sendFlag(samples, "evac_vm_restart_required", "1 if a change waits for the next restart.", instance.Record.NextSpec != nil, label...)
		if spec.Probe.Port != 0 {
			sendFlag(samples, "evac_vm_probe_passing", "1 if the latest attempt of the probe passed.", instance.HasProbePassed, label...)
		}
		if process, err := procfs.NewProc(instance.PID); err == nil {
			if status, err := process.Stat(); err == nil {
				sendCounter(samples, "evac_vm_cpu_seconds_total", "CPU time of the guest process.", status.CPUTime(), label...)
			}
		}
	}
}
