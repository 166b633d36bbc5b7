# Unscaled, for six machines of 16 GiB. Each host has six VMs and is 75% full, so at most a third of the
# standby copies is resident. The links are as fast as a network between small machines.
name: real-size-fleet
scale: 1
gateways: 1
hosts:
  - {zone: a, count: 2, memory: 12GiB, disk: 8TiB, link: 3Gbit}
  - {zone: b, count: 2, memory: 12GiB, disk: 8TiB, link: 3Gbit}
  - {zone: c, count: 1, memory: 12GiB, disk: 8TiB, link: 3Gbit}
vms:
  - {name: lobby, count: 30, memory: 1536MiB, dirty_rate: 2MiB/s..10MiB/s, connections: 200, request_rate: 100, disk_used: 16MiB, disk_write_rate: 5, content: {zero: 0, compressible: 0, random: 1}}
warmup: 120s
duration: 35s
events:
  - {at: 0s, action: revoke, hosts: {count: 1, role: vm_owner}, notice: 30s}
expect: {min_live_fraction: 1.0, max_evacuation_ratio: 0.25, max_refused_placements: 0}
