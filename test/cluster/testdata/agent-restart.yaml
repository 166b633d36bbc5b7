# All agents are killed and restarted during a post-copy, and again after it.
name: agent-restart
address_pools: false
scale: 256
hosts:
  - {zone: a, count: 2, memory: 64GiB}
  - {zone: b, count: 2, memory: 64GiB}
  - {zone: c, count: 2, memory: 64GiB}
vms:
  - {name: world, count: 1, memory: 8GiB, dirty_rate: 6GiB/s, working_set: 0.8, dirty_skew: 0, content: {zero: 0.1, compressible: 0, random: 0.9}, disk_used: 64MiB}
  - {name: ledger, count: 3, memory: 2GiB, disk_write_rate: 5000, disk_used: 64MiB}
warmup: 3s
duration: 18s
events:
  - {at: 0s, action: revoke, hosts: {role: vm_owner, vm: world-0}, notice: 120s}
  - {at: 0s, action: restart_agent, hosts: {role: any}, when: postcopy}
  - {at: 14s, action: restart_agent, hosts: {role: any}}
# max_pause_p99: the guest waits for its missing pages while both agents restart.
expect: {min_live_fraction: 1.0, max_pause_p99: 30s}
