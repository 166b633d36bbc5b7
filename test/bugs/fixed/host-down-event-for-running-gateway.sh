#!/usr/bin/env bash
# A gateway gets SIGTERM and starts again at once, as in an upgrade.
# Expected: no host_down event names it after it serves again. CONTROL=1 omits the restart.
source "$(dirname "$0")/../harness/harness.sh" || exit 2

default_agent_flags=(--memory 1GiB --disk 20GiB --allow-overcommit)
start_second_gateway() {
	unshare --net sleep 400 &
	namespace_pid=$!
	disown
	sleep 0.5
	ip link add name outer type veth peer name inner netns $namespace_pid && ip address add 10.98.0.1/24 dev outer && ip link set outer up &&
		nsenter -t $namespace_pid -n ip -batch - <<<$'link set lo up\naddress add 10.98.0.2/24 dev inner\nlink set inner up\nroute add 10.99.0.0/24 via 10.98.0.1' ||
		abort_setup "create the namespace of the second gateway"
	run_second_gateway
}
run_second_gateway() {
	nsenter -t $namespace_pid -n evac gateway --name second --data-dir second --listen 10.98.0.2:7400 "${node_flags[@]}" \
		--metrics-listen off >>second.log 2>&1 &
	gateway_pid=$!
}
is_second_gateway_ready() { evac host list --timeout 3s -o json | jq -e '.hosts | any(.name == "second" and (.state | test("ready"; "i")))'; }

create_cluster
for index in 1 2 3; do start_agent $index; done
wait_for_agents 3
start_second_gateway
wait_until 30 is_second_gateway_ready || abort_setup "the second gateway is not ready"
sleep 10
if ! is_control; then
	kill -TERM $gateway_pid
	wait $gateway_pid
	run_second_gateway
	sleep 1
	wait_until 3 is_second_gateway_ready || abort_setup "the second gateway is not ready after its restart"
fi
ready_time=$(date -u +%FT%T)
sleep 30
is_second_gateway_ready >/dev/null || abort_setup "the second gateway has ended"
down_times=$(evac events -o json | jq -r '(.events // [.])[] | select(.type == "host_down" and .host == "second") | .time') || abort_setup "evac events"
[[ -z $down_times || $down_times < $ready_time ]] && report_success "no host_down event names the running gateway"
report_bug "the gateway has been ready since $ready_time, and its latest event is a host_down at $down_times"
