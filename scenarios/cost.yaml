# What revocations cost: one host of each zone is replaced. The report's billed has the result.
# With disk_used: 60GiB it needs --scale 1024 and two machines of 32 GiB.
name: cost
scale: 128
object_store: true
gateways: 3
hosts:
  - {zone: a, count: 3}
  - {zone: b, count: 3}
  - {zone: c, count: 3}
vms:
  - {name: lobby, count: 76, disk_used: 256MiB}
  - {name: chat, count: 38, disk_used: 256MiB, dirty_rate: 2MiB/s..30MiB/s}
warmup: 120s
duration: 220s
events:
  - {at: 0s, action: add_hosts, zone: a, count: 1}
  - {at: 5s, action: revoke, hosts: {zone: a, count: 1, role: vm_owner}, notice: 120s}
  - {at: 50s, action: add_hosts, zone: b, count: 1}
  - {at: 55s, action: revoke, hosts: {zone: b, count: 1, role: vm_owner}, notice: 120s}
  - {at: 100s, action: add_hosts, zone: c, count: 1}
  - {at: 105s, action: revoke, hosts: {zone: c, count: 1, role: vm_owner}, notice: 120s}
expect: {min_live_fraction: 1.0, max_refused_placements: 0}
