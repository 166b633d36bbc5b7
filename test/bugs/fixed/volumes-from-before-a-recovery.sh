#!/usr/bin/env bash
# The disks volumes of all three hosts are backed up. After a crash they are restored, the disk is reported lost, and the operator recovers it.
# The guest then overwrites a block. Ten seconds later the hosts crash again, and the same backups are restored.
# Expected: the guest reads the new value, or the VM stays down. CONTROL=1 restores backups that were made after the recovery.
source "$(dirname "$0")/../harness/harness.sh" || exit 2

back_up_volumes() {
	sleep 5 # The disk is idle, so the copies are consistent.
	for index in 1 2 3; do rm -rf "backup-$index" && cp -a --sparse=always "host-$index/disks" "backup-$index" || abort_setup "copy the volume of host-$index"; done
}
crash_and_restore_volumes() {
	crash_host 1 2 3
	sleep 2
	for index in 1 2 3; do
		rm -r "host-$index/disks" && cp -a --sparse=always "backup-$index" "host-$index/disks" || abort_setup "restore the volume of host-$index"
		start_host $index
	done
	wait_for_agents 3
}
write_value() { [ "$(query_guest 10 "$address" DISK.WRITE 0 "$1")" = OK ] || abort_setup "DISK.WRITE of $1"; } # VALUE
has_old_value() { [ "$(query_guest 3 "$address" DISK.READ 0)" = old ]; }
is_disk_lost() { evac vm show db --timeout 5s | grep -q '^State.*disk_lost'; }
has_outcome() { has_old_value || is_disk_lost; }
has_three_replicas() { evac status --check && [ "$(list_holders db | wc -l)" = 3 ]; }

create_cluster
for index in 1 2 3; do start_host $index; done
wait_for_cluster 3
create_vm db
address=$(get_vm_address db)
write_value old
back_up_volumes
write_value abandoned
sleep 5
crash_and_restore_volumes
wait_until 70 is_disk_lost || abort_setup "the first restore was not reported: $(print_vm_state db)"
run_setup vm recover db --source host-1 --accept-data-loss --timeout 60s
wait_until 30 has_old_value && wait_until 60 has_three_replicas || abort_setup "the recovery has not ended: $(print_vm_state db)"
is_control && back_up_volumes
write_value new
log_step "the guest has written 'new' after the recovery"
sleep 10
crash_and_restore_volumes
wait_until 70 has_outcome
print_vm_state db
has_old_value && { print_status; report_bug "the guest reads the value from before its acknowledged write"; }
report_success "the old value is not served"
