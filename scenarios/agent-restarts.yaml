# Agents are killed, and their guests are not. restart_agent excuses no restart and no broken connection.
name: agent-restarts
scale: 256
hosts:
  - {zone: a, count: 5, memory: 96GiB}
  - {zone: b, count: 5, memory: 96GiB}
  - {zone: c, count: 5, memory: 96GiB}
vms:
  - {name: lobby, count: 12, memory: 2GiB..4GiB}
  - {name: ledger, count: 6, memory: 2GiB, disk_write_rate: 5000}
  - {name: world, count: 6, memory: 16GiB, dirty_rate: 6GiB/s, working_set: 0.8, dirty_skew: 0}
warmup: 8s
duration: 130s
events:
  - {at: 0s, action: restart_agent, hosts: {role: vm_owner, vm: ledger-0}}
  - {at: 6s, action: restart_agent, hosts: {role: any}}
  # Each end of a migration in each phase, and then all agents in each phase.
  - {at: 16s, action: revoke, hosts: {role: vm_owner, vm: world-0}, notice: 110s}
  - {at: 16s, action: restart_agent, hosts: {count: 1, role: migration_source, vm: world-0}, when: precopy}
  - {at: 16s, action: restart_agent, hosts: {count: 1, role: migration_target, vm: world-0}, when: postcopy}
  - {at: 34s, action: revoke, hosts: {role: vm_owner, vm: world-1}, notice: 90s}
  - {at: 34s, action: restart_agent, hosts: {count: 1, role: migration_target, vm: world-1}, when: precopy}
  - {at: 34s, action: restart_agent, hosts: {count: 1, role: migration_source, vm: world-1}, when: postcopy}
  - {at: 52s, action: revoke, hosts: {role: vm_owner, vm: world-2}, notice: 75s}
  - {at: 52s, action: restart_agent, hosts: {count: 1, role: migration_source, vm: world-2}, when: cutover}
  - {at: 66s, action: revoke, hosts: {role: vm_owner, vm: world-3}, notice: 60s}
  - {at: 66s, action: restart_agent, hosts: {count: 1, role: migration_target, vm: world-3}, when: cutover}
  - {at: 80s, action: revoke, hosts: {role: vm_owner, vm: world-4}, notice: 45s}
  - {at: 80s, action: restart_agent, hosts: {role: any}, when: postcopy}
  # An agent that stays away loses its VMs to a fenced failover.
  - {at: 110s, action: kill_agent, hosts: {role: vm_owner, vm: ledger-1}, for: 12s}
expect: {min_live_fraction: 1.0, max_restart_time: 10s, max_refused_placements: 0}
