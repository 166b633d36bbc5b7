#!/usr/bin/env bash
# Two gateways share 64 pools, and the hook takes 10 s of its permitted 30 s. Gateway 2 crashes, returns, and crashes again.
# Expected: within 150 s all pools are routed to gateway 1; all 64 hooks would take 80 s. CONTROL=1 leaves out the first crash.
source "$(dirname "$0")/../harness/harness.sh" || exit 2

create_routed_cluster

count_routes() { ip route show root 10.200.0.0/20 | grep -c "via 10.99.0.10$1 "; } # GATEWAY_INDEX
has_routes() { [ "$(count_routes "$1")" -eq "$2" ]; } # GATEWAY_INDEX COUNT
for index in 1 2 3; do start_routed_agent $index a; done
start_routed_gateway 1 a
start_routed_gateway 2 a
wait_until 90 has_ready_nodes 5 || abort_setup "expected 5 ready nodes"
evac address-pool create --zone a --prefix 10.200.0.0/20 >/dev/null || abort_setup "evac address-pool create"
evac vm create lobby --address 10.200.15.200 --disk 16MiB >/dev/null || abort_setup "evac vm create"
is_reachable() { timeout 2 bash -c 'exec 3<>/dev/tcp/10.200.15.200/6379 && printf "PING\r\n" >&3 && read -r <&3'; }
wait_until 60 has_routes 2 32 && wait_until 30 is_reachable || abort_setup "gateway-2 does not serve half of the pools"
if ! is_control; then
	kill -KILL "${node_pids[gateway-2]}"
	wait_until 60 has_routes 1 64 || abort_setup "gateway-1 has not taken all pools"
	start_routed_gateway 2 a
	wait_until 60 has_routes 2 32 || abort_setup "the pools have not returned to gateway-2"
fi
sleep 15
has_routes 2 32 && is_reachable || abort_setup "gateway-2 does not serve half of the pools"

echo 10 >hook-seconds
kill -KILL "${node_pids[gateway-2]}"
start_time=$SECONDS
wait_until 150 has_routes 1 64 && wait_until 10 is_reachable && report_success "all pools are routed to gateway-1 after $((SECONDS - start_time)) s"
wait_until 90 has_routes 1 64
echo "evac address-pool list names gateway-1 for $(evac address-pool list | grep -c gateway-1) of 64 pools"
evac status | grep '^Problem'
is_reachable && state=reachable || state=unreachable
report_bug "$((SECONDS - start_time)) s after the crash, $(count_routes 2) pools are still routed to the dead gateway, and VM lobby is $state"
