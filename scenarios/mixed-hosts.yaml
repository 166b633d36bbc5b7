# Hosts differ fourfold in memory and link rate. A fast, a medium and a slow host are revoked together.
name: mixed-hosts
scale: 256
standby: false
hosts:
  - {zone: a, count: 4, memory: 256GiB, link: 40Gbit}
  - {zone: b, count: 4, memory: 128GiB, link: 25Gbit}
  - {zone: c, count: 4, memory: 64GiB, link: 10Gbit}
vms:
  - {name: lobby, count: 60, content: {zero: 0, compressible: 0, random: 1}}
warmup: 10s
duration: 35s
events:
  - {at: 0s, action: revoke, hosts: {zone: a, count: 1, role: vm_owner}, notice: 60s}
  - {at: 0s, action: revoke, hosts: {zone: b, count: 1, role: vm_owner}, notice: 60s}
  - {at: 0s, action: revoke, hosts: {zone: c, count: 1, role: vm_owner}, notice: 60s}
expect: {min_live_fraction: 1.0, max_evacuation_ratio: 1.25, max_pause_p99: 100ms, max_latency_p99: 100ms, max_refused_placements: 0}
