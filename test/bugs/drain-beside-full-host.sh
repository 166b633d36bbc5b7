#!/usr/bin/env bash
# Two of a disk's three holders are drained, without a deadline. A fourth host is ready, but has no room for the disk.
# Expected: the guest's I/O continues, because all three replicas are complete and reachable.
# CONTROL=1 has no fourth host, and so less capacity.
# Needs root, evac on PATH, ip, unshare, nsenter and redis-cli. Exit status: 0 correct, 1 bug, 2 harness error.
set -u
if [ -z "${IS_IN_NAMESPACE:-}" ]; then
	WORK_DIRECTORY=$(mktemp -d) || exit 2
	trap 'rmdir "$WORK_DIRECTORY"' EXIT
	IS_IN_NAMESPACE=1 WORK_DIRECTORY=$WORK_DIRECTORY timeout --signal KILL 400 \
		unshare --net --mount --pid --fork --mount-proc --kill-child bash "$0"
	exit_status=$?
	((exit_status <= 2)) || { echo "HARNESS ERROR: exit status $exit_status"; exit 2; }
	exit $exit_status
fi
abort_setup() { echo "HARNESS ERROR: $*"; exit 2; }
report_bug() { echo "BUG: $*"; exit 1; }
report_success() { echo "OK: $*"; exit 0; }
mount -t tmpfs -o size=3G,mode=700 tmpfs "$WORK_DIRECTORY" && cd "$WORK_DIRECTORY" || abort_setup "mount tmpfs"
ip link set lo up && ip link add bridge0 type bridge && ip address add 10.99.0.100/24 dev bridge0 && ip link set bridge0 up || abort_setup "create the bridge"
export EVAC_SERVER=10.99.0.1,10.99.0.2,10.99.0.3,10.99.0.4 EVAC_CREDENTIALS=$PWD/admin-credentials.json GOMAXPROCS=2
declare -A agent_pids

wait_until() { # TIMEOUT_SECONDS COMMAND...
	local deadline=$((SECONDS + $1))
	until "${@:2}" >/dev/null 2>&1; do ((SECONDS < deadline)) || return 1; sleep 0.3; done
}
create_cluster() {
	evac init --data-dir host-1 >/dev/null 2>&1 && cp host-1/join-token host-1/admin-credentials.json . || abort_setup "evac init"
}
create_network_namespace() { # INDEX
	touch "namespace-$1" && unshare "--net=namespace-$1" true &&
		ip link add "port-$1" type veth peer name eth0 netns "$PWD/namespace-$1" && ip link set "port-$1" master bridge0 up &&
		nsenter "--net=namespace-$1" sh -c "ip link set lo up && ip address add 10.99.0.$1/24 dev eth0 && ip link set eth0 up"
}
start_agent() { # INDEX [FLAG...]; a later flag overrides a default
	[ -e "namespace-$1" ] || create_network_namespace "$1" || abort_setup "create the network namespace of host-$1"
	nsenter "--net=namespace-$1" evac agent --name "host-$1" --zone "zone-$(($1 % 3))" --data-dir "host-$1" --listen "10.99.0.$1:7400" \
		--join 10.99.0.1:7400,10.99.0.2:7400,10.99.0.3:7400 --token-file join-token --metrics-listen off \
		--memory 512MiB --disk 256MiB --link 1Gbit "${@:2}" >>"host-$1.log" 2>&1 &
	agent_pids[$1]=$!
	disown
}
start_gateway() {
	evac gateway --name gateway --data-dir gateway --listen 10.99.0.100:7400 --join 10.99.0.1:7400 \
		--token-file join-token --metrics-listen off >>gateway.log 2>&1 &
	disown
}
has_ready_agents() { [ "$(evac host list --timeout 3s --role agent --state ready | tail -n +2 | wc -l)" -eq "$1" ]; }
wait_for_cluster() { wait_until 60 has_ready_agents "$1" && wait_until 60 evac status --check || abort_setup "expected $1 ready agents"; }
get_vm_host() { evac vm list --timeout 5s | awk -v name="$1" '$1 == name { sub("host-", "", $3); print $3 }'; }
get_vm_address() { evac vm list --timeout 5s | awk -v name="$1" '$1 == name { print $4 }'; }
list_holders() { evac vm show "$1" --timeout 5s | awk '/^Disk replica/ { sub("host-", "", $3); print $3 }'; }
query_guest() { timeout "$1" redis-cli -h "${@:2}" 2>/dev/null; } # TIMEOUT_SECONDS ADDRESS COMMAND...
is_guest_ready() { [ "$(query_guest 2 "$(get_vm_address "$1")" PING)" = PONG ]; }
create_vm() { # NAME [FLAG...]
	evac vm create "$1" --memory 16MiB --disk 64MiB --timeout 60s "${@:2}" >/dev/null || abort_setup "evac vm create $1"
	wait_until 20 is_guest_ready "$1" || abort_setup "no PONG from $1"
}

create_cluster
for index in 1 2 3; do start_agent $index; done
host_count=3
if [ -z "${CONTROL:-}" ]; then start_agent 4 --disk 32MiB; host_count=4; fi
start_gateway
wait_for_cluster $host_count
create_vm db
address=$(get_vm_address db)
[ "$(query_guest 30 "$address" DISK.WRITE 0 before)" = OK ] || abort_setup "DISK.WRITE before the drain"
evac host drain host-1 host-2 --wait vms --timeout 60s >/dev/null 2>&1 || abort_setup "evac host drain"
sleep 3
start_seconds=$SECONDS
write_result=$(query_guest 90 "$address" DISK.WRITE 1 after)
write_seconds=$((SECONDS - start_seconds))
read_result=$(query_guest 10 "$address" DISK.READ 0)
evac status --timeout 15s | grep Problem
evac vm show db | grep -E '^(State|Host|Disk replica)'
[ "$write_result" = OK ] && [ "$read_result" = before ] && report_success "the write ended after $write_seconds s"
report_bug "the write has not ended after $write_seconds s, and a read returned '$read_result'"
