#!/usr/bin/env bash
# A spot host runs a VM, stores disk replicas and standby copies, and votes on a VM with user data. It gets a notice, and is turned off
# at the moment of its release. Expected: its data directory has no user data, disk block, memory page or private key.
# CONTROL=1 searches before the notice, and expects the user data, the disk block and the key.
source "$(dirname "$0")/../harness/harness.sh" || exit 2

create_marker() { echo "$1-$(head -c 24 /dev/urandom | base64 | tr -dc A-Za-z0-9)"; } # PREFIX
user_data=$(create_marker user-data) block=$(create_marker block) page=$(create_marker page)
start_zone_cluster a b c a b
printf 'vms:\n  - name: vm-0\n    memory: 64MiB\n    disk: 16MiB\n    driver: qemu\n    state: stopped\n    user_data: "%s"\n' "$user_data" >manifest.yaml
run_setup apply -f manifest.yaml --timeout 60s
for index in 1 2 3 4 5; do
	create_vm_with_value "vm-$index"
	[ "$(query_guest 20 "${vm_addresses[vm-$index]}" DISK.WRITE 2 "$block")" = OK ] || abort_setup "DISK.WRITE on vm-$index"
	[ "$(query_guest 20 "${vm_addresses[vm-$index]}" SET marker "$page")" = OK ] || abort_setup "SET on vm-$index"
done
[ "$(get_vm_host vm-1)" = c-3 ] || run_setup vm migrate vm-1 --to c-3
sleep 10
if ! is_control; then
	evac host revoke c-3 --notice 60s --wait released --timeout 60s >/dev/null 2>&1 || abort_setup "evac host revoke"
fi
power_off_host 3
# A private key in the encoding of SEC 1 begins with these bytes.
findings=$({ grep -rlaF -e "$user_data" -e "$block" -e "$page" host-3; LC_ALL=C grep -rlaP '\x30\x77\x02\x01\x01\x04\x20' host-3; } | xargs)
is_control && { [ "$(wc -w <<<"$findings")" -ge 3 ] && report_success "the search finds $findings" || abort_setup "the search finds only $findings"; }
[ -z "$findings" ] || report_bug "the released host keeps secrets in $findings"
report_success "the released host has no user data, disk block, memory page or key"
