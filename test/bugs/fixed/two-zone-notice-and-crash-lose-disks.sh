#!/usr/bin/env bash
# Nine hosts in three zones have eight admitted disks, and evac status --check passes. Two zones get a notice of 120 s. One host of the
# third zone crashes 2 s after the deadline.
# Expected: every admitted disk survives. CONTROL=1 omits the crash.
source "$(dirname "$0")/../harness/harness.sh" || exit 2

block_count=$((48 * 256))
declare -A addresses hashes
create_cluster
for index in {1..9}; do start_host "$index" --link 5Mbit --no-standby; done # The copy limit is 64 MiB.
wait_for_cluster 9
for name in vm-{1..8}; do
	evac vm create "$name" --memory 4MiB --disk 48MiB --timeout 60s >/dev/null
	exit_status=$?
	((exit_status == 5)) && continue
	((exit_status == 0)) && wait_until 20 is_guest_ready "$name" || abort_setup "evac vm create $name"
	addresses[$name]=$(get_vm_address "$name")
done
for name in "${!addresses[@]}"; do query_guest 150 "${addresses[$name]}" DISK.FILL 0 $block_count "${name#vm-}" >"$name.reply" & done
wait
for name in "${!addresses[@]}"; do
	[ "$(cat "$name.reply")" = OK ] || abort_setup "DISK.FILL on $name"
	hashes[$name]=$(query_guest 60 "${addresses[$name]}" DISK.HASH 0 $block_count)
	evac vm stop "$name" --timeout 30s >/dev/null || abort_setup "evac vm stop $name"
done
wait_for_cluster 9
log_step "evac status --check passes with ${#addresses[@]} disks"

evac host revoke host-{1,2,4,5,7,8} --wait none --timeout 10s >/dev/null 2>&1 || abort_setup "evac host revoke"
sleep 120
crash_host 1 2 4 5 7 8
sleep 2
for name in "${!addresses[@]}"; do
	copies=$(evac vm show "$name" --timeout 5s | grep -E '^Disk replica: *host-[369] .*complete' | grep -o 'host-[369]' | xargs)
	echo "    $name has complete copies on: $copies"
	((${#copies} == 6)) && crashed=${copies#host-}
done
is_control || { log_step "crash host-${crashed:=3}" && crash_host "$crashed"; }
for index in 10 11; do start_host $index --no-standby; done
sleep 45
lost_count=0
for name in "${!addresses[@]}"; do
	evac vm start "$name" --timeout 10s >/dev/null 2>&1 && wait_until 10 is_guest_ready "$name" &&
		[ "$(query_guest 40 "${addresses[$name]}" DISK.HASH 0 $block_count)" = "${hashes[$name]}" ] && continue
	print_vm_state "$name"
	((++lost_count))
done
((lost_count == 0)) || report_bug "$lost_count of ${#addresses[@]} admitted disks were lost to notices of 120 s in two zones and one crash"
report_success "all ${#addresses[@]} disks are intact"
