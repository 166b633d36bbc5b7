#!/usr/bin/env bash
# Three idle hosts are drained and released, and keep running. The three holders of a disk then get a notice of 120 s.
# Expected: the disk survives, because three running hosts have the space. CONTROL=1 uncordons the released hosts first.
source "$(dirname "$0")/../harness/harness.sh" || exit 2

create_cluster
for index in 1 2 3; do start_host $index; done
wait_for_cluster 3
create_vm db
address=$(get_vm_address db)
[ "$(query_guest 10 "$address" DISK.WRITE 0 acknowledged)" = OK ] || abort_setup "DISK.WRITE"
for index in 4 5 6; do start_host $index; done
wait_for_cluster 6
for index in 4 5 6; do evac host drain "host-$index" --wait released --timeout 60s >/dev/null 2>&1 || abort_setup "evac host drain host-$index"; done
is_control && for index in 4 5 6; do evac host uncordon "host-$index" >/dev/null || abort_setup "evac host uncordon"; done
evac host revoke host-1 host-2 host-3 --notice 120s --wait none --timeout 10s >/dev/null 2>&1 || abort_setup "evac host revoke"
sleep 120
crash_host 1 2 3
log_step "replica files on the running hosts: $(find host-[456]/disks -name 'index-*' | wc -l)"
for index in 4 5 6; do evac host uncordon "host-$index" --timeout 3s >/dev/null 2>&1; done
has_value() { [ "$(query_guest 3 "$address" DISK.READ 0)" = acknowledged ]; }
wait_until 30 has_value && report_success "the VM has its acknowledged write"
evac recover --accept-data-loss --timeout 40s 2>&1 | tail -n 3
wait_until 15 has_value && report_success "the VM has its acknowledged write after evac recover"
report_bug "a disk with one written block was lost to notices of 120 s, beside three running, empty hosts"
