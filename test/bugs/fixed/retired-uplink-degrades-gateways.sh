#!/usr/bin/env bash
# Two gateways return packets to the clients through an uplink. The operator moves that route to another link, and then takes the uplink down.
# Expected: /readyz passes and evac status reports no problem, because the gateways forward every packet. CONTROL=1 leaves the uplink up.
source "$(dirname "$0")/../harness/harness.sh" || exit 2

create_routed_cluster
for index in 1 2; do
	add_routed_namespace "gateway-$index" "10$index"
	ip link add "uplink-$index" type veth peer name uplink netns "gateway-$index" && ip address add "10.98.$index.1/24" dev "uplink-$index" &&
		ip link set "uplink-$index" up && ip -n "gateway-$index" address add "10.98.$index.2/24" dev uplink && ip -n "gateway-$index" link set uplink up &&
		ip -n "gateway-$index" route add 192.0.2.0/24 via "10.98.$index.1" || abort_setup "add the uplink"
	start_node gateway "gateway-$index" "10$index" --zone a
done
for index in 1 2 3; do start_routed_agent $index a; done
wait_until 90 has_ready_nodes 5 || abort_setup "expected 5 ready nodes"
ip route add 10.200.0.0/16 via 10.99.0.101
run_setup vm create lobby --memory 4MiB --disk 16MiB --timeout 60s
address=$(get_vm_address lobby)
is_reachable() { [ "$(run_in player timeout 2 redis-cli -h "$address" PING)" = PONG ]; }
is_gateway_ready() { run_in "gateway-$1" curl -sm 5 --fail-with-body --noproxy '*' http://127.0.0.1:7404/readyz; } # INDEX
wait_until 60 is_reachable && wait_until 30 is_gateway_ready 1 && wait_until 30 is_gateway_ready 2 || abort_setup "expected service and two ready gateways"
sleep 3
for index in 1 2; do ip -n "gateway-$index" route delete 192.0.2.0/24 || abort_setup "move the route"; done
for _ in {1..5}; do sleep 1; is_reachable || abort_setup "no service through the other link"; done
is_control || for index in 1 2; do ip -n "gateway-$index" link set uplink down; done
for _ in $(seq "${WAIT_SECONDS:-45}"); do sleep 1; wait_until 5 is_reachable || abort_setup "no service without the uplink"; done
unready_count=0
for index in 1 2; do is_gateway_ready $index || ((++unready_count)); done
print_status
((unready_count == 0)) || report_bug "$unready_count of 2 gateways fail /readyz, although every request has succeeded"
report_success "both gateways are ready"
