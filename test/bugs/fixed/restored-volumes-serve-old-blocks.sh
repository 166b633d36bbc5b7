#!/usr/bin/env bash
# The disks volumes of all three hosts are backed up. The guest overwrites a block, the hosts crash at once, and only those volumes are restored.
# Expected: the guest reads the new value, or the VM stays down. CONTROL=1 lets 5 s pass before the crash.
source "$(dirname "$0")/../harness/harness.sh" || exit 2

create_cluster
for index in 1 2 3; do start_host $index; done
wait_for_cluster 3
create_vm db
address=$(get_vm_address db)
[ "$(query_guest 10 "$address" DISK.WRITE 0 old)" = OK ] || abort_setup "DISK.WRITE"
sleep 5
# The disk is idle, so the copies are consistent.
for index in 1 2 3; do cp -a --sparse=always "host-$index/disks" "backup-$index" || abort_setup "copy the volume of host-$index"; done
[ "$(query_guest 10 "$address" DISK.WRITE 0 new)" = OK ] || abort_setup "DISK.WRITE"
is_control && sleep 5
crash_host 1 2 3
sleep 2
for index in 1 2 3; do
	rm -r "host-$index/disks" && mv "backup-$index" "host-$index/disks" || abort_setup "restore the volume of host-$index"
	start_host $index
done
wait_for_agents 3
has_old_value() { [ "$(query_guest 3 "$address" DISK.READ 0)" = old ]; }
wait_until 60 has_old_value && report_bug "the guest reads the value from before its acknowledged write"
print_vm_state db
report_success "the old value is not served"
