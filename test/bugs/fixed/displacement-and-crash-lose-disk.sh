#!/usr/bin/env bash
# Two disks have separate holders, and two staying hosts have space for one disk each. The holders of the first disk get a notice of
# 120 s, and those of the second one 15 s later. After the deadlines one staying host crashes.
# Expected: every admitted disk survives. CONTROL=1 omits the second notice.
source "$(dirname "$0")/../harness/harness.sh" || exit 2

declare -A addresses
write_value() { addresses[$1]=$(get_vm_address "$1") && [ "$(query_guest 10 "${addresses[$1]}" DISK.WRITE 0 "value-$1")" = OK ] || abort_setup "DISK.WRITE on $1"; }
has_value() { [ "$(query_guest 3 "${addresses[$1]}" DISK.READ 0)" = "value-$1" ]; }
revoke_hosts() { # INDEX...
	evac host revoke "${@/#/host-}" --wait none --timeout 10s >/dev/null 2>&1 || abort_setup "evac host revoke $*"
	(sleep 120 && crash_host "$@") &
}
create_cluster
for index in 1 2 3; do start_host $index --disk 80MiB; done
wait_for_cluster 3
create_vm first && write_value first
for index in 4 5 6; do start_host $index --disk 80MiB; done
wait_for_cluster 6
evac vm create second --memory 4MiB --disk 64MiB --timeout 60s >/dev/null
exit_status=$?
((exit_status == 5)) && report_success "the second disk was refused"
((exit_status == 0)) && wait_until 20 is_guest_ready second && write_value second || abort_setup "evac vm create second"
for index in 7 8; do start_host $index --disk 80MiB; done
start_host 9 --disk 16MiB # A third staying voter.
wait_for_cluster 9

revoke_hosts 1 2 3
sleep 15
print_vm_state first
is_control || revoke_hosts 4 5 6
wait
sleep 10
grep -h 'displaced a copy' host-*.log | cut -c 1-160
print_vm_state first
crashed=$(evac vm show first --timeout 5s | sed -n 's/^Disk replica: *host-\([78]\) .*complete.*/\1/p' | head -n 1)
[ -n "$crashed" ] || report_bug "the first disk has no complete copy after the notices alone"
log_step "crash host-$crashed"
crash_host "$crashed"
start_host 10 --disk 1GiB
wait_until 60 has_value first && report_success "the first disk has its acknowledged write"
print_vm_state first
report_bug "a displacement left a disk with one copy, and one crash lost it"
