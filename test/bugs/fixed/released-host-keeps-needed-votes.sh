#!/usr/bin/env bash
# In a cluster of three hosts, a-1 is drained until it is released, and is then turned off. At that moment the agent of b-2 is
# killed and starts again. A fourth host joins 10 s later. Expected: a released host can be turned off without loss, so
# all VMs serve. CONTROL=1 releases a-1 by a notice instead of a drain.
source "$(dirname "$0")/../harness/harness.sh" || exit 2

start_zone_cluster a b c
for index in 1 2 3; do create_vm_with_value "vm-$index"; done
if is_control; then
	evac host revoke a-1 --notice 12s --wait released --timeout 60s >/dev/null 2>&1 || abort_setup "evac host revoke"
elif ! evac host drain a-1 --wait released --timeout 40s >/dev/null 2>&1; then
	report_success "a-1 is not released while the groups need its votes"
fi
log_step "a-1 is released; $(evac vm show vm-1 | grep '^Group vm' | tr -s ' ')"
power_off_host 1
sleep 1
signal_agent 2 KILL
sleep 10
start_zone_host 4 a
wait_until 100 has_no_failing_vm && report_success "all VMs serve after the released host was turned off"
print_status
report_bug "the VMs $(list_failing_vms 5) are down 110 s after a released host was turned off and one agent restarted"
