# The source is cut off briefly during post-copy. The last revocation gives max_pause_p99 a sample.
name: postcopy-link-break
address_pools: false
scale: 256
hosts:
  - {zone: a, count: 2, memory: 64GiB}
  - {zone: b, count: 2, memory: 64GiB}
  - {zone: c, count: 2, memory: 64GiB}
standby: false
vms:
  - {name: world, count: 1, memory: 8GiB, dirty_rate: 6GiB/s, working_set: 0.8, dirty_skew: 0, content: {zero: 0, compressible: 0, random: 1}, connections: 5000, disk_used: 64MiB}
warmup: 3s
duration: 21s
events:
  - {at: 0s, action: revoke, hosts: {count: 1, role: vm_owner, vm: world-0}, notice: 120s}
  - {at: 0s, action: partition, hosts: {count: 1, role: migration_source}, when: postcopy, for: 1500ms}
  - {at: 20s, action: revoke, hosts: {count: 1, role: vm_owner, vm: world-0}, notice: 120s}
# max_pause_p99: the guest waits for its missing pages while the link is cut.
expect: {min_live_fraction: 1.0, max_pause_p99: 30s}
