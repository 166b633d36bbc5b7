#!/usr/bin/env bash
# One of five agents has no free file descriptor, so its kernel completes connections that it never accepts. The CLI uses the gateway.
# Expected: 30 s later, each of 25 commands succeeds through one of the other four agents. CONTROL=1 omits the limit.
source "$(dirname "$0")/../harness/harness.sh" || exit 2

start_zone_cluster a b c a b
create_vm db
is_control || prlimit --pid "$(get_agent_pid 5)" --nofile=8: || abort_setup prlimit
sleep 30
command_pids=
for index in {1..25}; do
	evac vm show db --timeout 30s >"command-$index.txt" 2>&1 &
	command_pids+=" $!"
	sleep 0.2
done
failure_count=0
for pid in $command_pids; do wait "$pid" || ((++failure_count)); done
grep -h '^evac:' command-*.txt | sort | uniq -c
EVAC_SERVER=10.99.0.1 print_status
((failure_count == 0)) || report_bug "$failure_count of 25 commands through the gateway waited for their whole timeout of 30 s"
report_success "all commands have succeeded"
