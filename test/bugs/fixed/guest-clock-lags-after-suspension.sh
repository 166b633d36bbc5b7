#!/usr/bin/env bash
# A Linux guest is suspended for a minute. Expected: its clock jumps to the current time when it resumes, as
# docs/suspension.md says. CONTROL=1 waits for a minute without a suspension.
source "$(dirname "$0")/../harness/harness.sh" || exit 2

require_qemu_image

start_single_zone_cluster 4
create_qemu_vm store
address=$(evac vm list | grep -oE '10\.200\.[0-9]+\.[0-9]+' | head -n 1)
measure_lag() { # prints the host's time minus the guest's in seconds
	python3 - "$address" <<'END'
import socket, sys, time
connection = socket.create_connection((sys.argv[1], 6379), 3)
connection.sendall(b"TIME\r\n")
print(round(time.time() - int(connection.recv(100).split()[2])))
END
}
has_state() { [ "$(evac vm list --timeout 3s | awk '$1 == "store" { print $2 }')" = "$1" ]; } # STATE
wait_until 150 measure_lag && first_lag=$(measure_lag) || abort_setup "the guest does not answer"
source_host=$(evac vm list | awk '$1 == "store" { print $3 }')
other_hosts=$(seq -f host-%g 4 | grep -vx "$source_host")
if ! is_control; then
	sleep 15
	for host in $other_hosts; do evac host cordon "$host" >/dev/null || abort_setup "evac host cordon"; done
	timeout 5 evac host revoke "$source_host" --notice 30s >/dev/null 2>&1
	wait_until 60 has_state suspended || abort_setup "the VM was not suspended"
fi
sleep 60
for host in $other_hosts; do evac host uncordon "$host" >/dev/null || abort_setup "evac host uncordon"; done
wait_until 60 has_state running && wait_until 60 measure_lag || abort_setup "the guest does not answer after its resumption"
sleep 20
last_lag=$(measure_lag) || abort_setup "the guest does not answer after its resumption"
evac events --vm store | grep -E 'suspended|resumed|restart'
((last_lag - first_lag <= 10)) || report_bug "the guest's clock lagged by $first_lag s before the suspension, and lags by $last_lag s after it"
report_success "the guest's clock lagged by $first_lag s, and now lags by $last_lag s"
