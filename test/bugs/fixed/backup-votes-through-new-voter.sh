#!/usr/bin/env bash
# Host a-1 of three is cut off, and its backup starts on a new machine and is verified. c-3 is replaced by c-5, and the network then
# separates {copy, b-2} from {a-1, c-5}. Expected: at most one instance of a VM serves. CONTROL=1 keeps c-3.
source "$(dirname "$0")/../harness/harness.sh" || exit 2

query_second() { run_in host-9 timeout "$2" redis-cli -h "${vm_addresses[$1]}" "${@:3}" 2>/dev/null; } # VM TIMEOUT_SECONDS COMMAND...

start_zone_cluster a b c
add_namespace host-9 9
start_node gateway host-9 9 --name gateway-2 --join 10.99.0.3:7400
for index in 1 2 3; do create_vm_with_value "vm-$index"; [ "$(get_vm_host "vm-$index")" = b-2 ] && subject=vm-$index; done
[ -n "${subject:-}" ] || { subject=vm-1; evac vm migrate vm-1 --to b-2 >/dev/null || abort_setup "migrate vm-1"; }
log_step "back up a-1"
signal_agent 1 STOP; cp -a host-1 host-4 2>/dev/null; signal_agent 1 CONT
for index in 1 2 3 4 5; do evac vm update "$subject" --label "step=$index" >/dev/null || abort_setup "evac vm update"; done
log_step "a-1 is cut off; start its backup on a new machine"
cut_off 1 2 3 4 5 9 100
sleep 6
start_zone_host 4 a --name a-1 --join 10.99.0.2:7400
sleep 5
wait_until 60 env EVAC_SERVER=10.99.0.2 evac status --check --timeout 5s || print_status
third=3
if ! is_control; then
	log_step "replace c-3 by c-5"
	export EVAC_SERVER=10.99.0.2
	third=5; start_zone_host 5 c --join 10.99.0.2:7400
	wait_until 30 has_ready_agents 4 || abort_setup "c-5 has not joined"
	evac host drain c-3 --wait released --timeout 45s >/dev/null 2>&1 || abort_setup "evac host drain"
	power_off_host 3; sleep 3
fi
log_step "partition: {copy of a-1, b-2, gateway} | {a-1, host $third, gateway-2}"
cut_off $third 2 4 100
cut_off 9 2 4 100
sleep 2
run_in host-1 nft flush ruleset
cut_off 1 2 4 100
both_accept_writes() {
	[ "$(query_second "$subject" 3 DISK.WRITE 2 right)" = OK ] && [ "$(query_guest 3 "${vm_addresses[$subject]}" DISK.WRITE 2 left)" = OK ] && [ "$(query_second "$subject" 3 DISK.READ 2)" = right ]
}
wait_until 60 both_accept_writes; has_two_instances=$((!$?))
for server in 2 $third; do log_step "asked 10.99.0.$server:"; run_in "host-$server" env EVAC_SERVER=10.99.0.$server evac vm update "$subject" --label side=$server --timeout 5s 2>&1 | head -3; run_in "host-$server" env EVAC_SERVER=10.99.0.$server evac vm list --timeout 5s 2>&1 | cut -c 1-200; done
echo "gateway:   $(query_guest 3 "${vm_addresses[$subject]}" VM.INFO | grep -E 'boot_id|epoch' | tr -d '\r' | xargs), block 2: $(query_guest 3 "${vm_addresses[$subject]}" DISK.READ 2)"
echo "gateway-2: $(query_second "$subject" 3 VM.INFO | grep -E 'boot_id|epoch' | tr -d '\r' | xargs), block 2: $(query_second "$subject" 3 DISK.READ 2)"
grep -H 'agent exited' host-*.log
((has_two_instances)) && report_bug "two instances of $subject acknowledge disk writes at one address"
report_success "at most one instance of $subject serves"
