# Half of the memory that the evacuees need is missing until 60 s after the deadline. Every VM keeps its memory: those of
# the lowest priority are suspended, and resume on the new hosts.
name: late-capacity
scale: 256
hosts:
  - {zone: a, count: 3, memory: 40GiB}
  - {zone: b, count: 3, memory: 40GiB}
  - {zone: c, count: 3, memory: 40GiB}
vms:
  - {name: batch, count: 10, memory: 8GiB}
  - {name: broker, count: 26, memory: 8GiB, priority: 5}
warmup: 20s
duration: 130s
events:
  - {at: 0s, action: revoke, hosts: {zone: a, count: 3}, notice: 40s}
  - {at: 100s, action: add_hosts, zone: a, count: 2, memory: 40GiB}
expect: {min_memory_kept_fraction: 1.0, min_live_fraction_of: {broker: 1.0}}
