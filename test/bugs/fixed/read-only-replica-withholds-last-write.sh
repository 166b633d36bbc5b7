#!/usr/bin/env bash
# The disks volumes of a disk's three holders become full during a sequential write, which then continues on new replicas. The holders
# get a notice of 120 s, so the VM migrates while the new replicas are rebuilding. The copy needs about 40 s.
# Expected: the disk survives. CONTROL=1 migrates the VM before the volumes become full.
source "$(dirname "$0")/../harness/harness.sh" || exit 2

old_block_count=$((96 * 256)) new_block_count=$((16 * 256))
create_cluster
for index in 1 2 3; do
	mkdir -p "host-$index/disks" && mount -t tmpfs -o size=600M,mode=700 tmpfs "host-$index/disks" || abort_setup "mount the disks volume of host-$index"
	start_host $index --disk 256MiB --no-standby
done
wait_for_cluster 3
create_vm db --disk 128MiB
address=$(get_vm_address db)
[ "$(query_guest 90 "$address" DISK.FILL 0 $old_block_count 1)" = OK ] || abort_setup "DISK.FILL"
expected_hash=$(query_guest 60 "$address" DISK.HASH 0 $old_block_count)
for index in 4 5 6; do start_host $index --link 20Mbit --no-standby; done
wait_for_cluster 6
is_control && { evac vm migrate db --to host-4 --timeout 60s >/dev/null 2>&1 || abort_setup "evac vm migrate"; }

for index in 1 2 3; do
	fallocate --length $(($(df --output=avail -B1 "host-$index/disks" | tail -n 1) - 4 * 1024 * 1024)) "host-$index/disks/other-file" || abort_setup fallocate
done
[ "$(query_guest 90 "$address" DISK.FILL $old_block_count $new_block_count 2)" = OK ] || abort_setup "the write did not continue: $(print_vm_state db)"
log_step "the write has ended" && print_vm_state db

evac host revoke host-1 host-2 host-3 --wait none --timeout 10s >/dev/null 2>&1 || abort_setup "evac host revoke"
deadline=$((SECONDS + 120))
has_moved() { (($(get_host_index db) > 3)); }
wait_until 60 has_moved || abort_setup "the VM has not migrated"
[ "$(query_guest 30 "$address" DISK.WRITE $((old_block_count + new_block_count)) value)" = OK ] || abort_setup "DISK.WRITE"
log_step "the VM runs on host-$(get_host_index db), and has written a block"
has_new_copies() { (($(evac vm show db --timeout 5s | grep -c '^Disk replica: *host-[456] .*complete') == 3)); }
wait_until $((deadline - SECONDS)) has_new_copies
log_step "the holders end" && print_vm_state db
crash_host 1 2 3
has_data() { [ "$(query_guest 60 "$address" DISK.HASH 0 $old_block_count)" = "$expected_hash" ]; }
wait_until 50 has_data && report_success "the disk is intact"
print_vm_state db
evac vm recover db --accept-data-loss --timeout 30s 2>&1 | tail -n 3
report_bug "the new replicas never received the last write of the read-only holders, and the disk was lost without a crash"
