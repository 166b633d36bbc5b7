#!/usr/bin/env bash
# Three agents lack CAP_SETUID and CAP_SETGID, so they cannot run their guests as another user.
# Expected: they refuse to start or to run a guest, or evac status --check fails. CONTROL=1 keeps the capabilities.
source "$(dirname "$0")/../harness/harness.sh" || exit 2

create_cluster
is_control || node_prefix=(setpriv --bounding-set -setuid,-setgid)
for index in 1 2 3; do start_agent $index; done
if ! wait_until 60 has_ready_agents 3; then
	has_exited "${node_pids[host-1]}" && grep -qi 'CAP_SETUID' host-1.log && report_success "the agent has refused to start"
	abort_setup "expected 3 ready agents"
fi
evac vm create db --memory 4MiB --disk 16MiB >/dev/null && wait_until 20 is_guest_ready db || report_success "the agents run no guest"
guest_pid=$(pgrep --full '^[^ ]*evac-guest') || abort_setup "find the guest's process"
[ "$(stat --format %u "/proc/$guest_pid")" = 0 ] || report_success "the guest has its own user"
sleep 15
wait_until 30 evac status --check || report_success "evac status --check fails"
report_bug "the guest runs as the agent's user, root, and evac status --check passes"
