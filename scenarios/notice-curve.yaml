# The hosts and guests of short-notice-heaps in a fleet of nine. One host after another gets a shorter notice, and the
# report has the lost VMs of each. The hosts expect 30 s throughout, so the last notice must lose VMs.
name: notice-curve
scale: 256
expected_notice: 30s
hosts:
  - {zone: a, count: 3, link: 10Gbit}
  - {zone: b, count: 3, link: 10Gbit}
  - {zone: c, count: 3, link: 10Gbit}
vms:
  - {name: lobby, count: 86, working_set: 0.6, dirty_skew: 0.3, write_size: 64B..512B}
  - {name: chat, count: 43, working_set: 0.6, dirty_skew: 0.3, write_size: 64B..512B, dirty_rate: 2MiB/s..30MiB/s, request_skew: 1.3}
warmup: 600s
duration: 275s
events:
  - {at: 0s, action: revoke, hosts: {zone: a, count: 1}, notice: 60s}
  - {at: 70s, action: add_hosts, zone: a, count: 1, link: 10Gbit}
  - {at: 90s, action: revoke, hosts: {zone: b, count: 1}, notice: 30s}
  - {at: 130s, action: add_hosts, zone: b, count: 1, link: 10Gbit}
  - {at: 165s, action: revoke, hosts: {zone: c, count: 1}, notice: 20s}
  - {at: 195s, action: add_hosts, zone: c, count: 1, link: 10Gbit}
  - {at: 240s, action: revoke, hosts: {role: vm_owner, vm: lobby-0}, notice: 10s}
