#!/usr/bin/env bash
# A manifest with the key update raises memory above that of every host. Expected: the guest keeps running, as it does when
# evac vm restart refuses that change. CONTROL=1 leaves the key out, and runs evac vm restart --changed.
source "$(dirname "$0")/../harness/harness.sh" || exit 2

get_field() { run_dev_evac vm show lobby -o json | jq -r ".vm.$1"; }
is_running() { [ "$(get_field state)" = VM_STATE_RUNNING ]; }
update=", update: {drain_timeout: 10s}"
is_control && update=
write_manifest() { echo "vms: [{name: lobby, memory: $1, disk: 16MiB, labels: {app: lobby}, probe: {port: 6379}$update}]" >lobby.yaml; }
start_dev_cluster --hosts 3 --memory 1GiB
write_manifest 64MiB
run_dev_evac apply -f "$PWD/lobby.yaml" >apply.log 2>&1 && wait_until 20 is_running || abort_setup "create the VM: $(tail -1 apply.log)"
boot_id=$(get_field boot_id)
write_manifest 64GiB
start_time=$SECONDS
run_dev_evac apply -f "$PWD/lobby.yaml"
is_control && run_dev_evac vm restart -l app=lobby --changed
wait_until 20 is_running
[ "$(get_field boot_id)" = "$boot_id" ] ||
	report_bug "the guest was shut down for a spec that fits on no host, and the command took $((SECONDS - start_time)) s to roll it back"
report_success "the guest has kept running"
