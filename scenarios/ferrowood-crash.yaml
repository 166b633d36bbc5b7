# Forty hosts of one zone of the ferrowood fleet crash without notice.
name: ferrowood-crash
scale: 256
zone_rtt: 2ms
gateways: 12
max_datagram_rate: 24000
hosts:
  - {zone: a, count: 134}
  - {zone: b, count: 133}
  - {zone: c, count: 133}
vms:
  - {name: lobby, count: 3800}
  - {name: chat, count: 1900, dirty_rate: 2MiB/s..30MiB/s, request_skew: 1.3}
  - {name: broker, count: 240, memory: 4GiB..8GiB, priority: 5, connection_churn: 0.05, request_rate: 12000, disk_write_rate: 1000}
  - {name: world, count: 60, memory: 16GiB, dirty_rate: 4GiB/s, working_set: 0.2, dirty_skew: 0.3, connections: 20000}
warmup: 20s
duration: 30s
events:
  - {at: 0s, action: crash, hosts: {zone: a, count: 40}}
expect: {max_restart_time: 20s, max_refused_placements: 0}
