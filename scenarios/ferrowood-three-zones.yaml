# The fleet of ferrowood under a wave over all three zones. The first three events revoke every replica
# of three disks, and with them every voter of their groups.
name: ferrowood-three-zones
scale: 256
zone_rtt: 2ms
gateways: 12
max_datagram_rate: 24000
hosts:
  - {zone: a, count: 134}
  - {zone: b, count: 133}
  - {zone: c, count: 133}
vms:
  - {name: lobby, count: 3800}
  - {name: chat, count: 1900, dirty_rate: 2MiB/s..30MiB/s, request_skew: 1.3}
  - {name: broker, count: 240, memory: 4GiB..8GiB, priority: 5, connection_churn: 0.05, request_rate: 12000, disk_write_rate: 1000}
  - {name: world, count: 60, memory: 16GiB, dirty_rate: 4GiB/s, working_set: 0.2, dirty_skew: 0.3, connections: 20000}
warmup: 30s
duration: 70s
events:
  - {at: 0s, action: revoke, hosts: {role: disk_replica, vm: broker-0}, notice: 120s}
  - {at: 0s, action: revoke, hosts: {role: disk_replica, vm: world-0}, notice: 120s}
  - {at: 0s, action: revoke, hosts: {role: disk_replica, vm: lobby-0}, notice: 120s}
  - {at: 0s, action: revoke, hosts: {zone: a, count: 11}, notice: 120s}
  - {at: 0s, action: revoke, hosts: {zone: b, count: 10}, notice: 120s}
  - {at: 0s, action: revoke, hosts: {zone: c, count: 10}, notice: 120s}
expect: {min_live_fraction: 1.0, max_refused_placements: 0}
