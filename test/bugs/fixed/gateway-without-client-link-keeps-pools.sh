#!/usr/bin/env bash
# A gateway has one interface for the cluster and one for the clients, as in evac dev. The second goes down. Expected: within 60 s another
# gateway serves its address pools, or evac status reports a problem. CONTROL=1 takes the first interface down instead.
source "$(dirname "$0")/../harness/harness.sh" || exit 2

interface=mgmt0
is_control && interface=eth0
start_dev_cluster --hosts 3
run_dev_evac vm create lobby --zone a --disk 16MiB --publish tcp/6379 >create.log 2>&1 || abort_setup "create the VM: $(head -1 create.log)"
read -r address port < <(run_dev_evac vm show lobby -o json | jq -r '.vm.endpoints[0] | "\(.address) \(.port)"')
is_reachable() {
	evac dev exec --player -- python3 -c '
import socket, sys
connection = socket.create_connection((sys.argv[1], int(sys.argv[2])), 1)
connection.sendall(b"PING\r\n")
sys.exit(not connection.recv(100))' "$address" "$port"
}
wait_until 30 is_reachable || abort_setup "players do not reach the VM"
gateway=$(run_dev_evac address-pool list | awk -v address="$address" '$3 == address { print $4 }')
for path in /proc/[0-9]*; do
	tr '\0' ' ' <"$path/cmdline" 2>/dev/null | grep -aq -- "--name $gateway " && gateway_pid=${path#/proc/}
done
nsenter --target "${gateway_pid:-0}" --net ip link set $interface down || abort_setup "set $interface of $gateway down"
start_time=$SECONDS
sleep 1
wait_until 60 is_reachable && report_success "players reach the VM again after $((SECONDS - start_time)) s"
run_dev_evac address-pool list
run_dev_evac status --check || report_success "evac status reports a problem"
report_bug "players have not reached the VM for 60 s; $gateway keeps its address pool, and evac status reports no problem"
