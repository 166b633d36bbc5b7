#!/usr/bin/env bash
# A host joins with a --spot-only token, and is restarted with --lifecycle on-demand. Expected: that token admits no on-demand
# agent. CONTROL=1 passes --lifecycle on-demand at the first start.
source "$(dirname "$0")/../harness/harness.sh" || exit 2

start_zone_cluster a b c
evac token create --spot-only --name fleet >spot-token && mv spot-token join-token || abort_setup "evac token create"
if ! is_control; then
	start_zone_host 4 a
	wait_until 60 has_ready_agents 4 || abort_setup "expected 4 ready agents"
	power_off_host 4
	sleep 1
fi
start_zone_host 4 a --lifecycle on-demand
is_on_demand() { evac host list --timeout 3s | grep -E '^a-4 .* on-demand +ready'; }
wait_until 20 is_on_demand && report_bug "a-4 runs as an on-demand agent, although it has only had a --spot-only token"
report_success "a-4 is not admitted as an on-demand agent"
