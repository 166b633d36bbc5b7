# The faults of host-pools in three minutes.
name: host-pools-short
scale: 256
hosts:
  - {zone: a, count: 1, memory: 1GiB, disk: 1GiB, lifecycle: on-demand}
  - {zone: b, count: 1, memory: 1GiB, disk: 1GiB, lifecycle: on-demand}
  - {zone: c, count: 1, memory: 1GiB, disk: 1GiB, lifecycle: on-demand}
host_pool:
  memory: 16GiB
  min_hosts: 5
  max_hosts: 14
  max_on_demand_hosts: 8
  wave_hosts: 2
  fallback_after: 5s
  return_to_spot_after: 20s
  consolidate_after: 10s
  skip_failed_for: 10s
  launch_delay: 3s
  list_delay: 5s
  lost_responses: 0.2
  spot_lifetime: 60s
  notice: 30s
vms:
  - {name: lobby, count: 12, memory: 4GiB, disk_used: 256MiB, dirty_rate: 10MiB/s, connections: 1000, request_rate: 2560}
warmup: 10s
duration: 3m
events:
  - {at: 40s, action: empty_spot, for: 40s}
  - {at: 100s, action: crash_controller, for: 30s}
expect: {min_live_fraction: 1.0, max_refused_placements: 0}
