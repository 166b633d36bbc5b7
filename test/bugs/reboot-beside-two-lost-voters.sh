#!/usr/bin/env bash
# Zone a, with two of five hosts, is lost. One second later b-2 reboots with its current files, and two replacements join.
# Expected: three of five voters run, so all VMs serve. CONTROL=1 omits the reboot.
source "$(dirname "$0")/harness/harness.sh" || exit 2

start_zone_cluster a b c a b
for index in 1 2 3 4 5; do create_vm_with_value "vm-$index"; done
power_off_host 1
power_off_host 4
sleep 1
is_control || { power_off_host 2 && sleep 1 && start_zone_host 2 b; }
start_zone_host 6 a
start_zone_host 7 a
wait_until 100 has_no_failing_vm && report_success "all VMs serve"
print_status
report_bug "the VMs $(list_failing_vms 5) are down after 100 s, although three of their five voters run with current files"
