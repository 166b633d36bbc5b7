# Unscaled, without a notice: what the refresh of standby copies costs. One host is an eighteenth of those of
# short-notice-heaps in memory, page writes and link. The others have no memory to spare, so both copies are files.
# Compare the agents' CPU time, quiet_latency_p99_ms and stationary_disk_write_ms with a run with --no-standby.
name: refresh-cost
scale: 1
expected_notice: 30s
gateways: 1
hosts:
  - {zone: a, count: 1, memory: 11GiB, link: 560Mbit}
  - {zone: a, count: 2, memory: 2GiB, link: 560Mbit}
vms:
  - {name: chat, count: 2, memory: 4GiB, working_set: 0.6, dirty_skew: 0.3, dirty_rate: 14MiB/s, write_size: 64B..512B, connections: 2000, request_rate: 1000, disk_used: 64MiB}
warmup: 720s
duration: 240s
