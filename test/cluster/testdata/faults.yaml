# Owners crash, freeze and are cut off, hosts return with old or no data, and a gateway is lost.
name: faults
address_pools: false
scale: 256
hosts:
  - {zone: a, count: 2, memory: 64GiB}
  - {zone: b, count: 2, memory: 64GiB}
  - {zone: c, count: 2, memory: 64GiB}
vms:
  - {name: ledger, count: 6, memory: 2GiB, disk_write_rate: 10000, request_rate: 10000, connections: 5000, disk_used: 64MiB}
warmup: 4s
duration: 85s
events:
  - {at: 0s, id: crashed, action: crash, hosts: {count: 1, role: vm_owner, vm: ledger-0}}
  - {at: 8s, action: restart, hosts: {event: crashed}, disk: stale}
  - {at: 20s, action: pause, hosts: {count: 1, role: vm_owner, vm: ledger-1}, for: 12s}
  - {at: 42s, action: partition, hosts: {count: 1, role: vm_owner, vm: ledger-2}, for: 12s, one_way: true}
  - {at: 68s, id: erased, action: crash, hosts: {count: 1, role: raft_leader, vm: ledger-3}}
  - {at: 70s, action: restart, hosts: {event: erased}, disk: empty}
  - {at: 80s, action: crash, hosts: {count: 1, role: gateway}}
expect: {max_restart_time: 60s, max_refused_placements: 0}
