# A zone partition and a freeze outlast a failover timeout of 30 s. The old guests then meet the fences.
name: partition-fencing
scale: 256
hosts:
  - {zone: a, count: 3}
  - {zone: b, count: 3}
  - {zone: c, count: 3}
vms:
  - {name: lobby, count: 45, failover_timeout: 30s}
warmup: 20s
duration: 140s
events:
  - {at: 0s, action: partition, hosts: {zone: b}, for: 45s, one_way: true}
  - {at: 75s, action: pause, hosts: {count: 1, role: vm_owner, vm: lobby-0}, for: 40s}
expect: {max_restart_time: 36s}
