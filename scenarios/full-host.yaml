# Unscaled, on one machine with 32 GiB of free memory and at least six cores. One host is 80% full with eight VMs.
# Each other host stands for the idle memory of a full host: it has room for one evacuated VM, or for its resident copy.
name: full-host
scale: 1
gateways: 1
hosts:
  - {zone: a, count: 1, memory: 7680MiB, disk: 1TiB}
  - {zone: b, count: 5, memory: 850MiB, disk: 1TiB}
  - {zone: c, count: 4, memory: 850MiB, disk: 1TiB}
vms:
  - {name: lobby, count: 8, memory: 768MiB, dirty_rate: 2MiB/s..12MiB/s, connections: 500, request_rate: 300, disk: 10GiB, disk_used: 16MiB, disk_write_rate: 10}
warmup: 22s
duration: 8s
events:
  - {at: 0s, action: revoke, hosts: {zone: a, count: 1}, notice: 30s}
expect: {min_live_fraction: 1.0, max_pause_p99: 200ms, max_refused_placements: 0}
