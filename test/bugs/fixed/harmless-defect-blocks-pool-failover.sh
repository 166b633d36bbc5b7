#!/usr/bin/env bash
# Two gateways with hooks forward well, but both are degraded for a reason that does not affect the pool's clients:
#   DEFECT=dns (default)  another program has port 53 on both gateways
#   DEFECT=link           both have a second uplink, and the first has been taken down after the routes had moved to the second
# The pool's gateway then loses its contact with all agents, but not with the other gateway.
# Expected: the other gateway takes the pool, and the clients reach the VM again within 60 s. CONTROL=1 omits the defect.
source "$(dirname "$0")/../harness/harness.sh" || exit 2

defect=${DEFECT:-dns}
is_control && defect=none
create_routed_cluster
for index in 1 2; do
	add_routed_namespace "gateway-$index" "10$index"
	if [ $defect = dns ]; then
		run_in "gateway-$index" python3 -c 'import socket, time; server = socket.socket(type=socket.SOCK_DGRAM); server.bind(("0.0.0.0", 53)); time.sleep(900)' &
		disown
	elif [ $defect = link ]; then
		ip link add "uplink-$index" type veth peer name uplink netns "gateway-$index" && ip address add "10.98.$index.1/24" dev "uplink-$index" &&
			ip link set "uplink-$index" up && ip -n "gateway-$index" address add "10.98.$index.2/24" dev uplink && ip -n "gateway-$index" link set uplink up &&
			ip -n "gateway-$index" route add 192.0.2.0/24 via "10.98.$index.1" || abort_setup "add the uplink"
	fi
done
for index in 1 2 3; do start_routed_agent $index a; done
for index in 1 2; do start_routed_gateway $index a; done
wait_until 90 has_ready_nodes 5 || abort_setup "expected 5 ready nodes"
run_setup address-pool create --zone a --prefix 10.200.1.0/26
run_setup vm create lobby --zone a --address 10.200.1.5 --memory 4MiB --disk 16MiB --timeout 60s
is_reachable() { [ "$(run_in player timeout 2 redis-cli -h 10.200.1.5 PING)" = PONG ]; }
wait_until 60 is_reachable || abort_setup "the clients do not reach the VM"
sleep 12
is_reachable
if [ $defect = link ]; then
	for index in 1 2; do ip -n "gateway-$index" route delete 192.0.2.0/24 && ip -n "gateway-$index" link set uplink down || abort_setup "retire the uplink"; done
fi
sleep 8
wait_until 10 is_reachable || abort_setup "the clients do not reach the VM before the fault"
holder=1
is_routed_to 10.200.1.0/26 2 && holder=2
for index in 1 2; do log_step "gateway-$index /readyz: $(run_in "gateway-$index" curl -sm 5 --noproxy '*' http://127.0.0.1:7404/readyz | cut -c 1-160)"; done
run_in "gateway-$holder" nft "add table ip faults; add chain ip faults input { type filter hook input priority 0; }; add rule ip faults input ip saddr 10.99.0.1-10.99.0.3 drop" || abort_setup nft
start_time=$SECONDS
sleep 8 # The route leases of the gateway have then expired.
wait_until 60 is_reachable && report_success "the clients reach the VM again after $((SECONDS - start_time)) s"
print_status
ip route replace 10.200.1.0/26 via "10.99.0.10$((3 - holder))"
wait_until 10 is_reachable || abort_setup "the other gateway cannot serve the pool either"
report_bug "gateway-$holder has kept the pool for 60 s without any agent; the other gateway serves it once the route is set manually"
