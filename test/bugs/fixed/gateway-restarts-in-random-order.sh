#!/usr/bin/env bash
# Three gateways are restarted or crashed twenty times, in an order that follows from SEED. The hook takes 1 s. As the manual says, each step
# waits for /readyz and evac status --check. Expected: each pool is then routed to a gateway that serves it, no connection breaks, and a
# planned restart causes no gap over 200 ms. CONTROL=1 only waits in each step.
source "$(dirname "$0")/../harness/harness.sh" || exit 2
source "$harness_directory/gateways.sh"

list_wrong_routes() {
	local address gateway
	evac address-pool list | awk 'NR > 1 { print $3, $4 }' | while read -r address gateway; do
		[ "gateway-$(get_pool_gateway "${address##*.}")" = "$gateway" ] || echo "$address"
	done
}
are_routes_right() { [ -z "$(list_wrong_routes)" ]; }
are_players_served() { (($(get_gap_percentile 100 $((EPOCHSECONDS - 1)) $((EPOCHSECONDS + 1)) {1..6}) < 200)); }

start_players_cluster 3 2 16
echo 1 >hook-seconds
RANDOM=${SEED:-1} longest_gap=0
for step in $(seq 20); do
	index=$((1 + RANDOM % 3)) signal=TERM start_time=$EPOCHREALTIME
	((RANDOM % 3 == 0)) && signal=KILL
	if ! is_control; then
		kill "-$signal" "${node_pids[gateway-$index]}"
		wait_until 40 has_exited "${node_pids[gateway-$index]}" || report_bug "step $step: gateway-$index has not exited"
		[ $signal = TERM ] && (($(count_gateway_pools $index) > 0)) && report_bug "step $step: gateway-$index has exited with routes"
		start_routed_gateway $index a
	fi
	wait_until 60 is_gateway_ready $index && wait_until 60 evac status --check || report_bug "step $step: gateway-$index is not ready: $(print_status)"
	sleep $((RANDOM % 3 * 6))
	wait_until 5 are_routes_right || report_bug "step $step: these are routed to another gateway than the one that serves them: $(list_wrong_routes)"
	# After a crash, TCP's backoff would count against the next step.
	wait_until 20 are_players_served || report_bug "step $step: a player is not served"
	gap=$(get_gap_percentile 100 "$start_time" "$EPOCHREALTIME" {1..6})
	log_step "step $step: SIG$signal to gateway-$index, longest gap $gap ms"
	[ $signal = TERM ] && ((gap > longest_gap)) && longest_gap=$gap
done
[ -e broken ] && report_bug "connections have broken: $(cat broken)"
((longest_gap <= 200)) || report_bug "a planned restart has caused a gap of $longest_gap ms"
report_success "the longest gap of a planned restart was $longest_gap ms"
