#!/usr/bin/env bash
# One holder is revoked, and no other host has space, so the log has two members. 20 s later the VM's host crashes, and
# the last holder reboots 10 s after that. An empty host then joins. The last holder has every block.
# Expected: the VM restarts by itself with its last write. CONTROL=1 omits the reboot.
source "$(dirname "$0")/../harness/harness.sh" || exit 2

create_cluster
for index in 1 2 3; do start_host $index; done
wait_for_cluster 3
create_vm db
address=$(get_vm_address db)
for index in 4 5 6; do start_host $index --disk 16MiB; done # Voters without space for a replica.
wait_for_cluster 6
crashed=$(get_host_index db)
read -r restarted revoked < <(list_holders db | grep -vx "$crashed" | xargs)
run_setup host revoke "host-$revoked" --notice 20s --wait none # Without a successor it keeps its copy until the deadline.
sleep 20
crash_host "$revoked"
sleep 20
[ "$(query_guest 10 "$address" DISK.WRITE 0 acknowledged)" = OK ] || abort_setup "DISK.WRITE"
[ "$(get_host_index db)" = "$crashed" ] || abort_setup "the VM has left host-$crashed"
crash_host "$crashed"
sleep 10
is_control || { crash_host "$restarted" && sleep 1 && start_host "$restarted"; }
sleep 5
start_host 7
has_value() { [ "$(query_guest 3 "$address" DISK.READ 0)" = acknowledged ]; }
wait_until 75 has_value && report_success "the VM restarted with its last acknowledged write"
print_vm_state db
evac vm recover db --accept-data-loss --timeout 60s 2>&1 | tail -n 3
wait_until 20 has_value && report_bug "the VM stayed down until evac vm recover, although a running host had every write"
report_bug "the disk is lost, also for evac vm recover"
