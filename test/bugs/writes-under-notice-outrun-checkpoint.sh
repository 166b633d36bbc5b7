#!/usr/bin/env bash
# A cluster has an object store that accepts 2 MB/s. The three holders of a disk get a notice of 60 s, and no staying host has space for it.
# The guest writes at most 10 MiB/s during the notice. Hosts with space join after the deadline.
# Expected: every acknowledged write survives, as at cee779b5. CONTROL=1 writes single blocks.
source "$(dirname "$0")/harness/harness.sh"

start_slow_store 2e6 total
create_cluster "${store_flags[@]}"
for index in 1 2 3; do start_host $index; done
for index in 4 5 6; do start_host $index --disk 16MiB; done # They run the VM and vote, but have no space for its disk.
wait_for_cluster 6
create_vm db --disk 256MiB
address=$(get_vm_address db)
[ "$(get_host_index db)" = 4 ] || evac vm migrate db --to host-4 --timeout 30s >/dev/null 2>&1 || abort_setup "evac vm migrate"
[ "$(query_guest 10 "$address" DISK.WRITE 0 round-0)" = OK ] || abort_setup DISK.WRITE
echo 0 >acknowledged
evac vm snapshot create db first --timeout 30s >/dev/null || abort_setup "evac vm snapshot create"
notice_seconds=${NOTICE_SECONDS:-60}
deadline=$((SECONDS + notice_seconds))
for index in 1 2 3; do evac host revoke "host-$index" --notice "$((deadline - SECONDS))s" --wait none --timeout 10s >/dev/null 2>&1 || abort_setup "evac host revoke"; done
sleep 1
chunk_blocks=1024
is_control && chunk_blocks=1
for round in {1..63}; do # At most 10 MiB/s, until a write waits.
	[ "$(query_guest 8 "$address" DISK.FILL $((round * 1024)) $chunk_blocks "$round")" = OK ] || break
	[ "$(query_guest 8 "$address" DISK.WRITE 0 "round-$round")" = OK ] || break
	echo "$round" >acknowledged
	sleep 0.4
done
log_step "$(cat acknowledged) rounds were acknowledged; $((deadline - SECONDS)) s of the notice remain"
sleep $((deadline - SECONDS))
crash_host 1 2 3
for index in 7 8 9; do start_host $index; done
read_marker() { marker=$(query_guest 3 "$address" DISK.READ 0); [[ $marker = round-* ]]; }
if ! wait_until 45 read_marker; then
	print_vm_state db
	evac vm recover db --dry-run --timeout 30s 2>&1 | cut -c 1-250
	evac vm show db --timeout 10s | grep -q '^State: *disk_lost' || abort_setup "the disk is neither readable nor lost"
	report_bug "$(cat acknowledged) rounds were acknowledged during the notice, and the disk is lost"
fi
((${marker#round-} >= $(cat acknowledged))) || report_bug "the disk has $marker, but round-$(cat acknowledged) was acknowledged"
report_success "the disk has $marker, and round-$(cat acknowledged) was the last acknowledged one"
