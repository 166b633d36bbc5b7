# Unscaled, with default settings. Links of three rates, several VMs on each host, and a busy 16 GiB VM
# that gets a second notice 45 s after its first. A host with each link rate is revoked afterwards.
name: real-size-mixed
scale: 1
hosts:
  - {zone: a, count: 2, memory: 40GiB, disk: 2TiB, link: 10Gbit}
  - {zone: b, count: 2, memory: 40GiB, disk: 2TiB, link: 15Gbit}
  - {zone: c, count: 2, memory: 40GiB, disk: 2TiB, link: 25Gbit}
vms:
  - {name: lobby, count: 20, memory: 1GiB, dirty_rate: 2MiB/s..10MiB/s, connections: 200..600, request_rate: 200, disk_used: 32MiB, disk_write_rate: 10}
  - {name: chat, count: 1, memory: 16GiB, dirty_rate: 150MiB/s, connections: 20000, request_rate: 20000, payload: 64B..2KiB, disk_used: 512MiB, content: {zero: 0, compressible: 0, random: 1}}
warmup: 60s
duration: 120s
events:
  - {at: 0s, action: revoke, hosts: {count: 1, role: vm_owner, vm: chat-0}, notice: 30s}
  - {at: 20s, action: add_hosts, zone: a, count: 1, memory: 40GiB, disk: 2TiB, link: 10Gbit}
  - {at: 20s, action: add_hosts, zone: b, count: 1, memory: 40GiB, disk: 2TiB, link: 15Gbit}
  - {at: 20s, action: add_hosts, zone: c, count: 1, memory: 40GiB, disk: 2TiB, link: 25Gbit}
  - {at: 45s, action: revoke, hosts: {count: 1, role: vm_owner, vm: chat-0}, notice: 30s}
  - {at: 60s, action: add_hosts, zone: a, count: 1, memory: 40GiB, disk: 2TiB, link: 10Gbit}
  - {at: 75s, action: revoke, hosts: {zone: a, count: 1, role: vm_owner}, notice: 30s}
  - {at: 85s, action: revoke, hosts: {zone: b, count: 1, role: vm_owner}, notice: 30s}
  - {at: 95s, action: revoke, hosts: {zone: c, count: 1, role: vm_owner}, notice: 30s}
expect: {min_live_fraction: 1.0, max_pause_p99: 50ms, max_latency_p99: 50ms}
