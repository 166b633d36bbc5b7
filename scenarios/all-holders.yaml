# Unscaled. All holders of a large, busy disk get 10 s, and a new holder then crashes. It needs 50 GiB of storage.
name: all-holders
scale: 1
object_store: true
hosts:
  - {zone: a, count: 2}
  - {zone: b, count: 2}
  - {zone: c, count: 3}
vms:
  - {name: ledger, count: 1, memory: 256MiB, disk: 12GiB, disk_used: 10GiB, disk_write_rate: 5000, connections: 20, request_rate: 100, dirty_rate: 1MiB/s}
warmup: 30s
duration: 45s
events:
  - {at: 0s, action: revoke, hosts: {count: 3, role: disk_replica, vm: ledger-0}, notice: 10s}
  - {at: 11s, action: crash, hosts: {count: 1, role: disk_replica, vm: ledger-0}}
expect: {max_release_time: 10s}
