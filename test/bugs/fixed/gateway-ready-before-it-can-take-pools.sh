#!/usr/bin/env bash
# Two gateways are restarted in turn with SIGTERM, ten times. As the manual says, each restart follows when /readyz of the other and
# evac status --check pass. The hook takes 3 s. Expected: no gateway exits while the pool is routed to it. CONTROL=1 waits 4 s longer.
source "$(dirname "$0")/../harness/harness.sh" || exit 2

create_routed_cluster

is_ready() { run_in "gateway-$1" curl --fail --silent --noproxy '*' --max-time 5 http://127.0.0.1:7404/readyz && evac status --check; } # INDEX
for index in 1 2 3; do start_routed_agent $index a; done
start_routed_gateway 1 a
wait_until 90 has_ready_nodes 4 || abort_setup "expected 4 ready nodes"
evac address-pool create --zone a --prefix 10.200.0.64/26 >/dev/null || abort_setup "evac address-pool create"
evac vm create lobby --zone a --disk 16MiB >/dev/null || abort_setup "evac vm create"
wait_until 30 is_routed_to 10.200.0.64/26 1 || abort_setup "gateway-1 has not claimed the pool"
echo 3 >hook-seconds
early_count=0
# The gateway that starts has no claims from earlier, so only its readiness matters.
for round in $(seq 10); do
	stopped=$((2 - round % 2)) started=$((1 + round % 2))
	start_routed_gateway $started a
	wait_until 60 is_ready $started || abort_setup "gateway-$started is not ready"
	is_control && sleep 4
	kill -TERM "${node_pids[gateway-$stopped]}"
	wait_until 40 has_exited "${node_pids[gateway-$stopped]}" || abort_setup "gateway-$stopped has not exited"
	if is_routed_to 10.200.0.64/26 $stopped; then
		early_count=$((early_count + 1))
		exit_time=$(date +%s%3N)
		wait_until 60 is_routed_to 10.200.0.64/26 $started || abort_setup "gateway-$started has not claimed the pool"
		echo "round $round: the pool was routed to the stopped gateway for $(($(date +%s%3N) - exit_time)) ms"
	fi
	sleep 3
done
((early_count == 0)) || report_bug "in $early_count of 10 restarts the gateway has exited without a handover, although the other was ready"
report_success "each gateway has handed its pool over"
