#!/usr/bin/env bash
# Zones a and b cannot open TCP connections to each other, as behind a firewall rule that lacks TCP. Both reach zone c. Host c-3
# then crashes, while c-6 still reaches everybody. Expected: c-6 relays, and the VMs of c-3 restart elsewhere.
# CONTROL=1 drops every packet between the two zones, UDP too.
source "$(dirname "$0")/../harness/harness.sh" || exit 2

start_zone_cluster a b c a b
for index in 1 2 3 4; do
	create_vm_with_value "vm-$index"
	[ "$(get_vm_host "vm-$index")" = c-3 ] || evac vm migrate "vm-$index" --to c-3 >/dev/null 2>&1 || abort_setup "evac vm migrate vm-$index"
done
start_zone_host 6 c
wait_until 60 has_ready_agents 6 && wait_until 60 evac status --check || abort_setup "expected 6 ready agents"
protocol_match="ip protocol tcp"
is_control && protocol_match=
for index in 1 4; do drop_packets "$index" "ip saddr { 10.99.0.2, 10.99.0.5 } $protocol_match"; done
for index in 2 5; do drop_packets "$index" "ip saddr { 10.99.0.1, 10.99.0.4 } $protocol_match"; done
export EVAC_SERVER=10.99.0.6
sleep 15
for index in 1 2 3 4; do evac vm show "vm-$index" --timeout 5s | grep '^Group vm'; done
log_step "c-3 crashes"
power_off_host 3
wait_until 90 has_no_failing_vm && report_success "all VMs have restarted beside the partition"
print_status
evac vm list --timeout 10s 2>&1
report_bug "the VMs $(list_failing_vms 5) are down 90 s after the crash of c-3, although c-6 reaches every host"
