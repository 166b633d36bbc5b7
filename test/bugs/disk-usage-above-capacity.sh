#!/usr/bin/env bash
# A holder with --disk 100MiB pauses and leaves the set of a 64 MiB disk, which then grows to 200 MiB. The holder returns.
# Expected: its used disk space does not exceed its capacity. CONTROL=1 leaves out the growth.
# Needs root, evac on PATH, ip, unshare, pgrep and redis-cli. Exit status: 0 correct, 1 bug, 2 harness error.
set -u
if [ -z "${IS_IN_NAMESPACE:-}" ]; then
	WORK_DIRECTORY=$(mktemp -d) || exit 2
	trap 'rmdir "$WORK_DIRECTORY"' EXIT
	IS_IN_NAMESPACE=1 WORK_DIRECTORY=$WORK_DIRECTORY timeout --signal KILL 560 \
		unshare --net --mount --pid --fork --mount-proc --kill-child bash "$0"
	exit_status=$?
	((exit_status <= 2)) || { echo "HARNESS ERROR: exit status $exit_status"; exit 2; }
	exit $exit_status
fi
save_logs() { [ -z "${LOG_DIRECTORY:-}" ] || { mkdir -p "$LOG_DIRECTORY" && cp ./*.log "$LOG_DIRECTORY"; }; }
abort_setup() { save_logs; echo "HARNESS ERROR: $*"; exit 2; }
report_bug() { save_logs; echo "BUG: $*"; exit 1; }
report_success() { save_logs; echo "OK: $*"; exit 0; }
log_step() { echo "[$SECONDS s] $*"; }
mount -t tmpfs -o size=2G,mode=700 tmpfs "$WORK_DIRECTORY" && cd "$WORK_DIRECTORY" || abort_setup "mount tmpfs"
ip link set lo up && ip address add 10.99.0.250/24 dev lo || abort_setup "configure the loopback interface"
export EVAC_SERVER=10.99.0.100 EVAC_CREDENTIALS=$PWD/admin-credentials.json GOMAXPROCS=2
declare -A host_pids

wait_until() { # TIMEOUT_SECONDS COMMAND...
	local deadline=$((SECONDS + $1))
	until "${@:2}" >/dev/null 2>&1; do ((SECONDS < deadline)) || return 1; sleep 0.2; done
}
create_cluster() {
	evac init --data-dir host-1 "$@" >/dev/null 2>&1 && cp host-1/join-token host-1/admin-credentials.json . || abort_setup "evac init"
}
# Each host has its own PID namespace, so that crash_host also ends its guests.
start_host() { # INDEX [FLAG...]; a later flag overrides a default
	unshare --pid --fork --mount-proc --kill-child bash -c '"$@"; sleep infinity' host \
		evac agent --name "host-$1" --zone "zone-$(($1 % 3))" --data-dir "host-$1" --listen "10.99.0.$1:7400" \
		--join 10.99.0.1:7400,10.99.0.2:7400,10.99.0.3:7400,10.99.0.100:7400 --token-file join-token --metrics-listen off \
		--log-level debug --memory 512MiB --disk 256MiB --link 1Gbit "${@:2}" >>"host-$1.log" 2>&1 &
	host_pids[$1]=$!
	disown
}
get_agent_pid() { pgrep --parent "$(pgrep --parent "${host_pids[$1]}")" --full '^evac agent'; }
crash_host() { kill -KILL "${host_pids[$1]}"; }
start_gateway() {
	evac gateway --name gateway --data-dir gateway --listen 10.99.0.100:7400 --join 10.99.0.1:7400 \
		--token-file join-token --metrics-listen off >>gateway.log 2>&1 &
	gateway_pid=$!
	disown
}
has_ready_agents() { [ "$(evac host list --timeout 3s --role agent --state ready | tail -n +2 | wc -l)" -eq "$1" ]; }
wait_for_cluster() { wait_until 60 has_ready_agents "$1" && wait_until 60 evac status --check || abort_setup "expected $1 ready agents"; }
get_vm_host() { evac vm list --timeout 5s | awk -v name="$1" '$1 == name { sub("host-", "", $3); print $3 }'; }
get_vm_address() { evac vm list --timeout 5s | awk -v name="$1" '$1 == name { print $4 }'; }
list_holders() { evac vm show "$1" --timeout 5s | awk '/^Disk replica/ { sub("host-", "", $3); print $3 }'; }
print_vm_state() { evac vm show "$1" --timeout 10s | grep -E '^(State|Reason|Disk replica)' | tr -s ' ' | sed 's/^/    /'; }
query_guest() { timeout "$1" redis-cli -h "$vm_address" "${@:2}" 2>/dev/null; } # TIMEOUT_SECONDS COMMAND...
is_guest_ready() { [ "$(query_guest 2 PING)" = PONG ]; }
create_vm() { # NAME [FLAG...]
	evac vm create "$1" --memory 4MiB --disk 64MiB --timeout 60s "${@:2}" >/dev/null || abort_setup "evac vm create $1"
	vm_address=$(get_vm_address "$1")
	wait_until 20 is_guest_ready || abort_setup "no PONG from $1"
}

create_cluster
for index in 1 2; do start_host $index --no-standby --disk 512MiB; done
start_host 3 --no-standby --memory 2MiB --disk 100MiB
start_gateway
wait_for_cluster 3
create_vm db
[ "$(query_guest 20 DISK.WRITE 0 first)" = OK ] || abort_setup "DISK.WRITE"
paused_pid=$(get_agent_pid 3)
kill -STOP "$paused_pid"
[ "$(query_guest 20 DISK.WRITE 0 second)" = OK ] || abort_setup "DISK.WRITE"
[ -n "${CONTROL:-}" ] || EVAC_SERVER=10.99.0.1 evac vm update db --disk 200MiB --timeout 20s >/dev/null || abort_setup "evac vm update"
kill -CONT "$paused_pid"
sleep 20
print_vm_state db
usage=$(evac host show host-3 | grep '^Disk:' | tr -s ' ') || abort_setup "evac host show"
read -r _ used unit _ <<<"$usage"
[ "$unit" = MiB ] || abort_setup "unexpected unit in '$usage'"
((${used%.*} <= 100)) && report_success "host-3 reports '$usage'"
report_bug "host-3 reports '$usage'"
