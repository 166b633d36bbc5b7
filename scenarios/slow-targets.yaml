# Both fast hosts are revoked, so every target is slower than its source. VMs have 2 to 48 GiB.
name: slow-targets
scale: 256
standby: false
hosts:
  - {zone: a, count: 2, memory: 256GiB, link: 40Gbit}
  - {zone: b, count: 4, memory: 256GiB, link: 25Gbit}
  - {zone: c, count: 4, memory: 256GiB, link: 25Gbit}
vms:
  - {name: world, count: 10, memory: 32GiB..48GiB, content: {zero: 0, compressible: 0, random: 1}}
  - {name: lobby, count: 50, memory: 2GiB..8GiB, content: {zero: 0, compressible: 0, random: 1}}
warmup: 10s
duration: 35s
events:
  - {at: 0s, action: revoke, hosts: {zone: a, count: 2}, notice: 60s}
expect: {min_live_fraction: 1.0, max_evacuation_ratio: 1.25, max_pause_p99: 100ms, max_latency_p99: 100ms, max_refused_placements: 0}
