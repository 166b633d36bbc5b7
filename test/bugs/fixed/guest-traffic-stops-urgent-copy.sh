#!/usr/bin/env bash
# An admitted disk has 70% of the copy limit, on links that tc limits to the rate of --link. Its three holders get their notice beside one empty
# host, on which its guest runs. LOAD selects what competes with the copy: upload (eight clients send to the guest), read (READER_COUNT readers) or write.
# Expected: the disk survives. CONTROL=1 leaves the guest idle.
source "$(dirname "$0")/../harness/harness.sh" || exit 2

block_count=$((56 * 256)) load=${LOAD:-upload}
is_control && load=none
create_bridge 10.99.0.100
create_cluster
default_agent_flags=(--link 20Mbit --expected-notice 40s --no-standby)
for index in 1 2 3; do add_namespace "host-$index" $index; start_host $index; done
wait_for_cluster 3
create_vm db --disk 60MiB --option dirty_rate=0
address=$(get_vm_address db)
[ "$(query_guest 200 "$address" DISK.FILL 0 $block_count 1)" = OK ] || abort_setup "DISK.FILL"
expected_hash=$(query_guest 60 "$address" DISK.HASH 0 $block_count)
add_namespace host-4 4; start_host 4
for index in 5 6; do add_namespace "host-$index" $index; start_host $index --memory 4KiB --disk 4KiB --lifecycle on-demand; done
wait_for_agents 6
run_setup vm migrate db --to host-4 --timeout 60s
for index in 1 2 3 4; do limit_link $index 20; done
wait_for_cluster 6
log_step "holders: $(list_holders db | xargs)"
[[ $load = *read* ]] && for reader in $(seq 0 $((${READER_COUNT:-8} - 1))); do timeout 44 redis-cli -h "$address" -r 100000 DISK.HASH $((reader * 1024)) 1024 >"read-$reader.txt" 2>&1 & done
[[ $load = *write* ]] && timeout 44 redis-cli -h "$address" -r 100000 DISK.FILL $block_count 1024 2 >write.txt 2>&1 &
[[ $load = *upload* ]] && for client in {0..7}; do head -c 60000 /dev/urandom | timeout 44 redis-cli -h "$address" -r 100000 -x ECHO 2>&1 | wc -c >"upload-$client.txt" & done
sleep 3
evac host revoke host-1 host-2 host-3 --notice 40s --wait none --timeout 10s >/dev/null 2>&1 || abort_setup "evac host revoke"
for step in 1 2 3 4; do sleep 10; log_step "MiB on host-4: $(du -sm host-4/disks | cut -f 1)"; done
crash_host 1 2 3
sleep 2; log_step "MiB received by host-4: $(ip netns exec host-4 ip -s -j link show eth0 | jq ".[0].stats64.rx.bytes / 1048576 | floor")"
log_step "MiB read: $(($(cat read-?.txt 2>/dev/null | wc -l) * 4)); bytes echoed: $(cat upload-?.txt 2>/dev/null | xargs)"
remove_link_limit 4
for index in 7 8; do add_namespace "host-$index" $index; start_host $index --link 1Gbit; done
has_data() { [ "$(query_guest 6 "$address" DISK.HASH 0 $block_count)" = "$expected_hash" ]; }
is_decided() { evac vm list --timeout 5s | grep -q disk_lost || has_data; }
wait_until 45 is_decided
! evac vm list | grep -q disk_lost && has_data && report_success "the disk is intact"
print_vm_state db
evac vm list | grep -q disk_lost || abort_setup "the disk is neither readable nor lost"
report_bug "an admitted disk was lost to its expected notices, without a crash, under the load $load"
