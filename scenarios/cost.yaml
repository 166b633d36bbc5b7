# What a revocation costs: hosts with 140 GB of guests and disks 60% full are revoked and replaced, one in each zone.
name: cost
scale: 1024
object_store: true
hosts:
  - {zone: a, count: 3}
  - {zone: b, count: 3}
  - {zone: c, count: 3}
vms:
  - {name: lobby, count: 76, disk_used: 60GiB}
  - {name: chat, count: 38, disk_used: 60GiB, dirty_rate: 2MiB/s..30MiB/s}
warmup: 180s
duration: 300s
events:
  - {at: 0s, action: add_hosts, zone: a, count: 1}
  - {at: 5s, action: revoke, hosts: {zone: a, count: 1, role: vm_owner}, notice: 120s}
  - {at: 80s, action: add_hosts, zone: b, count: 1}
  - {at: 85s, action: revoke, hosts: {zone: b, count: 1, role: vm_owner}, notice: 120s}
  - {at: 160s, action: add_hosts, zone: c, count: 1}
  - {at: 165s, action: revoke, hosts: {zone: c, count: 1, role: vm_owner}, notice: 120s}
expect: {min_live_fraction: 1.0, max_refused_placements: 0}
