#!/usr/bin/env bash
# Every sync of the replica journals takes 2.2 s on all three hosts, as on throttled volumes. Nothing fails, and the raft volumes are fast.
# Expected: writes wait, and complete after a few syncs. CONTROL=1 delays each sync by 0.8 s.
source "$(dirname "$0")/../harness/harness.sh" || exit 2

delay_microseconds=${DELAY_MICROSECONDS:-2200000}
is_control && delay_microseconds=800000
tracer_pids=
create_cluster
for index in 1 2 3; do start_host $index; done
wait_for_cluster 3
create_vm db
address=$(get_vm_address db)
[ "$(query_guest 10 "$address" DISK.WRITE 0 first)" = OK ] || abort_setup "DISK.WRITE"
sleep 2
for index in 1 2 3; do
	agent_pid=$(get_agent_pid $index) || abort_setup "find the agent of host-$index"
	strace --follow-forks --attach "$agent_pid" --output "syncs-$index.txt" --trace fdatasync --signal none --inject "fdatasync:delay_exit=$delay_microseconds" \
		--trace-path "$PWD/host-$index/disks/journal-0" --trace-path "$PWD/host-$index/disks/journal-1" 2>/dev/null &
	tracer_pids+=" $!"
done
sleep 3
start_time=$SECONDS
acknowledged_count=0
for block in {1..5}; do
	[ "$(query_guest 60 "$address" DISK.WRITE "$block" value)" = OK ] || break
	((++acknowledged_count))
done
sync_counts=$(for index in 1 2 3; do grep -c '= 0 (DELAYED)' "syncs-$index.txt"; done | xargs)
log_step "$acknowledged_count of 5 writes were acknowledged in $((SECONDS - start_time)) s; successful syncs per host: $sync_counts"
[ "$sync_counts" != "0 0 0" ] || abort_setup "strace has delayed no sync"
((acknowledged_count == 5)) && report_success "the writes waited for the slow syncs"
log_step "a read of an old block within 10 s returns: '$(query_guest 10 "$address" DISK.READ 0)'"
evac status --timeout 10s | grep Problem | cut -c 1-200
kill $tracer_pids
log_step "without the delay a write returns: '$(query_guest 30 "$address" DISK.WRITE 9 value)'"
report_bug "a write of one block was not acknowledged in 60 s, although every replica had synced it many times"
