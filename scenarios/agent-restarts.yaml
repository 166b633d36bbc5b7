# Agents are killed, and their guests are not. restart_agent excuses no restart and no broken connection.
name: agent-restarts
scale: 256
hosts:
  - {zone: a, count: 6, memory: 96GiB}
  - {zone: b, count: 6, memory: 96GiB}
  - {zone: c, count: 6, memory: 96GiB}
vms:
  - {name: lobby, count: 12, memory: 2GiB..4GiB}
  - {name: ledger, count: 6, memory: 2GiB, disk_write_rate: 5000}
  - {name: world, count: 6, memory: 16GiB, dirty_rate: 6GiB/s, working_set: 0.8, dirty_skew: 0}
warmup: 8s
duration: 150s
events:
  # An agent that stays away loses its VMs to a fenced failover.
  - {at: 0s, action: kill_agent, hosts: {role: vm_owner, vm: ledger-1}, for: 8s}
  - {at: 12s, action: restart_agent, hosts: {role: vm_owner, vm: ledger-0}}
  - {at: 18s, action: restart_agent, hosts: {role: any}}
  # Each end of a migration in each phase.
  - {at: 26s, action: revoke, hosts: {role: vm_owner, vm: world-0}, notice: 120s}
  - {at: 26s, action: restart_agent, hosts: {count: 1, role: migration_source, vm: world-0}, when: precopy}
  - {at: 26s, action: restart_agent, hosts: {count: 1, role: migration_target, vm: world-0}, when: postcopy}
  - {at: 42s, action: revoke, hosts: {role: vm_owner, vm: world-1}, notice: 100s}
  - {at: 42s, action: restart_agent, hosts: {count: 1, role: migration_target, vm: world-1}, when: precopy}
  - {at: 42s, action: restart_agent, hosts: {count: 1, role: migration_source, vm: world-1}, when: postcopy}
  - {at: 58s, action: revoke, hosts: {role: vm_owner, vm: world-2}, notice: 90s}
  - {at: 58s, action: restart_agent, hosts: {count: 1, role: migration_source, vm: world-2}, when: cutover}
  - {at: 72s, action: revoke, hosts: {role: vm_owner, vm: world-3}, notice: 75s}
  - {at: 72s, action: restart_agent, hosts: {count: 1, role: migration_target, vm: world-3}, when: cutover}
  # All agents in each phase.
  - {at: 86s, action: revoke, hosts: {role: vm_owner, vm: world-4}, notice: 60s}
  - {at: 86s, action: restart_agent, hosts: {role: any}, when: precopy}
  - {at: 102s, action: revoke, hosts: {role: vm_owner, vm: world-5}, notice: 45s}
  - {at: 102s, action: restart_agent, hosts: {role: any}, when: cutover}
  - {at: 118s, action: revoke, hosts: {role: vm_owner, vm: world-0}, notice: 30s}
  - {at: 118s, action: restart_agent, hosts: {role: any}, when: postcopy}
# A pause that contains a restart lasts until the adoption.
expect: {min_live_fraction: 1.0, max_pause_p99: 5s, max_restart_time: 10s, max_outage_time: 10s, max_refused_placements: 0}
