# VMs of 1 GiB to 48 GiB share hosts, so both the cost per handoff and the longest transfer matter.
name: uneven-vms
scale: 256
standby: false
hosts:
  - {zone: a, count: 3}
  - {zone: b, count: 3}
  - {zone: c, count: 3}
vms:
  - {name: world, count: 4, memory: 48GiB, dirty_rate: 4GiB/s, working_set: 0.2, dirty_skew: 0.3, content: {zero: 0, compressible: 0, random: 1}}
  - {name: lobby, count: 18, content: {zero: 0, compressible: 0, random: 1}}
  - {name: sidecar, count: 72, memory: 1GiB, dirty_rate: 1MiB/s..10MiB/s, connections: 500, request_rate: 500, disk_used: 128MiB, content: {zero: 0, compressible: 0, random: 1}}
warmup: 10s
duration: 35s
events:
  - {at: 0s, action: revoke, hosts: {count: 1, role: vm_owner, vm: world-0}, notice: 60s}
  - {at: 0s, action: revoke, hosts: {count: 1, role: vm_owner, vm: sidecar-0}, notice: 60s}
expect: {min_live_fraction: 1.0, max_evacuation_ratio: 1.25, max_pause_p99: 100ms, max_latency_p99: 100ms, max_refused_placements: 0}
