# A wave with full disks, against an object store that throttles downloads above a quota for the whole fleet.
name: throttled-store
scale: 2048
object_store: true
object_store_rate: 100Gbit
hosts:
  - {zone: a, count: 5}
  - {zone: b, count: 5}
  - {zone: c, count: 5}
vms:
  - {name: lobby, count: 60, memory: 8GiB..16GiB, disk_used: 60GiB}
warmup: 90s
duration: 120s
events:
  - {at: 0s, action: revoke, hosts: {count: 3, role: disk_replica, vm: lobby-3}, notice: 30s}
  - {at: 0s, action: revoke, hosts: {zone: a, count: 1}, notice: 30s}
  - {at: 35s, action: crash, hosts: {count: 1, role: disk_replica, vm: lobby-3}}
  - {at: 60s, action: add_hosts, zone: a, count: 2}
  - {at: 60s, action: add_hosts, zone: b, count: 2}
  - {at: 60s, action: add_hosts, zone: c, count: 1}
expect: {min_live_fraction: 1.0, max_restart_time: 10s, max_refused_placements: 0}
