#!/usr/bin/env bash
# The three hosts of a cluster get a notice of 40 s, a-1 last, and three replacements join. a-1 cannot open TCP connections to
# the replacements, but b-2 and c-3 reach every host. Expected: the votes and the disks move to the replacements,
# and every acknowledged write can be read after the deadline. CONTROL=1 drops every packet on those paths, UDP too.
source "$(dirname "$0")/../harness/harness.sh" || exit 2

start_zone_cluster a b c
for index in 1 2 3 4; do create_vm_with_value "vm-$index"; done
protocol_match="ip protocol tcp"
is_control && protocol_match=
drop_packets 1 "ip saddr 10.99.0.4-10.99.0.6 $protocol_match"
deadline=$((SECONDS + 40))
for name in b-2 c-3 a-1; do
	evac host revoke "$name" --notice 40s --wait none >/dev/null 2>&1 || abort_setup "evac host revoke $name"
	[ "$name" = c-3 ] && sleep 1
done
start_zone_host 4 a
start_zone_host 5 b
start_zone_host 6 c
export EVAC_SERVER=10.99.0.5
wait_until 20 has_ready_agents 3 || abort_setup "expected 3 ready replacements"
sleep $((deadline - SECONDS - 3))
for index in 1 2 3 4; do evac vm show "vm-$index" --timeout 1s 2>&1 | grep '^Group vm' & done
sleep 5
log_step "the deadlines have passed"
for index in 1 2 3; do power_off_host "$index"; done
if wait_until 60 has_no_failing_vm && evac vm list --timeout 20s >/dev/null; then
	report_success "all VMs and the catalog have moved to the replacements"
fi
print_status
evac recover --accept-data-loss --timeout 60s 2>&1 | cut -c 1-200
wait_until 30 has_no_failing_vm && report_bug "the cluster needed evac recover after notices alone"
evac vm list --timeout 10s
report_bug "the VMs $(list_failing_vms 5) are lost after notices alone, and evac recover does not bring them back"
