#!/usr/bin/env bash
# After a revocation, the VMs of four hosts run on three and use their evacuation reserve. A rolling update then changes only the image.
# Expected: all VMs run afterwards, whether the update succeeds or is refused. CONTROL=1 leaves the revocation out.
source "$(dirname "$0")/../harness/harness.sh" || exit 2

count_running_vms() { run_dev_evac vm list --state running -o json | jq '.vms | length'; }
are_all_running() { [ "$(count_running_vms)" -eq 12 ]; }
apply_image() {
	echo "vms: [{name: lobby, count: 12, driver: process, image: $1, memory: 32MiB, disk: 16MiB, labels: {app: lobby}," >lobby.yaml
	echo "  probe: {port: 6379}, update: {drain_timeout: 0s}}]" >>lobby.yaml
	run_dev_evac apply -f "$PWD/lobby.yaml"
}
start_dev_cluster --hosts 4 --memory 128MiB
for image in v1 v2; do
	head -c 1M /dev/urandom >$image.raw
	run_dev_evac image import $image "$PWD/$image.raw" >/dev/null || abort_setup "import $image"
done
apply_image v1 >apply.log 2>&1 && wait_until 30 are_all_running || abort_setup "create the VMs: $(tail -1 apply.log)"
if ! is_control; then
	run_dev_evac host revoke a-0 --notice 30s >revoke.log 2>&1 || abort_setup "revoke a-0: $(tail -1 revoke.log)"
	wait_until 30 are_all_running || abort_setup "the VMs do not run after the revocation"
fi
apply_image v2 2>&1 | cut -c1-240 | grep -v skipped
wait_until 60 are_all_running && report_success "all VMs run"
run_dev_evac vm list --state pending
run_dev_evac status | grep -A1 Problem
report_bug "the rolling update has shut down a VM for which neither the new nor the former spec gets a host; $(count_running_vms) of 12 VMs run"
