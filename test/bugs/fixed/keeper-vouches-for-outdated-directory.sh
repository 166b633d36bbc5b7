#!/usr/bin/env bash
# The agent of a-1 (of three hosts) is killed, and its data directory is moved to a new machine, which commits a label and a disk write with
# b-2. That machine is then turned off and the original agent starts beside its keeper, while b-2 is cut off and the agent of c-3 has crashed
# once. The two agents of a-1 never run at once. Expected: the acknowledged write is served, or nothing.
# CONTROL=1 does not kill the agent of c-3.
source "$(dirname "$0")/../harness/harness.sh" || exit 2

get_init_pid() { pgrep -P "${node_pids[host-$1]}"; } # INDEX
start_zone_cluster a b c
create_vm_with_value vm-1
[ "$(get_vm_host vm-1)" = b-2 ] || evac vm migrate vm-1 --to b-2 >/dev/null || abort_setup "migrate vm-1"
log_step "kill the agent of a-1 and keep it down; copy its current data directory to a new machine, and start it there"
kill -STOP "$(get_init_pid 1)"; signal_agent 1 KILL; kill_time=$SECONDS; sleep 0.5
cp -a host-1 host-4
start_zone_host 4 a --name a-1 --join 10.99.0.2:7400
sleep 5
wait_until 20 env EVAC_SERVER=10.99.0.2 evac status --check --timeout 5s || abort_setup "the copy has not caught up"
log_step "cut c-3 off, and commit a label and a disk write without it"
cut_off 3 2 4 100
wait_until 15 env EVAC_SERVER=10.99.0.2 evac vm update vm-1 --label committed=yes --timeout 4s || abort_setup "evac vm update"
[ "$(query_guest 15 "${vm_addresses[vm-1]}" DISK.WRITE 0 latest)" = OK ] || abort_setup "DISK.WRITE"
log_step "the agent of c-3 crashes; the copy is turned off for good, and b-2 is cut off; the original a-1 starts after $((SECONDS - kill_time + 2)) s"
is_control || signal_agent 3 KILL
power_off_host 4; cut_off 2 1 3 100
sleep 2
run_in host-3 nft flush ruleset
kill -CONT "$(get_init_pid 1)"
export EVAC_SERVER=10.99.0.3
has_block() { block=$(query_guest 3 "${vm_addresses[vm-1]}" DISK.READ 0); [[ $block == latest || $block == value-vm-1 ]]; }
wait_until 40 has_block; log_step "block 0 before the partition ends: ${block:-no answer}"; first_block=$block
evac vm list --timeout 5s 2>&1 | cut -c 1-200
heal_network; sleep 25; wait_until 30 has_block; log_step "block 0 after the partition: ${block:-no answer}"
evac vm list --timeout 5s 2>&1 | cut -c 1-200
for server in 2 3; do EVAC_SERVER=10.99.0.$server evac vm show vm-1 --timeout 5s 2>&1 | grep -E '^(Labels|Epoch|Host|evac)' | xargs; done
print_status; grep -H -E 'agent exited|old copy|replica disabled' host-*.log | cut -c 1-200 | head
[[ $first_block == value-vm-1 || $block == value-vm-1 ]] && report_bug "vm-1 serves block 0 without the acknowledged write"
report_success "no old block was served"
