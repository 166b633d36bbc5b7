#!/usr/bin/env bash
# The disks volume of the VMs' host is frozen (fsfreeze) while the guests write. The raft volume and the network work, and the guests
# continue on two other replicas. The operator then announces a notice of 30 s. The stall must begin while a write is being applied,
# so it is tried up to 25 times.
# Expected: the notice is accepted, and the VMs leave with their memory. CONTROL=1 omits the stall.
source "$(dirname "$0")/../harness/harness.sh" || exit 2

names="vm-1 vm-2 vm-3 vm-4"
declare -A addresses
create_cluster
frozen=host-2/disks
mkdir -p "$frozen" && truncate --size 2G volume.img && mkfs.ext4 -q volume.img && mount -o loop volume.img "$frozen" || abort_setup "mount the disks volume"
rmdir "$frozen/lost+found"
trap 'fsfreeze --unfreeze "$frozen" 2>/dev/null; save_logs' EXIT
for index in 1 2 3; do start_host $index; done
wait_for_cluster 3
for name in $names; do
	create_vm "$name"
	addresses[$name]=$(get_vm_address "$name")
	[ "$(get_host_index "$name")" = 2 ] || evac vm migrate "$name" --to host-2 --timeout 30s >/dev/null 2>&1 || abort_setup "evac vm migrate $name"
	[ "$(query_guest 5 "${addresses[$name]}" SET key value)" = OK ] || abort_setup "SET on $name"
done
for index in 4 5; do start_host $index --disk 16MiB; done # Voters without space for a replica.
wait_for_cluster 5

for attempt in {1..25}; do
	is_control && break
	load_pids=
	for name in $names; do
		for first_block in 1000 2000; do
			timeout 10 redis-cli -h "${addresses[$name]}" -r 100000 DISK.FILL $first_block 100 "$attempt" >/dev/null 2>&1 &
			load_pids+=" $!"
		done
	done
	sleep 1
	fsfreeze --freeze "$frozen" || abort_setup fsfreeze
	sleep 0.3
	kill $load_pids 2>/dev/null
	evac host show host-2 --timeout 6s >/dev/null 2>&1 || break
	((attempt < 25)) || break
	fsfreeze --unfreeze "$frozen" || abort_setup fsfreeze
	wait_for_cluster 5
done
log_step "attempt $attempt: $(evac host list --timeout 10s | grep host-2 | tr -s ' ')"
for name in $names; do
	[ "$(get_host_index "$name")" = 2 ] || echo "$name has left host-2 before the notice"
	[ "$(query_guest 20 "${addresses[$name]}" DISK.WRITE 0 value)" = OK ] || abort_setup "DISK.WRITE on $name"
done

deadline=$((SECONDS + 30))
for _ in 1 2 3; do evac host revoke host-2 --notice "$((deadline - SECONDS))s" --wait none --timeout 8s && break; done
sleep $((deadline - SECONDS))
crash_host 2
fsfreeze --unfreeze "$frozen" 2>/dev/null
restart_count=0
for name in $names; do
	wait_until 40 is_guest_ready "$name" || report_bug "$name does not run after the deadline"
	[ "$(query_guest 5 "${addresses[$name]}" GET key)" = value ] || ((++restart_count))
done
((restart_count == 0)) || report_bug "the host with the stalled disks volume did not accept the notice, and $restart_count of 4 VMs lost their memory"
report_success "all 4 VMs have left with their memory"
