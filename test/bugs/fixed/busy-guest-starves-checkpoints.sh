#!/usr/bin/env bash
# With an object store, a guest writes its disk sequentially at full speed on the host that uploads the disk's checkpoints. tc limits
# the links to the rate of --link. The guest then becomes idle, and the three holders get the expected notice beside three empty hosts.
# Expected: checkpoints follow the writes, so the disk survives. CONTROL=1 delays the notice until a checkpoint has the writes.
# OWNER=other runs the guest on another holder than the uploader.
source "$(dirname "$0")/../harness/harness.sh" || exit 2

create_bridge 10.99.0.100
size_mib=${SIZE_MIB:-240}
block_count=$((size_mib * 256))
start_store
create_cluster "${store_flags[@]}"
for index in 1 2 3; do start_limited_host $index 40 --expected-notice 30s; done
wait_for_cluster 3
create_vm db --disk "$((size_mib + 4))MiB" --option dirty_rate=0
address=$(get_vm_address db)
query_guest 20 "$address" DISK.FILL 0 16 1 >/dev/null
find_uploader() { for uploader in 1 2 3; do (($(read_metric $uploader evac_checkpoints_total) > 0)) && return; done; return 1; }
wait_until 80 find_uploader || abort_setup "no host has uploaded a checkpoint"
owner=$uploader
[ "${OWNER:-uploader}" = other ] && owner=$((uploader % 3 + 1))
[ "$(get_host_index db)" = $owner ] || evac vm migrate db --to host-$owner --timeout 30s >/dev/null 2>&1 || abort_setup "evac vm migrate"
for index in 4 5 6; do start_limited_host $index 40 --expected-notice 30s; done
wait_for_cluster 6
log_step "host-$uploader uploads the checkpoints, and host-$owner runs the guest"
for writer in 0 1 2 3; do query_guest 300 "$address" DISK.FILL $((writer * block_count / 4)) $((block_count / 4)) 2 >"reply-$writer" & done
while [ -n "$(jobs -r)" ]; do
	sleep 5
	((SECONDS / 5 % 3)) || log_step "checkpoints: $(for index in 1 2 3; do read_metric $index evac_checkpoints_total; done | xargs), bucket: $(du -sm store | cut -f 1) MiB, replica: $(du -sm host-1/disks | cut -f 1) MiB, status --check: $(evac status --check >status.txt 2>&1; echo $?)"
done
[ "$(cat reply-? | xargs)" = "OK OK OK OK" ] || abort_setup "DISK.FILL: $(cat reply-?)"
log_step "the guest has written $size_mib MiB, and is idle from now on; bucket: $(du -sm store | cut -f 1) MiB"
has_no_tail() { (($(read_metric $uploader evac_checkpoint_tail_bytes) < 16 << 20)); }
if is_control; then wait_until 200 has_no_tail || abort_setup "the checkpoints have not caught up within 200 s"; fi
log_step "the latest checkpoint lacks $(($(read_metric $uploader evac_checkpoint_tail_bytes) >> 20)) MiB"
evac status --check | grep -E "^(Disks too|Problem)"; echo "evac status --check exits with ${PIPESTATUS[0]}"
evac host revoke host-1 host-2 host-3 --notice 30s --wait none --timeout 10s >/dev/null 2>&1 || abort_setup "evac host revoke"
sleep 30
crash_host 1 2 3
log_step "MiB on the new hosts: $(du -sm host-[456]/disks | cut -f 1 | xargs); bucket: $(du -sm store | cut -f 1) MiB"
for index in 4 5 6; do remove_link_limit $index; done
is_decided() { evac vm list --timeout 5s | grep -q disk_lost || grep -Eqx '[0-9a-f]+' hash.txt; }
touch hash.txt
until query_guest 150 "$address" DISK.HASH 0 $block_count >hash.txt && is_decided; do sleep 1; done &
wait_until 170 is_decided || { print_vm_state db; abort_setup "the disk is neither readable nor lost"; }
print_vm_state db
evac vm list | grep -q disk_lost && report_bug "notices alone have lost the disk, because the guest's earlier writes had starved its checkpoints"
report_success "every block is readable"
