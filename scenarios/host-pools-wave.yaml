# Forty hosts of a pool get their notices at once, and the controller must request as many within a second.
name: host-pools-wave
scale: 256
hosts:
  - {zone: a, count: 1, memory: 1GiB, disk: 1GiB, lifecycle: on-demand}
  - {zone: b, count: 1, memory: 1GiB, disk: 1GiB, lifecycle: on-demand}
  - {zone: c, count: 1, memory: 1GiB, disk: 1GiB, lifecycle: on-demand}
host_pool: {memory: 16GiB, min_hosts: 48, max_hosts: 90, wave_hosts: 40, launch_delay: 15s}
vms:
  - {name: lobby, count: 12, memory: 4GiB, disk_used: 256MiB, dirty_rate: 10MiB/s, connections: 1000, request_rate: 2560}
warmup: 10s
duration: 70s
events:
  - {at: 0s, action: revoke, hosts: {role: spot_host, count: 40}, notice: 60s}
expect: {min_live_fraction: 1.0, max_refused_placements: 0, min_prompt_launches: 40, max_final_hosts: 48}
