# The hosts and guests of short-notice-heaps in a fleet of nine. A whole zone is revoked, so that only the cold copies
# in other zones survive. Two new hosts supply the memory that the others lack.
name: whole-zone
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
duration: 135s
events:
  - {at: 0s, action: add_hosts, zone: a, count: 1, link: 10Gbit}
  - {at: 0s, action: add_hosts, zone: c, count: 1, link: 10Gbit}
  - {at: 5s, action: revoke, hosts: {zone: b, count: 3}, notice: 120s}
expect: {min_live_fraction: 1.0}
