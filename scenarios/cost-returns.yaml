# The fleet of cost in its worst case for home zones: each notice is too short to stay in the zone, and the replacement
# joins 45 s later. The VMs leave, pay the gateway hop, and return.
name: cost-returns
scale: 256
object_store: true
gateways: 3
hosts:
  - {zone: a, count: 3}
  - {zone: b, count: 3}
  - {zone: c, count: 3}
vms:
  - {name: lobby, count: 76, disk_used: 256MiB}
  - {name: chat, count: 38, disk_used: 256MiB, dirty_rate: 2MiB/s..30MiB/s}
warmup: 300s
duration: 480s
events:
  - {at: 5s, action: revoke, hosts: {zone: a, count: 1, role: vm_owner}, notice: 40s}
  - {at: 50s, action: add_hosts, zone: a, count: 1}
  - {at: 55s, action: revoke, hosts: {zone: b, count: 1, role: vm_owner}, notice: 40s}
  - {at: 100s, action: add_hosts, zone: b, count: 1}
expect: {min_live_fraction: 1.0, max_refused_placements: 0}
