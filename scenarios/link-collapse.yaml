# Links fall to a tenth in mid-transfer, and the agents are not told: first a target's, then a source's.
name: link-collapse
scale: 256
standby: false
hosts:
  - {zone: a, count: 3}
  - {zone: b, count: 3}
  - {zone: c, count: 3}
vms:
  - {name: lobby, count: 27, memory: 12GiB..16GiB, content: {zero: 0, compressible: 0, random: 1}}
warmup: 10s
duration: 60s
events:
  - {at: 0s, action: revoke, hosts: {zone: a, count: 1, role: vm_owner}, notice: 60s}
  - {at: 1s, action: set_link, hosts: {count: 1, role: migration_target}, when: precopy, link: 2500Mbit, for: 28s}
  - {at: 30s, id: second, action: revoke, hosts: {zone: b, count: 1, role: vm_owner}, notice: 60s}
  - {at: 32s, action: set_link, hosts: {event: second}, link: 2500Mbit, for: 6s}
expect: {min_live_fraction: 1.0, max_evacuation_ratio: 1.25, max_pause_p99: 100ms, max_refused_placements: 0}
