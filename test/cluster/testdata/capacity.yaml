# New VMs compete with evacuees: 48 GiB survives and 24 GiB is in use, so at most 12 of 20 fit.
name: capacity
scale: 256
hosts:
  - {zone: a, count: 2, memory: 16GiB}
  - {zone: b, count: 1, memory: 16GiB}
  - {zone: c, count: 1, memory: 16GiB}
vms:
  - {name: lobby, count: 12, memory: 2GiB, connections: 5000, disk_used: 64MiB}
  - {name: launch, count: 0, memory: 2GiB, connections: 5000, disk_used: 64MiB}
warmup: 2s
duration: 10s
events:
  - {at: 0s, action: revoke, hosts: {zone: a, count: 1, role: vm_owner}, notice: 120s}
  - {at: 500ms, action: create_vms, name: launch, count: 20}
# max_pause_p99: the creates and other tests load the CPUs on which the cutovers run.
# Up to six clusters share the machine and its disk, so BenchmarkPause checks the promise.
expect: {min_live_fraction: 1.0, max_pause_p99: 30s, min_refused_placements: 8, max_refused_placements: 20}
