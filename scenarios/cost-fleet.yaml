# The load of packaging/cost/fleet.yaml on nine hosts. evac cost estimate scales the billed traffic of this drill.
name: cost-fleet
scale: 256
object_store: true
gateways: 3
hosts:
  - {zone: a, count: 3, memory: 230GiB}
  - {zone: b, count: 3, memory: 230GiB}
  - {zone: c, count: 3, memory: 230GiB}
vms:
  - {name: lobby, count: 102, disk_used: 256MiB, disk_write_rate: 20, connections: 5000, request_rate: 500}
  - {name: chat, count: 51, disk_used: 256MiB, disk_write_rate: 20, connections: 5000, request_rate: 500, dirty_rate: 2MiB/s..30MiB/s}
warmup: 240s
duration: 270s
events:
  - {at: 0s, action: add_hosts, zone: a, count: 1, memory: 230GiB}
  - {at: 5s, action: revoke, hosts: {zone: a, count: 1, role: vm_owner}, notice: 120s}
  - {at: 50s, action: add_hosts, zone: b, count: 1, memory: 230GiB}
  - {at: 55s, action: revoke, hosts: {zone: b, count: 1, role: vm_owner}, notice: 120s}
  - {at: 100s, action: add_hosts, zone: c, count: 1, memory: 230GiB}
  - {at: 105s, action: revoke, hosts: {zone: c, count: 1, role: vm_owner}, notice: 120s}
expect: {min_live_fraction: 1.0, max_refused_placements: 0}
