#!/usr/bin/env bash
# Lists are typed with a space after the comma: join in a configuration file, and --label.
# Expected: the space is ignored, or refused with status 2. CONTROL=1 omits the spaces.
source "$(dirname "$0")/../harness/harness.sh" || exit 2

start_cluster_with_store 3
separator=", "
is_control && separator=,
failures=
if evac vm create lobby --memory 16MiB --disk 16MiB --label "app=lobby${separator}env=prod" >/dev/null; then
	evac vm stop --label env=prod >/dev/null || failures+="the label env=prod does not select the VM; "
fi
# No node has the first address, as after the loss of the first seed.
echo "join: 10.99.0.77:7400${separator}10.99.0.1:7400" >agent.yaml
node_flags=(--config agent.yaml --token-file join-token)
start_agent 4
if ! wait_until 30 has_ready_agents 4 && kill -0 "${node_pids[host-4]}" 2>/dev/null; then
	grep -m 1 'cannot join' host-4.log
	failures+="the agent runs and never joins through its second seed"
fi
[ -z "$failures" ] || report_bug "$failures"
report_success "both lists were read correctly, or refused"
