#!/usr/bin/env bash
# Six spot hosts without an object store have a copy limit of 64 MiB. Clients keep asking another agent for a disk of 500 MiB,
# while the agent with the lowest ID restarts and gets no gossip for 5 s.
# Expected: every creation is refused (P10). CONTROL=1 gives the fault to the agent with the second lowest ID.
source "$(dirname "$0")/../harness/harness.sh" || exit 2

default_agent_flags=(--link 5Mbit --no-standby --disk 20GiB)
start_zone_cluster a b c a b c
mapfile -t indexes < <(evac host list --role agent -o json | python3 -c '
import json, sys
for host in sorted(json.load(sys.stdin)["hosts"], key=lambda host: int(host["id"], 16)): print(host["name"][2:])')
((${#indexes[@]} == 6)) || abort_setup "host IDs: $(evac host list -o json | head -20)"
target=${indexes[0]} server=${indexes[5]}
is_control && target=${indexes[1]}
log_step "hosts by ID: ${indexes[*]}; the fault is on $target, and the API server is $server"
request_disks() { # CLIENT_INDEX
	local count=0
	until [ -e stop ]; do
		evac vm create "big-$1-$((++count))" --memory 4MiB --disk 500MiB --server "10.99.0.$server" --timeout 20s >"client-$1.out" 2>&1
		exit_status=$?
		echo "$exit_status $SECONDS $(tail -n 1 "client-$1.out" | cut -c 1-200)" >>results.log
		sleep 0.02
	done
}
for client in 1 2 3; do request_disks $client & done
sleep 2
drop_packets "$target" "meta l4proto { tcp, udp } th dport 7401"
drop_packets "$target" "meta l4proto { tcp, udp } th sport 7401"
signal_agent "$target" KILL
sleep 5
heal_network
sleep 3
touch stop
wait
cut -d ' ' -f 1 results.log | sort | uniq -c
grep -v '^5 ' results.log | head -n 8
if grep -q '^0 ' results.log; then
	sleep 3
	print_status | head -n 6
	report_bug "$(grep -c '^0 ' results.log) disks of 500 MiB were admitted, although the copy limit is 64 MiB"
fi
report_success "every creation was refused"
