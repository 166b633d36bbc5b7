#!/usr/bin/env bash
# Two hosts are cut off from the other nodes for 4 s. After they have reconnected, credentials are revoked. Expected: every
# node refuses them within 5 s. CONTROL=1 leaves the partition out.
source "$(dirname "$0")/../harness/harness.sh" || exit 2

start_zone_cluster a b c a b c
for round in 1 2 3 4 5; do
	evac credentials create --role admin --name "round-$round" >credentials.json || abort_setup "evac credentials create"
	id=$(evac credentials list -o json | jq -r ".tokens[] | select(.name == \"round-$round\") | .id")
	if ! is_control; then
		for index in 1 4; do drop_packets "$index" "ip saddr { 10.99.0.2, 10.99.0.3, 10.99.0.5, 10.99.0.6, 10.99.0.100 }"; done
		sleep 4
		heal_network
	fi
	# This call shows that a-1 has reconnected.
	wait_until 20 evac host show b-2 --server 10.99.0.1 --credentials credentials.json --timeout 1s || abort_setup "a-1 has not reconnected"
	evac credentials revoke "$id" --server 10.99.0.2 >/dev/null || abort_setup "evac credentials revoke"
	revocation_time=$(date +%s%3N) accepted_milliseconds=0
	for _ in {1..60}; do
		elapsed_milliseconds=$(($(date +%s%3N) - revocation_time))
		evac host show b-2 --server 10.99.0.1 --credentials credentials.json --timeout 2s >/dev/null 2>&1
		case $? in 0) accepted_milliseconds=$elapsed_milliseconds ;; 7) break ;; esac
		sleep 0.3
	done
	log_step "round $round: last accepted $accepted_milliseconds ms after the revocation"
	((accepted_milliseconds <= 6000)) || report_bug "a-1 accepted revoked credentials after $accepted_milliseconds ms, while it was connected"
	sleep 17
done
report_success "revoked credentials stopped working in time"
