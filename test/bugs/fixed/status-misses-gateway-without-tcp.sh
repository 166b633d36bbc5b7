#!/usr/bin/env bash
# The gateway loses TCP to zones a and b; UDP passes. Expected: evac status, asked in zone c, reports it and fails --check.
source "$(dirname "$0")/../harness/harness.sh" || exit 2

start_zone_cluster a b c a b c
for index in 1 2 3 4 5 6; do create_vm_with_value "vm-$index"; done
for index in 1 2 4 5; do drop_packets "$index" "ip saddr 10.99.0.100 ip protocol tcp"; done
export EVAC_SERVER=10.99.0.3
is_reported() { print_status >status.txt; grep -q 'vm_unavailable (critical)' status.txt && grep -q gateways_unreachable status.txt; }
start_time=$SECONDS
wait_until 60 is_reported || { print_status; report_bug "the outage is not reported after 60 s"; }
cat status.txt
duration=$((SECONDS - start_time))
heal_network
wait_until 60 has_no_failing_vm && wait_until 60 evac status --check || report_bug "the cluster has not recovered"
report_success "reported after $duration s"
