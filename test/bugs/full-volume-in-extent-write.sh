#!/usr/bin/env bash
# The disks volumes of a disk's three holders become full during a sequential write. Three other hosts are empty.
# Expected: the replicas are replaced, and the write ends. The write is an import of 48 MiB.
# WRITER=guest uses DISK.FILL of a running guest, which shows the bug only if the failing batch has nothing but whole extents.
# CONTROL=1 fills the volumes before the write, whose first batches are smaller than an extent.
# Needs root, evac on PATH, ip, unshare and redis-cli. Exit status: 0 correct, 1 bug, 2 harness error.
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
ip link set lo up && ip address add 10.99.0.250/24 dev lo || abort_setup "configure the loopback interface"
export EVAC_SERVER=10.99.0.1,10.99.0.2,10.99.0.3,10.99.0.4 EVAC_CREDENTIALS=$PWD/admin-credentials.json GOMAXPROCS=2
declare -A agent_pids

wait_until() { # TIMEOUT_SECONDS COMMAND...
	local deadline=$((SECONDS + $1))
	until "${@:2}" >/dev/null 2>&1; do ((SECONDS < deadline)) || return 1; sleep 0.3; done
}
create_cluster() {
	evac init --data-dir host-1 >/dev/null 2>&1 && cp host-1/join-token host-1/admin-credentials.json . || abort_setup "evac init"
}
start_agent() { # INDEX [FLAG...]; a later flag overrides a default
	evac agent --name "host-$1" --zone "zone-$(($1 % 3))" --data-dir "host-$1" --listen "10.99.0.$1:7400" \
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
for index in 1 2 3 4 5 6; do
	mkdir -p "host-$index/disks" && mount -t tmpfs -o size=300M,mode=700 tmpfs "host-$index/disks" || abort_setup "mount tmpfs"
	start_agent $index
done
start_gateway
wait_for_cluster 6
if [ "${WRITER:-}" = guest ]; then
	create_vm db
	write_disk() { [ "$(query_guest 150 "$(get_vm_address db)" DISK.FILL 0 12288 1)" = OK ]; }
else
	evac vm create db --memory 16MiB --disk 64MiB --stopped >/dev/null || abort_setup "evac vm create"
	head -c 48M /dev/urandom >image.raw
	write_disk() { evac vm disk import db image.raw --timeout 150s 2>&1 | tail -n 2; return "${PIPESTATUS[0]}"; }
fi
holders=$(list_holders db)
echo "holders before the fault:" $holders
# Other files leave 24 MiB free on each holder's volume.
for index in $holders; do
	cat /dev/zero >"host-$index/disks/filler" 2>/dev/null
	[ -n "${CONTROL:-}" ] || truncate --size -24M "host-$index/disks/filler"
done

start_seconds=$SECONDS
write_disk
write_status=$?
write_seconds=$((SECONDS - start_seconds))
evac status --timeout 15s | grep Problem | cut -c 1-200
evac vm show db | grep -E '^(State|Disk replica)'
echo "log lines with 'replica storage failed': $(cat host-?.log | grep -c 'replica storage failed')"
((write_status == 0)) && report_success "the write ended after $write_seconds s on hosts" $(list_holders db)
((write_seconds >= 100)) || abort_setup "the write failed after $write_seconds s"
report_bug "the write has not ended after $write_seconds s, and the holders are" $(list_holders db)
