#!/usr/bin/env bash
# Four gateways use 60% of their links. Gateway 1 then gets FAULT: lossy (default), late or closed. Expected: after 10 s its players'
# p99 gap is under 200 ms, the others' is no worse, no connection breaks, no pool moves twice, and the status names the gateway.
# FAULT=all makes all four late, and then nothing may move. CONTROL=1 injects no fault, and expects the same.
source "$(dirname "$0")/../harness/harness.sh" || exit 2
source "$harness_directory/gateways.sh"

make_late() { # GATEWAY_INDEX; stops it for 400 of every 500 ms
	while kill -STOP "${node_pids[gateway-$1]}"; do sleep 0.4; kill -CONT "${node_pids[gateway-$1]}"; sleep 0.1; done &
	disown
}
read_link_bytes() { ip -json -statistics link show gateway-1 | jq '.[0].stats64 | [.rx.bytes, .tx.bytes] | max'; }

start_players_cluster 4 3 1000
sleep 3
first_bytes=$(read_link_bytes) && sleep 5 && link_kilobits=$((($(read_link_bytes) - first_bytes) * 8 / 5 / 600))
for index in 1 2 3 4; do
	tc qdisc add dev "gateway-$index" root tbf rate "${link_kilobits}kbit" burst 16kb latency 200ms &&
		run_in "gateway-$index" tc qdisc add dev eth0 root tbf rate "${link_kilobits}kbit" burst 16kb latency 200ms || abort_setup "limit the link of gateway-$index"
done
sleep 10
affected=() others=()
for index in $(seq 12); do [ "$(get_pool_gateway "$index")" = 1 ] && affected+=("$index") || others+=("$index"); done
fault=${FAULT:-lossy} fault_time=$EPOCHSECONDS route_count=$(wc -l <routes)
baseline=$(get_gap_percentile 99 $((fault_time - 9)) "$fault_time" "${others[@]}")
is_control && fault=none
case $fault in
lossy)
	run_in gateway-1 nft 'add table ip loss; add chain ip loss input { type filter hook prerouting priority -300; }; add rule ip loss input iifname "eth0" numgen random mod 100 < 20 drop' &&
		nft 'add table netdev loss; add chain netdev loss output { type filter hook ingress device "gateway-1" priority 0; }; add rule netdev loss output meta protocol ip numgen random mod 100 < 20 drop'
	;;
late) make_late 1 ;;
closed) run_in gateway-1 nft 'add table ip firewall; add chain ip firewall input { type filter hook input priority 0; }; add rule ip firewall input udp dport 7402 drop' ;;
all) for index in 1 2 3 4; do make_late $index; sleep 0.13; done ;;
none) ;;
*) false ;;
esac || abort_setup "inject the fault $fault, expected lossy, late, closed or all"
sleep 40
move_count=$(count_most_moves "$route_count")
affected_gap=$(get_gap_percentile 99 $((fault_time + 10)) $((fault_time + 20)) "${affected[@]}")
other_gap=$(get_gap_percentile 99 "$fault_time" $((fault_time + 40)) "${others[@]}")
print_status | tee status
echo "$fault: links of $link_kilobits kbit/s; p99 gap $baseline ms before, then $affected_gap ms for gateway 1's players and $other_gap ms for the others; most moves of a pool: $move_count"
[ -e broken ] && report_bug "connections have broken: $(cat broken)"
if [[ $fault = all || $fault = none ]]; then
	((move_count == 0)) || report_bug "pools have moved, although no gateway was better than another"
	report_success "no pool has moved"
fi
((move_count == 1)) || report_bug "a pool has moved $move_count times, expected once"
((affected_gap < 200)) || report_bug "the players of gateway-1 have a p99 gap of $affected_gap ms after 10 s"
((other_gap <= baseline * 3 / 2 + 10)) || report_bug "the other players' p99 gap has risen from $baseline to $other_gap ms"
grep -q 'gateway_degraded.*gateway-1' status || report_bug "the status does not name gateway-1"
report_success "the pools have left gateway-1 once"
