# The source crashes during post-copy, so the VM must restart from its disk.
name: postcopy-source-lost
scale: 256
hosts:
  - {zone: a, count: 2, memory: 64GiB}
  - {zone: b, count: 2, memory: 64GiB}
  - {zone: c, count: 2, memory: 64GiB}
standby: false
vms:
  - {name: world, count: 1, memory: 8GiB, dirty_rate: 6GiB/s, working_set: 0.8, dirty_skew: 0, content: {zero: 0, compressible: 0, random: 1}, connections: 5000, disk_used: 64MiB}
warmup: 3s
duration: 20s
events:
  - {at: 0s, action: revoke, hosts: {count: 1, role: vm_owner, vm: world-0}, notice: 25s}
  - {at: 0s, action: crash, hosts: {count: 1, role: migration_source}, when: postcopy}
expect: {max_restart_time: 60s}
