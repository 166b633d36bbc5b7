#!/usr/bin/env bash
# evac vm create --publish and evac address-pool delete run at the same time, in 30 rounds with a pool each. No fault is injected.
# Expected: in no round do both succeed and leave a VM with a published port but no endpoint. CONTROL=1 runs them one after the other.
source "$(dirname "$0")/../harness/harness.sh" || exit 2

create_routed_cluster

for index in 1 2 3; do start_routed_agent $index a; done
start_routed_gateway 1 a
wait_until 90 has_ready_nodes 4 || abort_setup "expected 4 ready nodes"
wrong_count=0
for round in $(seq 30); do
	evac address-pool create --zone a --prefix "10.200.$round.0/26" --public-address "203.0.113.$round" >/dev/null || abort_setup "evac address-pool create"
	evac vm create "lobby-$round" --disk 16MiB --memory 8MiB --publish tcp/6379 >/dev/null 2>&1 &
	create_pid=$!
	is_control && wait "$create_pid"
	sleep "0.00$((round % 10))"
	evac address-pool delete "10.200.$round.0/26" >/dev/null 2>&1
	delete_status=$?
	if wait "$create_pid"; then
		if ((delete_status == 0)) && [ "$(get_vm_field "lobby-$round" '.endpoints | length')" -eq 0 ]; then
			((wrong_count++ == 0)) && evac vm show "lobby-$round" | head -n 7 && evac status | grep '^Problem'
		fi
		evac vm delete "lobby-$round" >/dev/null || abort_setup "evac vm delete"
	fi
	((delete_status == 0)) || evac address-pool delete "10.200.$round.0/26" >/dev/null || abort_setup "evac address-pool delete"
done
((wrong_count == 0)) || report_bug "in $wrong_count of 30 rounds both commands have succeeded, and the VM has a published port but no endpoint"
report_success "no VM has lost its endpoint"
