#!/usr/bin/env bash
# Zones a and b, with seven hosts each, are cut off from each other, and c-15 relays between them. All hosts keep running.
# Expected: for 5 minutes, the agents of each zone find the hosts of the other by name. CONTROL=1 leaves the partition out.
source "$(dirname "$0")/../harness/harness.sh" || exit 2

start_zone_cluster a a a a a a a b b b b b b b c
if ! is_control; then
	for index in {1..7}; do drop_packets "$index" "ip saddr 10.99.0.8-10.99.0.14"; done
	for index in {8..14}; do drop_packets "$index" "ip saddr 10.99.0.1-10.99.0.7"; done
fi
start_time=$SECONDS
sleep 5
while ((SECONDS < start_time + 300)); do
	for index in {1..14}; do
		server=10.99.0.$index name=${host_names[$(((index + 6) % 14 + 1))]}
		evac host show "$name" --server "$server" --timeout 3s >/dev/null 2>&1
		(($? == 3)) || continue
		evac host revoke "$name" --notice 120s --wait none --server "$server" --timeout 5s
		(($? == 3)) || { evac host revoke "$name" --cancel --server 10.99.0.15 >/dev/null 2>&1; continue; }
		evac host list --server "$server" --timeout 5s | grep "^$name "
		report_bug "$((SECONDS - start_time)) s into the partition, $server refused a notice for the running host $name with status 3 (no such host)"
	done
	sleep 1
done
report_success "every agent found every host"
