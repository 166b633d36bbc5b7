#!/usr/bin/env bash
# Five VMs of one anti-affinity group run on five hosts of a pool that may shrink to three and grow to ten. No host gets a notice.
# Expected: the VMs stay on different hosts. CONTROL=1 has three VMs.
source "$(dirname "$0")/../harness/harness.sh" || exit 2

vm_count=5
is_control && vm_count=3
count_hosts_with_vms() { run_dev_evac vm list -o json | jq '[.vms[].host | select(. != null and . != "")] | unique | length'; }
is_separated() { [ "$(count_hosts_with_vms)" -eq $vm_count ]; }
start_dev_cluster --host-pool --hosts 5 --memory 1GiB
echo "vms: [{name: etcd, count: $vm_count, memory: 32MiB, disk: 16MiB, anti_affinity_group: etcd}]" >vms.yaml
run_dev_evac apply -f "$PWD/vms.yaml" >apply.log 2>&1 || abort_setup "create the VMs: $(tail -1 apply.log)"
wait_until 20 is_separated || abort_setup "the VMs have not started on different hosts"
# min_hosts gets its default of 3.
echo "host_pools: [{name: main, provider: local, instance_types: [local], limits: {max_hosts: 10}, timing: {consolidate_after: 10s}}]" >pool.yaml
run_dev_evac apply -f "$PWD/pool.yaml" >apply.log 2>&1 || abort_setup "update the pool: $(tail -1 apply.log)"
shared_count=0
for ((sample = 0; sample < 45; sample++)); do
	sleep 2
	host_count=$(count_hosts_with_vms) && [ -n "$host_count" ] || abort_setup "evac vm list"
	((host_count == vm_count)) || shared_count=$((shared_count + 1))
done
run_dev_evac host-pool list
run_dev_evac status | grep -A1 Problem
((shared_count <= 2)) || report_bug "the pool's consolidation has put $vm_count VMs of one anti-affinity group on $host_count hosts, for $shared_count of 45 samples"
report_success "the $vm_count VMs have stayed on different hosts"
