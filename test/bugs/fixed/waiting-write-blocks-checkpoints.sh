#!/usr/bin/env bash
# A cluster has a fast, healthy object store. The three holders of a disk get a notice of 40 s, and no staying host has space for it.
# The guest writes five blocks per second. Hosts with space join after the deadline.
# Expected: the checkpoint has every acknowledged write. CONTROL=1 ends the writes before the notice, so that none waits.
# SEQUENTIAL=1 revokes two holders first, and then the last one.
source "$(dirname "$0")/../harness/harness.sh" || exit 2

start_store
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
(for round in {1..10000}; do
	[ "$(query_guest 200 "$address" DISK.WRITE "$round" "round-$round")" = OK ] || break
	echo "$round" >next && mv next acknowledged
	sleep 0.2
	[ -e is_stopped ] && break
done) &
disown
sleep 3
is_control && touch is_stopped && sleep 1
revoked="1 2 3"
if [ "${SEQUENTIAL:-0}" = 1 ]; then
	for index in 1 2; do evac host revoke "host-$index" --notice 10s --wait none --timeout 10s >/dev/null 2>&1 || abort_setup "evac host revoke"; done
	sleep 10 && crash_host 1 2 && sleep 5
	revoked=3
fi
deadline=$((SECONDS + ${NOTICE_SECONDS:-40}))
for index in $revoked; do evac host revoke "host-$index" --notice "$((deadline - SECONDS))s" --wait none --timeout 10s >/dev/null 2>&1 || abort_setup "evac host revoke"; done
while ((SECONDS < deadline - 8)); do
	sleep 7
	log_step "$(cat acknowledged) writes are acknowledged"
done
evac status --timeout 5s | grep Problem | cut -c 1-330
touch is_stopped
sleep $((deadline > SECONDS ? deadline - SECONDS : 0))
cp acknowledged last
crash_host 1 2 3
for index in 7 8 9; do start_host $index; done
read_marker() { marker=$(query_guest 3 "$address" DISK.READ "$(cat last)"); [[ $marker = round-* ]]; }
if ! wait_until 45 read_marker; then
	print_vm_state db
	evac vm recover db --dry-run --timeout 30s 2>&1 | cut -c 1-250
	evac vm show db --timeout 10s | grep -q '^State: *disk_lost' || abort_setup "the disk is neither readable nor lost"
	report_bug "the checkpoint lacks the last of $(cat last) acknowledged writes, and the disk is lost"
fi
((${marker#round-} == $(cat last))) || report_bug "the disk has $marker, but round-$(cat last) was acknowledged"
report_success "the disk has $marker, and round-$(cat last) was the last acknowledged one"
