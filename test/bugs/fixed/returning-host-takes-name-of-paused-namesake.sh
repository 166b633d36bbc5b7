#!/usr/bin/env bash
# host-4 crashes, and a replacement with the same name joins. The former host returns while the replacement's agent is paused for 3 s.
# Expected: the name always leads to the replacement. CONTROL=1 omits the pause.
source "$(dirname "$0")/../harness/harness.sh" || exit 2

create_cluster
for index in 1 2 3 4; do start_host $index; done
wait_for_cluster 4
crash_host 4
wait_for_agents 3
sleep 15
start_host 5 --name host-4
wait_for_agents 4
sleep 10
is_control || { signal_agent 5 STOP; (sleep 3 && signal_agent 5 CONT) & }
start_host 4
deadline=$((SECONDS + 15))
while ((SECONDS < deadline)); do
	evac host show host-4 --timeout 1s >shown.txt 2>&1
	(($? == 3)) && report_bug "the running host-4 is not found: $(cat shown.txt)"
	grep -q '10\.99\.0\.4:' shown.txt && report_bug "the name host-4 leads to the former host, although its replacement runs"
	sleep 0.1
done
grep -q '10\.99\.0\.5:' shown.txt || abort_setup "evac host show lacks the replacement's address: $(cat shown.txt)"
report_success "the name has always led to the replacement"
