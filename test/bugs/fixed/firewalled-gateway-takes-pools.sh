#!/usr/bin/env bash
# A second gateway joins a zone whose two pools work. A firewall on its machine drops the overlay's UDP port, so it can exchange
# no packet with any guest. Expected: it takes no pool, or the players have service again within 60 s. CONTROL=1 has no firewall.
source "$(dirname "$0")/../harness/harness.sh" || exit 2

create_routed_cluster

for index in 1 2 3; do start_routed_agent $index a; done
start_routed_gateway 1 a
wait_until 90 has_ready_nodes 4 || abort_setup "expected 4 ready nodes"
endpoints=()
for index in 1 2; do
	evac address-pool create --zone a --prefix "10.200.$index.0/26" --public-address "203.0.113.$index" >/dev/null || abort_setup "evac address-pool create"
	evac vm create "lobby-$index" --address "10.200.$index.5" --disk 16MiB --publish tcp/6379 >/dev/null || abort_setup "evac vm create"
	endpoints+=("203.0.113.$index:$(get_vm_field "lobby-$index" .endpoints[0].port)")
done
are_all_reachable() {
	run_in player python3 -c '
import socket, sys
for text in sys.argv[1:]:
    connection = socket.create_connection((text.split(":")[0], int(text.split(":")[1])), 2)
    connection.sendall(b"PING\r\n")
    assert connection.recv(100)' "${endpoints[@]}" 2>/dev/null
}
wait_until 30 are_all_reachable || abort_setup "players do not reach the VMs"

add_routed_namespace gateway-2 102
is_control || run_in gateway-2 nft 'add table ip firewall; add chain ip firewall input { type filter hook input priority 0; }; add rule ip firewall input udp dport 7402 drop' || abort_setup "install the firewall"
start_routed_gateway 2 a
start_time=$SECONDS
outage_start_time=
while ((SECONDS - start_time < 100)); do
	if are_all_reachable; then outage_start_time=; else outage_start_time=${outage_start_time:-$SECONDS}; fi
	[ -n "$outage_start_time" ] && ((SECONDS - outage_start_time >= 60)) && break
	sleep 1
done
evac address-pool list
evac status | grep '^Problem'
readiness=$(run_in gateway-2 curl --silent --noproxy '*' --max-time 5 --output /dev/null --write-out '%{http_code}' http://127.0.0.1:7404/readyz)
[ -n "$outage_start_time" ] && ((SECONDS - outage_start_time >= 60)) &&
	report_bug "gateway-2 has taken a pool from the healthy gateway-1, and its VM has been unreachable for 60 s; /readyz of gateway-2 gives $readiness"
report_success "both VMs are reachable"
