# shellcheck shell=bash
# A zone with several gateways, whose pools each have one VM and one player. It follows harness.sh.

is_gateway_ready() { run_in "gateway-$1" curl --fail --silent --noproxy '*' --max-time 5 http://127.0.0.1:7404/readyz; } # INDEX
get_pool_gateway() { ip route show "203.0.113.$1" | awk '{ print substr($3, length($3)) }'; } # POOL_INDEX
count_gateway_pools() { ip route show root 203.0.113.0/24 | grep -c "via 10.99.0.10$1 "; } # GATEWAY_INDEX
are_pools_even() { local index; for index in $(seq "$1"); do (($(count_gateway_pools "$index") == $2)) || return 1; done; } # GATEWAY_COUNT POOLS_PER_GATEWAY
start_players_cluster() { # GATEWAY_COUNT POOLS_PER_GATEWAY PAYLOAD_BYTES; the hook logs each route to the file routes
	local index endpoints=()
	create_routed_cluster
	echo "echo \"\$PREFIX \$GATEWAY_ADDRESS\" >>$PWD/routes" >>claim-pool
	for index in 1 2 3; do start_routed_agent $index a; done
	for index in $(seq "$1"); do start_routed_gateway "$index" a; done
	wait_until 90 has_ready_nodes $((3 + $1)) || abort_setup "expected $((3 + $1)) ready nodes"
	for index in $(seq $(($1 * $2))); do
		run_setup address-pool create --zone a --prefix "10.200.$index.0/26" --public-address "203.0.113.$index"
		run_setup vm create "lobby-$index" --address "10.200.$index.5" --memory 16MiB --disk 16MiB --publish tcp/6379
		endpoints+=("203.0.113.$index:$(get_vm_field "lobby-$index" .endpoints[0].port)")
	done
	wait_until 150 are_pools_even "$1" "$2" || abort_setup "expected $2 pools for each gateway: $(ip route)"
	run_in player python3 "$harness_directory/players.py" "$3" "${endpoints[@]}" &
	disown
	wait_until 20 test -s gaps || abort_setup "the players get no replies"
}
# Prints the worst of the players' percentiles, in milliseconds. A player without a reply counts as 99999.
get_gap_percentile() { # PERCENT START_TIME END_TIME POOL_INDEX...
	local index
	for index in "${@:4}"; do
		awk -v start="$2" -v end="$3" -v pool="$index" '$2 == pool && $1 >= start && $1 <= end { print $3 }' gaps | sort -n |
			awk -v percent="$1" '{ gaps[NR] = $1 } END { print NR ? gaps[int((NR - 1) * percent / 100) + 1] : 99999 }'
	done | sort -n | tail -n 1
}
# Prints how often the pool with the most moves has moved since the file routes had LINE_COUNT lines.
count_most_moves() { # LINE_COUNT
	awk -v start="$1" 'NR > start && route[$1] != $2 && ++moves[$1] > most { most = moves[$1] } { route[$1] = $2 } END { print most + 0 }' routes
}
