#!/usr/bin/env bash
# The two hosts of zone a lose their TCP connections to the other agents, but UDP passes. vm-1 runs in zone a, and two of its
# three disk replicas and three of its five voters are outside it. Expected: the VM serves again within 90 s, here or elsewhere.
# CONTROL=1 drops every packet between zone a and the other agents, UDP too.
source "$(dirname "$0")/../harness/harness.sh" || exit 2

start_zone_cluster a b c a b c
create_vm_with_value vm-1
[ "$(get_vm_host vm-1)" = a-1 ] || evac vm migrate vm-1 --to a-1 >/dev/null 2>&1 || abort_setup "evac vm migrate vm-1"
evac vm show vm-1 | grep -E '^(Host|Disk replica|Group vm)'
protocol_match="ip protocol tcp"
is_control && protocol_match=
for index in 1 4; do drop_packets "$index" "ip saddr { 10.99.0.2, 10.99.0.3, 10.99.0.5, 10.99.0.6 } $protocol_match"; done
for index in 2 3 5 6; do drop_packets "$index" "ip saddr { 10.99.0.1, 10.99.0.4 } $protocol_match"; done
export EVAC_SERVER=10.99.0.3
wait_until 100 has_no_failing_vm && report_success "vm-1 writes its disk again, on $(get_vm_host vm-1)"
print_status
evac vm show vm-1 --timeout 5s | grep -E '^(State|Host|Disk replica|Group vm)'
report_bug "vm-1 has completed no disk write for 100 s, and is not restarted elsewhere"
