#!/usr/bin/env bash
# Three spot agents, whose firmware is that of an EC2 instance, start without --notice-source, so that every revocation would be a crash.
# Expected: they refuse to start, or evac status --check fails. CONTROL=1 chooses --notice-source none.
source "$(dirname "$0")/../harness/harness.sh" || exit 2

create_cluster
mount -t tmpfs tmpfs /sys/class && mkdir -p /sys/class/dmi/id && echo 'Amazon EC2' >/sys/class/dmi/id/sys_vendor || abort_setup "replace the firmware's strings"
source_flags=()
is_control && source_flags=(--notice-source none)
for index in 1 2 3; do start_node agent "host-$index" $index --zone "zone-$index" --lifecycle spot --memory 512MiB --disk 1GiB --link 1Gbit "${source_flags[@]}"; done
if ! wait_until 60 has_ready_agents 3; then
	has_exited "${node_pids[host-1]}" && grep -q notice-source host-1.log && report_success "the agent has refused to start"
	abort_setup "expected 3 ready agents"
fi
create_vm db
sleep 15
wait_until 30 evac status --check && ! is_control && report_bug "no spot host has a notice source, and evac status --check passes"
report_success "the hosts have an explicit choice, or evac status --check fails"
