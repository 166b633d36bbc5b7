#!/usr/bin/env bash
# The three holders of a disk get a notice of 24 h, as for a scheduled maintenance. Three other hosts stay, but have no space for the disk.
# Expected: the guest's I/O continues, because all three replicas are complete and reachable. CONTROL=1 omits the other hosts.
source "$(dirname "$0")/../harness/harness.sh" || exit 2

create_cluster
for index in 1 2 3; do start_host $index; done
wait_for_cluster 3
create_vm db
address=$(get_vm_address db)
is_control || { for index in 4 5 6; do start_host $index --disk 16MiB; done && wait_for_cluster 6; }
[ "$(query_guest 10 "$address" DISK.WRITE 0 first)" = OK ] || abort_setup "DISK.WRITE"
evac host revoke host-1 host-2 host-3 --notice 24h --wait none --timeout 10s >/dev/null 2>&1 || abort_setup "evac host revoke"
sleep 10
[ "$(query_guest 60 "$address" DISK.WRITE 1 second)" = OK ] && report_success "the write was acknowledged"
log_step "a read of an old block within 10 s returns: '$(query_guest 10 "$address" DISK.READ 0)'"
print_vm_state db
evac status --timeout 10s | grep -A 1 disk_stalled | cut -c 1-200
report_bug "the guest's I/O hangs beside three complete replicas, 24 h before their deadline"
