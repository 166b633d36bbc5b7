# Two zones are cut from each other and use relays in the third, beside a revocation and a crash.
name: zone-cut
hosts:
  - {zone: a, count: 3, memory: 64GiB}
  - {zone: b, count: 3, memory: 64GiB}
  - {zone: c, count: 3, memory: 64GiB}
vms:
  - {name: lobby, count: 18, memory: 2GiB..4GiB, disk_write_rate: 1000}
warmup: 15s
duration: 70s
events:
  - {at: 0s, action: cut_pair, hosts: {zone: b}, peers: {zone: c}, for: 60s}
  - {at: 10s, action: revoke, hosts: {zone: b, count: 1, role: vm_owner}, notice: 25s}
  - {at: 40s, action: crash, hosts: {zone: a, count: 1, role: vm_owner}}
expect: {min_live_fraction: 1.0, max_avoidable_restarts: 0, max_detection_time: 10s, max_restart_time: 10s}
