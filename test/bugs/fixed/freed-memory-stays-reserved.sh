#!/usr/bin/env bash
# Two VMs of a revoked host each have a VM of a lower priority suspended, on two full hosts. The VM with the higher priority
# then takes the memory that becomes free first. Expected: the other VM moves live into the memory that becomes free second.
# CONTROL=1 gives both the same priority, so that neither takes the other's memory.
source "$(dirname "$0")/../harness/harness.sh" || exit 2

default_agent_flags=(--memory 1GiB --disk 20GiB --allow-overcommit)
create_vm_on_host() { # NAME HOST_INDEX FLAG...
	local index
	for index in 1 2 3; do ((index == $2)) || evac host cordon "host-$index" >/dev/null 2>&1; done
	sleep 2
	evac vm create "$1" --memory 64MiB --disk 1MiB "${@:3}" >/dev/null || abort_setup "evac vm create $1"
	for index in 1 2 3; do evac host uncordon "host-$index" >/dev/null 2>&1; done
	[ "$(get_vm_host "$1")" = "host-$2" ] || abort_setup "VM $1 is not on host-$2"
}

create_cluster
agent_flags=(--link 400Mbit --evacuation-reserve 0 --expected-notice 25s)
for index in 1 2; do start_agent $index "${agent_flags[@]}" --memory 64MiB; done
start_agent 3 "${agent_flags[@]}" --memory 128MiB
for index in 4 5; do start_agent $index "${agent_flags[@]}" --memory 16MiB; done
wait_for_agents 5
evac cluster set --pause-rebalancing >/dev/null || abort_setup "evac cluster set"
# The suspension of slow-victim takes about 2 s, and that of fast-victim a fraction of a second.
create_vm_on_host slow-victim 1 --priority -2 --option random=1 --option dirty_rate=100MiB/s
create_vm_on_host fast-victim 2 --priority -1 --option zero=1 --option dirty_rate=0
create_vm_on_host high 3 --priority "$(is_control && echo 0 || echo 1)" --option zero=1 --option dirty_rate=0
create_vm_on_host low 3 --priority 0 --option zero=1 --option dirty_rate=0
sleep 10
timeout 40 evac host revoke host-3 --notice 25s >/dev/null 2>&1
sleep 3
evac events -o json | jq -r '(.events // [.])[] | select(.type | test("suspended|resumed|migrated|evicted|restarted|host_revoked|expected"))
	| [.time[11:23], .vm, .type, .host, .cause, .message] | map(. // "") | join(" ")' | tee events.txt
grep -q 'slow-victim suspended' events.txt && grep -q 'fast-victim suspended' events.txt || abort_setup "expected the suspension of both victims"
grep -q 'low migrated' events.txt && grep -q 'high migrated' events.txt && report_success "both VMs have moved live"
report_bug "two VMs were suspended to free two hosts, but only one VM has moved live: $(grep -E ' (low|high) (evicted|suspended)' events.txt)"
