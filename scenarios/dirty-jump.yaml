# Dirty rates rise tenfold in mid-transfer, from a seventh of the link rate to 1.4 times it.
name: dirty-jump
scale: 256
standby: false
hosts:
  - {zone: a, count: 3}
  - {zone: b, count: 3}
  - {zone: c, count: 3}
vms:
  - {name: world, count: 45, dirty_rate: 400MiB/s, working_set: 0.4, dirty_skew: 0.3, content: {zero: 0, compressible: 0, random: 1}}
warmup: 10s
duration: 35s
events:
  - {at: 0s, action: revoke, hosts: {zone: a, count: 2, role: vm_owner}, notice: 60s}
  - {at: 4s, action: set_load, vms: world, dirty_rate: 4000MiB/s}
expect: {min_live_fraction: 1.0, max_evacuation_ratio: 1.3, max_pause_p99: 200ms, max_latency_p99: 200ms, max_refused_placements: 0}
