# A small cluster without events.
name: steady
scale: 256
hosts:
  - {zone: a, count: 1, memory: 8GiB}
  - {zone: b, count: 1, memory: 8GiB}
  - {zone: c, count: 1, memory: 8GiB}
vms:
  - {name: lobby, count: 3, memory: 2GiB, connections: 5000, disk_used: 64MiB}
warmup: 1s
duration: 2s
