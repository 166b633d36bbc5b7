# Hosts that still run but cannot do their job: each fault alone, and then during a revocation.
name: half-failures
scale: 256
hosts:
  - {zone: a, count: 6, memory: 64GiB}
  - {zone: b, count: 6, memory: 64GiB}
  - {zone: c, count: 6, memory: 64GiB}
vms:
  - {name: lobby, count: 36, memory: 2GiB..4GiB}
  - {name: ledger, count: 8, memory: 2GiB, priority: 5, disk_write_rate: 5000}
warmup: 15s
duration: 295s
events:
  - {at: 0s, action: cut_gateways, hosts: {role: vm_owner, vm: ledger-0}, for: 18s}
  - {at: 20s, action: drop_large_packets, hosts: {role: vm_owner, vm: ledger-1}, for: 18s}
  - {at: 40s, action: cut_pair, hosts: {role: vm_owner, vm: ledger-2}, peers: {count: 1, role: disk_replica, vm: ledger-2}, for: 18s}
  - {at: 60s, action: fill_disk, hosts: {role: vm_owner, vm: ledger-3}, for: 18s}
  - {at: 80s, action: break_driver, hosts: {zone: a, count: 3}, for: 18s}
  - {at: 80s, action: crash_loop, hosts: {zone: b, count: 1, role: vm_owner}, for: 18s}
  - {at: 100s, action: freeze_guest, hosts: {role: vm_owner, vm: ledger-4}, for: 18s}

  - {at: 120s, action: revoke, hosts: {role: vm_owner, vm: ledger-0}, notice: 25s}
  - {at: 120s, action: cut_gateways, hosts: {count: 1, role: migration_target}, when: precopy, for: 18s}
  - {at: 145s, action: revoke, hosts: {role: vm_owner, vm: ledger-1}, notice: 25s}
  - {at: 145s, action: drop_large_packets, hosts: {count: 1, role: migration_source}, when: precopy, for: 24s}
  - {at: 170s, action: revoke, hosts: {role: vm_owner, vm: ledger-2}, notice: 25s}
  - {at: 170s, action: cut_pair, hosts: {count: 1, role: migration_source}, peers: {count: 1, role: migration_target}, when: precopy, for: 18s}
  - {at: 195s, action: revoke, hosts: {role: vm_owner, vm: ledger-3}, notice: 25s}
  - {at: 195s, action: fill_disk, hosts: {count: 1, role: migration_target}, when: precopy, for: 18s}
  - {at: 222s, action: break_driver, hosts: {zone: a, count: 3}, for: 18s}
  - {at: 222s, action: revoke, hosts: {zone: b, count: 1, role: vm_owner}, notice: 25s}
  - {at: 245s, action: revoke, hosts: {role: vm_owner, vm: ledger-5}, notice: 25s}
  - {at: 245s, action: crash_loop, hosts: {count: 1, role: migration_target}, when: precopy, for: 18s}
  - {at: 270s, action: revoke, hosts: {role: vm_owner, vm: ledger-6}, notice: 25s}
  - {at: 270s, action: freeze_guest, hosts: {count: 1, role: migration_source, vm: ledger-6}, when: precopy, for: 18s}
expect:
  max_outage_time: 15s
  max_detection_time: 10s
  max_avoidable_restarts: 0
  min_live_fraction_of: {lobby: 1.0}
  max_refused_placements: 0
