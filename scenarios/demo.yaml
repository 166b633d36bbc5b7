# The demo: about a minute in all, within 2 cores and 8 GiB. Two of six hosts are revoked under load.
name: demo
scale: 256
object_store: true
hosts:
  - {zone: a, count: 2, memory: 64GiB}
  - {zone: b, count: 2, memory: 64GiB}
  - {zone: c, count: 2, memory: 64GiB}
vms:
  - {name: lobby, count: 26, memory: 4GiB..6GiB, disk_used: 256MiB}
  - {name: chat, count: 4, memory: 8GiB, priority: 5, dirty_rate: 2MiB/s..30MiB/s, disk_used: 256MiB}
warmup: 10s
duration: 32s
events:
  - {at: 0s, action: revoke, hosts: {zone: a, count: 1, role: vm_owner}, notice: 30s}
  - {at: 5s, action: revoke, hosts: {zone: b, count: 1, role: vm_owner}, notice: 25s}
expect: {min_live_fraction: 1.0, max_pause_p99: 200ms, max_refused_placements: 0}
