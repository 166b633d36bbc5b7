#!/usr/bin/env bash
# The forward chain of a gateway gets the policy drop, and its pool fails over. The gateway is then restarted.
# Expected: it leaves the pool to the other gateway, or gives it back within 60 s. CONTROL=1 removes the firewall before the restart.
source "$(dirname "$0")/../harness/harness.sh" || exit 2

create_routed_cluster
for index in 1 2 3; do start_routed_agent $index a; done
start_routed_gateway 1 a
start_routed_gateway 2 b
wait_until 90 has_ready_nodes 5 || abort_setup "expected 5 ready nodes"
create_public_pool
create_vm lobby --zone a
address=$(get_vm_address lobby)
is_reachable() { [ "$(query_guest 2 "$address" PING)" = PONG ]; }
wait_until 30 is_routed_to 10.200.0.64/26 1 || abort_setup "gateway-1 has not claimed the pool"
sleep 5
run_in gateway-1 nft 'add table ip firewall; add chain ip firewall forward { type filter hook forward priority 0; policy drop; }' || abort_setup "install the firewall"
wait_until 60 is_routed_to 10.200.0.64/26 2 && wait_until 20 is_reachable || abort_setup "the pool has not failed over"
kill -TERM "${node_pids[gateway-1]}"
wait_until 40 has_exited "${node_pids[gateway-1]}" || abort_setup "gateway-1 has not exited"
is_control && run_in gateway-1 nft delete table ip firewall
start_routed_gateway 1 a
wait_until 60 is_routed_to 10.200.0.64/26 1
sleep 20
wait_until 40 is_reachable && report_success "the VM is reachable"
print_status
report_bug "the restarted gateway-1 has taken the pool from gateway-2, and the VM has been unreachable for 40 s"
