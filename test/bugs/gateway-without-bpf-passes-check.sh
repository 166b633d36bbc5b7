#!/usr/bin/env bash
# A gateway lacks CAP_BPF and CAP_SYS_ADMIN, so it cannot fence the packets of an old guest after a freeze.
# Expected: it refuses to start, or evac status --check fails. CONTROL=1 keeps the capabilities.
source "$(dirname "$0")/harness/harness.sh"

initialize_cluster
export EVAC_SERVER=10.99.0.1
for index in 1 2 3; do start_agent $index; done
is_control || node_prefix=(setpriv --bounding-set -bpf,-sys_admin)
start_gateway
if ! wait_until 60 has_ready_nodes 4; then
	has_exited "${node_pids[gateway]}" && grep -q CAP_BPF gateway.log && report_success "the gateway has refused to start"
	abort_setup "expected 4 ready nodes"
fi
sleep 15
print_status
wait_until 30 evac status --check && ! is_control && report_bug "the gateway forwards without its filter, and evac status --check passes"
report_success "the gateway has its filter, or evac status --check fails"
