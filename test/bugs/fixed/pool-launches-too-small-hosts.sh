#!/usr/bin/env bash
# A pool has the instance types large (512 MiB) and small (128 MiB), like the example of the manual. Spot instances of large run out, and
# the hosts of a VM with 300 MiB get notices. Expected: the pool launches large on demand, and the VM runs. CONTROL=1 lets spot
# instances of small run out too.
source "$(dirname "$0")/../harness/harness.sh" || exit 2

cp "$harness_directory/provider.py" provider
echo "{\"link\": \"1Gbit\", \"types\": {\"small\": [$((128 << 20)), $((10 << 30))], \"large\": [$((512 << 20)), $((10 << 30))]}}" >provider.json
start_controllers "test=exec:$PWD/provider"
start_gateway
has_pool_hosts() { (($(count_ready_nodes --role agent) >= 6)); }
get_field() { evac vm show database-1 -o json | jq -r ".vm.$1"; }
is_running() { [ "$(get_field state)" = VM_STATE_RUNNING ]; }
echo "host_pools: [{name: main, provider: test, instance_types: [large, small], limits: {max_hosts: 16}}]" >pool.yaml
wait_until 20 evac apply -f pool.yaml && wait_until 60 has_pool_hosts || abort_setup "the pool has not launched three hosts"
for index in 1 2; do wait_until 20 evac vm create database-$index --memory 300MiB --disk 16MiB || abort_setup "create database-$index"; done
wait_until 20 evac vm create lobby --memory 32MiB --disk 16MiB || abort_setup "create lobby"
touch empty-large-spot
is_control && touch empty-small-spot
# The first notice uses up the spare host. The pool has 30 s to replace it before the second.
for notice_index in 1 2; do
	evac host revoke "$(get_field host)" --notice 45s 2>&1 | tail -1
	sleep 30
done
wait_until 60 is_running && report_success "the VM runs on $(get_field host)"
evac host-pool show main | sed -n '/^INSTANCE/,/^$/p'
evac status | grep Problem | cut -c1-240
report_bug "the VM is $(get_field state) 90 s after the evacuation; the pool has launched $(jq '[.instances[] | select(.instance_type == "small")] | length' state.json) small hosts and $(jq '[.instances[] | select(.lifecycle == "on-demand")] | length' state.json) on demand"
