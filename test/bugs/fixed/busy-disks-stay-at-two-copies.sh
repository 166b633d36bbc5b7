#!/usr/bin/env bash
# Six guests on spot hosts write their disks sequentially at full speed. Each disk has a replica on the one on-demand host, whose link is
# down for 3 s. tc limits the links to the rate of --link.
# Expected: all disks have three complete copies again within 90 s. CONTROL=1 ends the writes when the link returns.
source "$(dirname "$0")/../harness/harness.sh" || exit 2

create_bridge 10.99.0.100
size_mib=160
block_count=$((size_mib * 256))
create_cluster --accept-disk-risk
start_limited_host 1 40 --lifecycle on-demand --expected-notice 20s --disk 2GiB
for index in 2 3 4 5 6 7; do start_limited_host $index 40 --expected-notice 20s --disk 2GiB; done
wait_for_cluster 7
evac cluster set --pause-rebalancing >/dev/null || abort_setup "evac cluster set"
place_vm() { [ "$(get_host_index "$1")" = "$2" ] || evac vm migrate "$1" --to "host-$2" --timeout 60s >/dev/null 2>&1 || abort_setup "evac vm migrate $1"; } # NAME INDEX
for index in 2 3 4 5 6 7; do create_vm "writer-$index" --disk ${size_mib}MiB --option dirty_rate=0; place_vm "writer-$index" $index; done
write_range() { # ADDRESS FIRST_BLOCK; writes a quarter of the disk in steps of 1 MiB
	for ((block = $2; block < $2 + block_count / 4; block += 256)); do [ -e stop-writing ] || query_guest 60 "$1" DISK.FILL $block 256 2 >/dev/null; done
}
for index in 2 3 4 5 6 7; do
	address=$(get_vm_address "writer-$index")
	for range in 0 1 2 3; do write_range "$address" $((range * block_count / 4)) & done
done
sleep 15
wait_until 20 evac status --check || abort_setup "the cluster has a problem before the fault"
log_step "the link of host-1 is down for 3 s"
ip link set host-1 down && sleep 3 && ip link set host-1 up || abort_setup "ip link set"
fault_end=$SECONDS
is_control && touch stop-writing
sleep 5
has_all_copies() { evac status --timeout 5s | grep -Eq '^Disks short of copies: +0$'; }
wait_until 100 has_all_copies && report_success "all disks have three complete copies $((SECONDS - fault_end)) s after the fault"
evac status | grep -E '^(Disks short|Problem)' | tr -s ' '
print_vm_state writer-2
log_step "MiB on the hosts: $(du -sm host-?/disks | cut -f 1 | xargs)"
report_bug "disks still lack their third copy $((SECONDS - fault_end)) s after an outage of 3 s, beside two idle hosts"
