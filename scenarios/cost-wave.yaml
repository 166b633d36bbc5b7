# A wave of the brief's proportions on the hosts of packaging/cost/fleet.yaml: two fifths of a zone, with no replacement.
# With EVAC_STANDBY_SAME_ZONE=true and EVAC_EVACUATION_RESERVE=0.12, it tests the settings of that fleet.
name: cost-wave
scale: 512
object_store: true
gateways: 3
hosts:
  - {zone: a, count: 5, memory: 230GiB}
  - {zone: b, count: 5, memory: 230GiB}
  - {zone: c, count: 5, memory: 230GiB}
vms:
  - {name: lobby, count: 176, disk_used: 256MiB, connections: 5000, request_rate: 500}
  - {name: chat, count: 88, disk_used: 256MiB, connections: 5000, request_rate: 500, dirty_rate: 2MiB/s..30MiB/s}
warmup: 90s
duration: 130s
events:
  - {at: 0s, action: revoke, hosts: {zone: a, count: 2}, notice: 120s}
expect: {min_live_fraction: 1.0, max_refused_placements: 0}
