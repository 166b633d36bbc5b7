# Unscaled. Compare stationary_disk_write_ms with that of a run with --object-store=false.
name: checkpoint-cost
scale: 1
object_store: true
hosts:
  - {zone: a, count: 1}
  - {zone: b, count: 1}
  - {zone: c, count: 1}
vms:
  - {name: ledger, count: 1, memory: 256MiB, disk_used: 2GiB, disk_write_rate: 5000}
warmup: 10s
duration: 40s
