# The target of a migration crashes at the cutover, and the VM moves live to another host.
# Other VMs may have reached that target already, so only chat-0 must stay live.
name: target-crash
address_pools: false
scale: 256
hosts:
  - {zone: a, count: 2, memory: 64GiB}
  - {zone: b, count: 2, memory: 64GiB}
  - {zone: c, count: 2, memory: 64GiB}
vms:
  - {name: chat, count: 1, memory: 2GiB, disk_write_rate: 2000, connections: 5000, disk_used: 64MiB}
  - {name: lobby, count: 5, memory: 2GiB, disk_write_rate: 2000, connections: 5000, disk_used: 64MiB}
warmup: 2s
duration: 15s
events:
  - {at: 0s, action: revoke, hosts: {count: 1, role: vm_owner, vm: chat-0}, notice: 120s}
  - {at: 0s, action: crash, hosts: {count: 1, role: migration_target, vm: chat-0}, when: cutover}
# max_pause_p99: the guest stays parked until its source has noticed the crash and aborted.
expect: {min_live_fraction_of: {chat: 1.0}, max_pause_p99: 30s, max_restart_time: 60s}
