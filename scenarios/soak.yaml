# Endurance, 45 minutes. Every 100 s all spot hosts of one zone are revoked and replaced, and 65 s
# later a host of the next zone crashes and is replaced. The on-demand hosts and the gateways run
# throughout, so any growth shows in them. They have too little memory to attract the VMs.
name: soak
scale: 1024
hosts:
  - {zone: a, count: 3}
  - {zone: b, count: 3}
  - {zone: c, count: 3}
  - {zone: d, count: 2, memory: 48GiB, lifecycle: on-demand}
vms:
  - name: lobby
    count: 30
    memory: 4GiB..8GiB
    disk: 4GiB
    disk_used: 2GiB
    disk_write_rate: 2000
    connections: 5000..20000
    request_rate: 10000
warmup: 30s
duration: 2700s
events:
  - {at: 0s, action: revoke, hosts: {zone: a}, notice: 60s}
  - {at: 2s, action: add_hosts, zone: a, count: 3}
  - {at: 65s, action: crash, hosts: {zone: b, count: 1}}
  - {at: 70s, action: add_hosts, zone: b, count: 1}
  - {at: 100s, action: revoke, hosts: {zone: b}, notice: 60s}
  - {at: 102s, action: add_hosts, zone: b, count: 3}
  - {at: 165s, action: crash, hosts: {zone: c, count: 1}}
  - {at: 170s, action: add_hosts, zone: c, count: 1}
  - {at: 200s, action: revoke, hosts: {zone: c}, notice: 60s}
  - {at: 202s, action: add_hosts, zone: c, count: 3}
  - {at: 265s, action: crash, hosts: {zone: a, count: 1}}
  - {at: 270s, action: add_hosts, zone: a, count: 1}
  - {at: 300s, action: revoke, hosts: {zone: a}, notice: 60s}
  - {at: 302s, action: add_hosts, zone: a, count: 3}
  - {at: 365s, action: crash, hosts: {zone: b, count: 1}}
  - {at: 370s, action: add_hosts, zone: b, count: 1}
  - {at: 400s, action: revoke, hosts: {zone: b}, notice: 60s}
  - {at: 402s, action: add_hosts, zone: b, count: 3}
  - {at: 465s, action: crash, hosts: {zone: c, count: 1}}
  - {at: 470s, action: add_hosts, zone: c, count: 1}
  - {at: 500s, action: revoke, hosts: {zone: c}, notice: 60s}
  - {at: 502s, action: add_hosts, zone: c, count: 3}
  - {at: 565s, action: crash, hosts: {zone: a, count: 1}}
  - {at: 570s, action: add_hosts, zone: a, count: 1}
  - {at: 600s, action: revoke, hosts: {zone: a}, notice: 60s}
  - {at: 602s, action: add_hosts, zone: a, count: 3}
  - {at: 665s, action: crash, hosts: {zone: b, count: 1}}
  - {at: 670s, action: add_hosts, zone: b, count: 1}
  - {at: 700s, action: revoke, hosts: {zone: b}, notice: 60s}
  - {at: 702s, action: add_hosts, zone: b, count: 3}
  - {at: 765s, action: crash, hosts: {zone: c, count: 1}}
  - {at: 770s, action: add_hosts, zone: c, count: 1}
  - {at: 800s, action: revoke, hosts: {zone: c}, notice: 60s}
  - {at: 802s, action: add_hosts, zone: c, count: 3}
  - {at: 865s, action: crash, hosts: {zone: a, count: 1}}
  - {at: 870s, action: add_hosts, zone: a, count: 1}
  - {at: 900s, action: revoke, hosts: {zone: a}, notice: 60s}
  - {at: 902s, action: add_hosts, zone: a, count: 3}
  - {at: 965s, action: crash, hosts: {zone: b, count: 1}}
  - {at: 970s, action: add_hosts, zone: b, count: 1}
  - {at: 1000s, action: revoke, hosts: {zone: b}, notice: 60s}
  - {at: 1002s, action: add_hosts, zone: b, count: 3}
  - {at: 1065s, action: crash, hosts: {zone: c, count: 1}}
  - {at: 1070s, action: add_hosts, zone: c, count: 1}
  - {at: 1100s, action: revoke, hosts: {zone: c}, notice: 60s}
  - {at: 1102s, action: add_hosts, zone: c, count: 3}
  - {at: 1165s, action: crash, hosts: {zone: a, count: 1}}
  - {at: 1170s, action: add_hosts, zone: a, count: 1}
  - {at: 1200s, action: revoke, hosts: {zone: a}, notice: 60s}
  - {at: 1202s, action: add_hosts, zone: a, count: 3}
  - {at: 1265s, action: crash, hosts: {zone: b, count: 1}}
  - {at: 1270s, action: add_hosts, zone: b, count: 1}
  - {at: 1300s, action: revoke, hosts: {zone: b}, notice: 60s}
  - {at: 1302s, action: add_hosts, zone: b, count: 3}
  - {at: 1365s, action: crash, hosts: {zone: c, count: 1}}
  - {at: 1370s, action: add_hosts, zone: c, count: 1}
  - {at: 1400s, action: revoke, hosts: {zone: c}, notice: 60s}
  - {at: 1402s, action: add_hosts, zone: c, count: 3}
  - {at: 1465s, action: crash, hosts: {zone: a, count: 1}}
  - {at: 1470s, action: add_hosts, zone: a, count: 1}
  - {at: 1500s, action: revoke, hosts: {zone: a}, notice: 60s}
  - {at: 1502s, action: add_hosts, zone: a, count: 3}
  - {at: 1565s, action: crash, hosts: {zone: b, count: 1}}
  - {at: 1570s, action: add_hosts, zone: b, count: 1}
  - {at: 1600s, action: revoke, hosts: {zone: b}, notice: 60s}
  - {at: 1602s, action: add_hosts, zone: b, count: 3}
  - {at: 1665s, action: crash, hosts: {zone: c, count: 1}}
  - {at: 1670s, action: add_hosts, zone: c, count: 1}
  - {at: 1700s, action: revoke, hosts: {zone: c}, notice: 60s}
  - {at: 1702s, action: add_hosts, zone: c, count: 3}
  - {at: 1765s, action: crash, hosts: {zone: a, count: 1}}
  - {at: 1770s, action: add_hosts, zone: a, count: 1}
  - {at: 1800s, action: revoke, hosts: {zone: a}, notice: 60s}
  - {at: 1802s, action: add_hosts, zone: a, count: 3}
  - {at: 1865s, action: crash, hosts: {zone: b, count: 1}}
  - {at: 1870s, action: add_hosts, zone: b, count: 1}
  - {at: 1900s, action: revoke, hosts: {zone: b}, notice: 60s}
  - {at: 1902s, action: add_hosts, zone: b, count: 3}
  - {at: 1965s, action: crash, hosts: {zone: c, count: 1}}
  - {at: 1970s, action: add_hosts, zone: c, count: 1}
  - {at: 2000s, action: revoke, hosts: {zone: c}, notice: 60s}
  - {at: 2002s, action: add_hosts, zone: c, count: 3}
  - {at: 2065s, action: crash, hosts: {zone: a, count: 1}}
  - {at: 2070s, action: add_hosts, zone: a, count: 1}
  - {at: 2100s, action: revoke, hosts: {zone: a}, notice: 60s}
  - {at: 2102s, action: add_hosts, zone: a, count: 3}
  - {at: 2165s, action: crash, hosts: {zone: b, count: 1}}
  - {at: 2170s, action: add_hosts, zone: b, count: 1}
  - {at: 2200s, action: revoke, hosts: {zone: b}, notice: 60s}
  - {at: 2202s, action: add_hosts, zone: b, count: 3}
  - {at: 2265s, action: crash, hosts: {zone: c, count: 1}}
  - {at: 2270s, action: add_hosts, zone: c, count: 1}
  - {at: 2300s, action: revoke, hosts: {zone: c}, notice: 60s}
  - {at: 2302s, action: add_hosts, zone: c, count: 3}
  - {at: 2365s, action: crash, hosts: {zone: a, count: 1}}
  - {at: 2370s, action: add_hosts, zone: a, count: 1}
  - {at: 2400s, action: revoke, hosts: {zone: a}, notice: 60s}
  - {at: 2402s, action: add_hosts, zone: a, count: 3}
  - {at: 2465s, action: crash, hosts: {zone: b, count: 1}}
  - {at: 2470s, action: add_hosts, zone: b, count: 1}
  - {at: 2500s, action: revoke, hosts: {zone: b}, notice: 60s}
  - {at: 2502s, action: add_hosts, zone: b, count: 3}
  - {at: 2565s, action: crash, hosts: {zone: c, count: 1}}
  - {at: 2570s, action: add_hosts, zone: c, count: 1}
  - {at: 2600s, action: revoke, hosts: {zone: c}, notice: 60s}
  - {at: 2602s, action: add_hosts, zone: c, count: 3}
  - {at: 2665s, action: crash, hosts: {zone: a, count: 1}}
  - {at: 2670s, action: add_hosts, zone: a, count: 1}
expect: {min_live_fraction: 1.0, max_restart_time: 20s, max_refused_placements: 0}
