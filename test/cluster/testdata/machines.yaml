# One event of each kind that reaches the testbed, for a drill with one node on each machine.
name: machines
scale: 256
hosts:
  - {zone: a, count: 2, memory: 64GiB}
  - {zone: b, count: 2, memory: 64GiB}
  - {zone: c, count: 2, memory: 64GiB}
vms:
  - {name: ledger, count: 8, memory: 2GiB, disk_write_rate: 2000, request_rate: 5000, connections: 2000, disk_used: 64MiB}
warmup: 3s
duration: 55s
events:
  - {at: 0s, action: revoke, hosts: {count: 1, role: vm_owner, vm: ledger-0}, notice: 15s}
  - {at: 0s, action: add_hosts, zone: a, count: 1, memory: 64GiB}
  - {at: 4s, action: set_link, hosts: {zone: b, count: 1}, link: 10Gbit, for: 2s}
  - {at: 6s, action: crash, hosts: {count: 1, role: gateway}}
  - {at: 16s, id: crashed, action: crash, hosts: {count: 1, role: vm_owner, vm: ledger-1}}
  - {at: 24s, action: restart, hosts: {event: crashed}, disk: stale}
  - {at: 34s, action: pause, hosts: {zone: c, count: 1}, for: 1s}
  - {at: 38s, action: partition, hosts: {count: 1, role: vm_owner, vm: ledger-2}, for: 12s}
# max_pause_p99: all machines of this drill share the CPUs of one with other tests, and each packet also crosses their relay.
expect: {min_live_fraction: 1.0, max_pause_p99: 5s, max_restart_time: 60s, max_refused_placements: 0}
