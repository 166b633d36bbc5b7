# VMs with a failover timeout of 30 s wait out a zone partition of 20 s: the limit on restarts is shorter than
# any restart. partition-fencing.yaml has the faults that outlast the timeout.
name: partition-timeout
scale: 256
hosts:
  - {zone: a, count: 3}
  - {zone: b, count: 3}
  - {zone: c, count: 3}
vms:
  - {name: lobby, count: 45, failover_timeout: 30s}
warmup: 20s
duration: 90s
events:
  - {at: 0s, action: partition, hosts: {zone: b}, for: 20s}
expect: {max_restart_time: 1ms}
