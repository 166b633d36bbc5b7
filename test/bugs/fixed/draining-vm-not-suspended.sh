#!/usr/bin/env bash
# A VM drains with a connected client when its host gets a notice, and no other host has free memory. Expected: it is suspended like any
# other VM, and has its memory when a host has capacity again. CONTROL=1 leaves the drain out.
source "$(dirname "$0")/../harness/harness.sh" || exit 2

get_field() { run_dev_evac vm show lobby -o json | jq -r ".vm.$1"; }
has_state() { [ "$(get_field state)" = "VM_STATE_$1" ]; }
is_draining() { [ "$(get_field drain_end_time)" != null ]; }
start_dev_cluster --hosts 4 --memory 128MiB
for name in lobby other-1 other-2 other-3; do
	run_dev_evac vm create $name --memory 96MiB --disk 16MiB >create.log 2>&1 || abort_setup "create $name: $(head -1 create.log)"
done
wait_until 20 has_state RUNNING || abort_setup "the VM does not run"
host=$(get_field host) boot_id=$(get_field boot_id)
evac dev exec -- python3 -c '
import socket, sys, time
connection = socket.create_connection((sys.argv[1], 6379), 10)
connection.sendall(b"PING\r\n")
print(connection.recv(100), flush=True)
time.sleep(200)' "$(get_field address)" >client.log 2>&1 &
wait_until 20 grep -q PONG client.log || abort_setup "the client has no connection"
if ! is_control; then
	run_dev_evac vm drain lobby --drain-timeout 30m >drain.log 2>&1 &
	wait_until 10 is_draining || abort_setup "the VM does not drain"
fi
sleep 10
has_state RUNNING || abort_setup "the drain has ended although a client is connected"
run_dev_evac host plan "$host" --notice 20s
run_dev_evac host revoke "$host" --notice 20s >revoke.log 2>&1
tail -1 revoke.log
run_dev_evac vm stop other-1 --force >/dev/null 2>&1 || abort_setup "stop other-1"
wait_until 30 has_state RUNNING
run_dev_evac events --vm lobby
has_state RUNNING && [ "$(get_field boot_id)" = "$boot_id" ] ||
	report_bug "the VM was not suspended, and has lost its memory and its client; its state is $(get_field state)"
report_success "the VM has resumed with its memory"
