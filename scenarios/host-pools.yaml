# Half an hour without an operator. Spot hosts last about five minutes, spot capacity is empty for five minutes, and the
# leading controller crashes during a launch. The on-demand hosts are the controllers, and no VM fits on them.
name: host-pools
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
  return_to_spot_after: 2m
  consolidate_after: 1m
  skip_failed_for: 1m
  launch_delay: 15s
  list_delay: 10s
  lost_responses: 0.2
  spot_lifetime: 4m
  notice: 60s
vms:
  - {name: lobby, count: 12, memory: 4GiB, disk_used: 256MiB, dirty_rate: 10MiB/s, connections: 1000, request_rate: 2560}
warmup: 10s
duration: 30m
events:
  - {at: 8m, action: empty_spot, for: 5m}
  - {at: 20m, action: crash_controller, for: 2m}
# The VMs and the headroom need five hosts, and each of those is replaced at least three times.
expect: {min_live_fraction: 1.0, max_refused_placements: 0, min_prompt_launches: 15, min_on_demand_launches: 1, max_final_hosts: 5}
