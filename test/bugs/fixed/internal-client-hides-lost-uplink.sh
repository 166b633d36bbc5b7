#!/usr/bin/env bash
# Two gateways with hooks each have an uplink to the players, and a default route into the internal network, from which a monitor queries
# the VM five times a second. The uplink of the pool's gateway then goes down.
# Expected: the other gateway takes the pool, and the players reach the VM again within 30 s. CONTROL=1 omits the monitor.
source "$(dirname "$0")/../harness/harness.sh" || exit 2

create_routed_cluster
add_namespace monitor 60
cat >claim-pool <<END
#!/bin/sh
index=\${GATEWAY_ADDRESS#10.99.0.10}
nsenter --net=/run/netns/router ip route replace "\$PREFIX" via "10.98.\$index.2" && nsenter --net=/run/netns/monitor ip route replace "\$PREFIX" via "\$GATEWAY_ADDRESS"
END
for index in 1 2; do
	add_routed_namespace "gateway-$index" "10$index"
	ip link add "uplink-$index" type veth peer name uplink netns "gateway-$index" && ip address add "10.98.$index.1/24" dev "uplink-$index" &&
		ip link set "uplink-$index" up && ip -n "gateway-$index" address add "10.98.$index.2/24" dev uplink && ip -n "gateway-$index" link set uplink up &&
		ip -n "gateway-$index" route add 192.0.2.0/24 via "10.98.$index.1" || abort_setup "add the uplink"
done
for index in 1 2 3; do start_routed_agent $index a; done
for index in 1 2; do start_routed_gateway $index a; done
wait_until 90 has_ready_nodes 5 || abort_setup "expected 5 ready nodes"
run_setup address-pool create --zone a --prefix 10.200.1.0/26
run_setup vm create lobby --zone a --address 10.200.1.5 --memory 4MiB --disk 16MiB --timeout 60s
is_reachable_from() { [ "$(run_in "$1" timeout 2 redis-cli -h 10.200.1.5 PING)" = PONG ]; } # NAMESPACE
wait_until 60 is_reachable_from player || abort_setup "the players do not reach the VM"
for _ in {1..13}; do sleep 1; is_reachable_from player; done
if ! is_control; then
	is_reachable_from monitor || abort_setup "the monitor does not reach the VM"
	while :; do is_reachable_from monitor; sleep 0.2; done &
fi
sleep 2
holder=1
ip route show 10.200.1.0/26 | grep -q 10.98.2.2 && holder=2
ip -n "gateway-$holder" link set uplink down
start_time=$SECONDS
wait_until 30 is_reachable_from player && report_success "the players reach the VM again after $((SECONDS - start_time)) s"
print_status
log_step "gateway-$holder /readyz: $(run_in "gateway-$holder" curl -sm 5 --noproxy '*' http://127.0.0.1:7404/readyz)"
ip route replace 10.200.1.0/26 via "10.98.$((3 - holder)).2"
wait_until 10 is_reachable_from player || abort_setup "the other gateway cannot serve the pool either"
report_bug "gateway-$holder has kept the pool for 30 s without its uplink; the other gateway serves it once the route is set manually"
