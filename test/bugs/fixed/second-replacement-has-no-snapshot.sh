#!/usr/bin/env bash
# evac apply --allow-replace replaces a stopped VM twice within one second of the clock, and data is written in between.
# Expected: a snapshot replaced-TIME has that data. CONTROL=1 waits for a second before the second replacement.
source "$(dirname "$0")/../harness/harness.sh" || exit 2

start_cluster_with_store 3
head -c 64K /dev/urandom >image.raw && head -c 64K /dev/urandom >data.raw
wait_until 30 evac image import base image.raw || abort_setup "evac image import"
apply_address() { # NAME ADDRESS
	echo "vms: [{name: $1, driver: process, image: base, memory: 16MiB, disk: 64KiB, state: stopped, address: $2}]" >manifest.yaml
	run_setup apply -f manifest.yaml --allow-replace
}
for round in $(seq 10); do
	name=db-$round
	apply_address $name 10.200.$round.1
	until [[ $(date +%N) == 0* ]]; do sleep 0.01; done
	apply_address $name 10.200.$round.2
	run_setup vm disk import $name data.raw
	is_control && sleep 1
	apply_address $name 10.200.$round.3
	is_saved=false
	for snapshot in $(evac vm snapshot list $name -o json | jq -r '.snapshots[].name'); do
		run_setup vm snapshot export $name "$snapshot" "$name-$snapshot.raw"
		cmp -s data.raw "$name-$snapshot.raw" && is_saved=true
	done
	$is_saved || { evac vm snapshot list $name; report_bug "in round $round both replacements have exited with 0, and no snapshot has the second replaced disk"; }
done
report_success "each replaced disk is in a snapshot"
