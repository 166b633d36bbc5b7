# The VMs ask for more memory than the hosts have, so a correct cluster refuses some.
name: oversubscribed
scale: 256
hosts:
  - {zone: a, count: 1, memory: 8GiB}
  - {zone: b, count: 1, memory: 8GiB}
  - {zone: c, count: 1, memory: 8GiB}
vms:
  - {name: lobby, count: 8, memory: 4GiB, connections: 5000, disk_used: 64MiB}
warmup: 1s
duration: 2s
