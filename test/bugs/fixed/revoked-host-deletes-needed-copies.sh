#!/usr/bin/env bash
# Four admitted disks share three holders, and three empty hosts have just joined. host-1 gets a notice. 4 s later host-2 gets one, and
# host-3 crashes. Both revoked hosts run until their deadlines, and their links together carry all the data in 81% of the notice.
# Expected: every disk survives. CONTROL=1 revokes host-1 together with host-2. NOTICE_SECONDS=120 uses the default notice.
source "$(dirname "$0")/../harness/harness.sh" || exit 2

notice_seconds=${NOTICE_SECONDS:-30}
agent_flags=(--link "$((1200 / notice_seconds))Mbit" --expected-notice "${notice_seconds}s") # The copy limit is 128 MiB.
names="vm-1 vm-2 vm-3 vm-4"
block_count=$((52 * 256))
create_cluster
for index in 1 2 3; do start_host $index "${agent_flags[@]}"; done
wait_for_cluster 3
declare -A addresses hashes
for name in $names; do create_vm "$name" --disk 52MiB && addresses[$name]=$(get_vm_address "$name"); done
for name in $names; do query_guest 300 "${addresses[$name]}" DISK.FILL 0 $block_count "${name#vm-}" >"$name.reply" & done
wait
for name in $names; do
	[ "$(cat "$name.reply")" = OK ] || abort_setup "DISK.FILL on $name"
	hashes[$name]=$(query_guest 60 "${addresses[$name]}" DISK.HASH 0 $block_count)
	evac vm stop "$name" --timeout 30s >/dev/null || abort_setup "evac vm stop $name"
done
wait_for_cluster 3
for name in $names; do [ "$(list_holders "$name" | sort | xargs)" = "1 2 3" ] || abort_setup "$name has other holders than 1, 2 and 3"; done

revoke_host() { # INDEX
	evac host revoke "host-$1" --notice "${notice_seconds}s" --wait none --timeout 10s >/dev/null 2>&1 || abort_setup "evac host revoke host-$1"
	(sleep "$notice_seconds" && crash_host "$1") &
}
log_step "evac status --check passes"
for index in 4 5 6; do start_host $index "${agent_flags[@]}"; done
wait_until 30 has_ready_agents 6 || abort_setup "expected 6 ready agents"
has_five_voters() { [ "$(for name in $names; do evac vm show "$name" --timeout 5s; done | grep -cE '^Group .*voters (host-., ){4}host-.$')" -eq 12 ]; }
wait_until 30 has_five_voters || abort_setup "expected five voters in every group"
is_control || revoke_host 1
sleep 4
log_step "replica files on host-1: $(find host-1/disks -name 'index-*' | wc -l)"
for name in $names; do print_vm_state "$name"; done
is_control && revoke_host 1
revoke_host 2
crash_host 3
wait
log_step "both deadlines have passed"
sleep 40
lost_count=0
for name in $names; do
	evac vm start "$name" --timeout 10s >/dev/null 2>&1 && wait_until 10 is_guest_ready "$name" &&
		[ "$(query_guest 40 "${addresses[$name]}" DISK.HASH 0 $block_count)" = "${hashes[$name]}" ] && continue
	print_vm_state "$name"
	((++lost_count))
done
((lost_count == 0)) || report_bug "$lost_count of 4 admitted disks were lost to two notices and one crash"
report_success "all 4 disks are intact"
