# A guest dirties its pages faster than the link can carry them.
name: postcopy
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
  - {at: 0s, action: revoke, hosts: {count: 1, role: vm_owner, vm: world-0}, notice: 120s}
  # The failpoint of this event makes a post-copy certain. On a busy machine the guest would only be throttled.
  - {at: 0s, action: set_link, hosts: {count: 1, role: migration_source}, when: postcopy, link: 25Gbit, for: 1s}
# max_pause_p99: each page fault takes several thread switches, which wait for the CPUs of other tests.
# Up to six clusters share the machine and its disk, so BenchmarkPause checks the promise.
expect: {min_live_fraction: 1.0, max_pause_p99: 30s}
