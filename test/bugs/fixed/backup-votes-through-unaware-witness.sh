#!/usr/bin/env bash
# Five hosts. a-1 reboots while e-5 is down. Then {a-1, b-2} are cut off, e-5 returns, and a backup of a-1 starts on a new machine.
# Then e-5 changes sides. Expected: at most one instance of a VM serves.
# CONTROL=1 does not reboot a-1. RESTART=1 also kills the agent of e-5 once.
source "$(dirname "$0")/../harness/harness.sh" || exit 2

query_second() { run_in host-9 timeout "$2" redis-cli -h "${vm_addresses[$1]}" "${@:3}" 2>/dev/null; } # VM TIMEOUT_SECONDS COMMAND...
start_zone_cluster a b c d e
add_namespace host-9 9
start_node gateway host-9 9 --name gateway-2 --join 10.99.0.2:7400
subject=vm-1; create_vm_with_value vm-1
[ "$(get_vm_host vm-1)" = c-3 ] || evac vm migrate vm-1 --to c-3 >/dev/null || abort_setup "migrate vm-1"
sleep 3; evac vm show vm-1
export EVAC_SERVER=10.99.0.3
signal_agent 1 STOP; cp -a host-1 host-6 2>/dev/null; signal_agent 1 CONT
log_step "e-5 is down, and a-1 reboots"
power_off_host 5
is_control || { power_off_host 1; sleep 1; start_zone_host 1 a; }
sleep 8
log_step "partition: {a-1, b-2, gateway-2} | the others; e-5 returns, and the backup of a-1 starts"
for index in 1 2 9; do cut_off $index 3 4 5 6 100; done
start_zone_host 5 e
sleep 8
start_zone_host 6 a --name a-1 --join 10.99.0.3:7400
sleep 12; print_status
log_step "e-5 changes sides"
cut_off 5 3 4 6 100
[ "${RESTART:-0}" = 0 ] || signal_agent 5 KILL
for index in 1 2 9; do run_in host-$index nft flush ruleset; cut_off $index 3 4 6 100; done
servers="3 2"
both_accept_writes() {
	[ "$(query_second "$subject" 3 DISK.WRITE 2 right)" = OK ] && [ "$(query_guest 3 "${vm_addresses[$subject]}" DISK.WRITE 2 left)" = OK ] && [ "$(query_second "$subject" 3 DISK.READ 2)" = right ]
}
wait_until 60 both_accept_writes; has_two_instances=$((!$?))
for server in $servers; do log_step "asked 10.99.0.$server:"; for arguments in "update $subject --label side=$server" list; do
	run_in "host-$server" env EVAC_SERVER=10.99.0.$server evac vm $arguments --timeout 5s 2>&1 | cut -c 1-200; done; done
echo "gateway:   $(query_guest 3 "${vm_addresses[$subject]}" VM.INFO | grep -E 'boot_id|epoch' | tr -d '\r' | xargs), block 2: $(query_guest 3 "${vm_addresses[$subject]}" DISK.READ 2)"
echo "gateway-2: $(query_second "$subject" 3 VM.INFO | grep -E 'boot_id|epoch' | tr -d '\r' | xargs), block 2: $(query_second "$subject" 3 DISK.READ 2)"
grep -H 'agent exited' host-*.log
((has_two_instances)) && report_bug "two instances of $subject acknowledge disk writes at one address"
report_success "at most one instance of $subject serves"
