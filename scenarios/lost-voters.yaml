# Restarts beside a host that is gone for good. Groups of five voters recover without an operator.
name: lost-voters
scale: 256
hosts:
  - {zone: a, count: 3}
  - {zone: b, count: 3}
  - {zone: c, count: 3}
vms:
  - {name: lobby, count: 20}
warmup: 5s
duration: 60s
events:
  - {at: 0s, action: crash, hosts: {zone: a, count: 1, role: vm_owner}}
  - {at: 2500ms, id: restarted, action: crash, hosts: {zone: b, count: 1, role: vm_owner}}
  - {at: 3s, action: restart, hosts: {event: restarted}, disk: stale}
  # A power loss, from which one host of zone c does not return.
  - {at: 30s, action: crash, hosts: {zone: c, count: 1}}
  - {at: 30s, id: zone-a, action: crash, hosts: {zone: a}}
  - {at: 30s, id: zone-b, action: crash, hosts: {zone: b}}
  - {at: 30s, id: zone-c, action: crash, hosts: {zone: c}}
  - {at: 31s, action: restart, hosts: {event: zone-a}}
  - {at: 31s, action: restart, hosts: {event: zone-b}}
  - {at: 31s, action: restart, hosts: {event: zone-c}}
expect: {max_restart_time: 15s, max_refused_placements: 0}
