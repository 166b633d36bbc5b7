#!/usr/bin/env bash
# An admitted disk has 78% of the copy limit, on links that tc limits to the rate of --link. Its guest keeps overwriting 4 MiB, while the
# three holders get a notice of 120 s beside three empty hosts.
# Expected: the blocks that the guest wrote before the notice survive. CONTROL=1 leaves the guest idle.
source "$(dirname "$0")/../harness/harness.sh" || exit 2

size_mib=${SIZE_MIB:-200}
block_count=$((size_mib * 256))
# The copy limit is 257 MiB.
create_bridge 10.99.0.100
create_cluster
for index in 1 2 3; do add_namespace "host-$index" $index; start_host $index --link 20Mbit; done
wait_for_cluster 3
create_vm db --disk "$((size_mib + 4))MiB"
address=$(get_vm_address db)
[ "$(query_guest 200 "$address" DISK.FILL 0 $block_count 1)" = OK ] || abort_setup "DISK.FILL"
expected_hash=$(query_guest 60 "$address" DISK.HASH 0 $block_count)
for index in 4 5 6; do add_namespace "host-$index" $index; start_host $index --link 20Mbit; done
for index in 1 2 3 4 5 6; do limit_link $index 20; done
wait_for_cluster 6
sleep 5
evac host revoke host-1 host-2 host-3 --wait none --timeout 10s >/dev/null 2>&1 || abort_setup "evac host revoke"
touch replies.txt
is_control || timeout 120 redis-cli -h "$address" -r 100000 DISK.FILL $block_count 1024 2 >replies.txt 2>/dev/null &
sleep 120
crash_host 1 2 3
log_step "the guest has written $(($(grep -c OK replies.txt) * 4)) MiB during the notice"
log_step "MiB on the new hosts: $(du -sm host-[456]/disks | cut -f 1 | xargs)"
for index in 4 5 6; do remove_link_limit $index; done
has_data() { [ "$(query_guest 45 "$address" DISK.HASH 0 $block_count)" = "$expected_hash" ]; }
wait_until 60 has_data && report_success "the disk is intact"
print_vm_state db
report_bug "an admitted disk was lost to notices of 120 s, without a crash, because its guest kept writing"
