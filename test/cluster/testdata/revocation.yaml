# Two hosts of different zones are revoked, and every VM stays live.
name: revocation
scale: 256
hosts:
  - {zone: a, count: 2, memory: 64GiB}
  - {zone: b, count: 2, memory: 64GiB}
  - {zone: c, count: 2, memory: 64GiB}
vms:
  - {name: lobby, count: 12, memory: 2GiB..4GiB, disk_write_rate: 2000, connections: 5000, disk_used: 64MiB}
warmup: 2s
duration: 3s
events:
  - {at: 0s, action: revoke, hosts: {zone: a, count: 1, role: vm_owner}, notice: 120s}
  - {at: 1s, action: revoke, hosts: {zone: b, count: 1, role: vm_owner}, notice: 120s}
# max_pause_p99: each step of a cutover waits for the CPUs of other tests, and a late cutover also for their disk writes.
# Up to six clusters share the machine and its disk, so BenchmarkPause checks the promise.
expect: {min_live_fraction: 1.0, max_pause_p99: 30s, max_refused_placements: 0}
