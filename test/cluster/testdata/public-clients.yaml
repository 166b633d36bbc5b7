# Clients use published ports while a gateway freezes, an owner freezes past its failover, and another is revoked.
name: public-clients
scale: 256
public_clients: true
hosts:
  - {zone: a, count: 2, memory: 64GiB}
  - {zone: b, count: 2, memory: 64GiB}
  - {zone: c, count: 2, memory: 64GiB}
vms:
  - {name: lobby, count: 6, memory: 2GiB, request_rate: 10000, connections: 5000, disk_used: 64MiB}
warmup: 2s
duration: 34s
events:
  - {at: 0s, action: pause, hosts: {count: 1, role: gateway}, for: 6s}
  - {at: 8s, action: pause, hosts: {count: 1, role: vm_owner, vm: lobby-0}, for: 12s}
  - {at: 24s, action: revoke, hosts: {count: 1, role: vm_owner, vm: lobby-1}, notice: 10s}
expect: {min_live_fraction: 1.0, max_restart_time: 60s, max_refused_placements: 0}
