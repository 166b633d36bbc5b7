#!/usr/bin/env bash
# The device of the disks volume on the VM's own host stops answering, while the guest only reads. Two other replicas are healthy.
# Expected: the stalled replica delays I/O once, by about 10 s. The script also needs mkfs.ext4, fsfreeze and two loop devices.
# CONTROL=1 writes one block after the stall has begun.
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
mkdir -p outer host-2/disks
truncate --size 400M outer.img && mkfs.ext4 -q outer.img && mount -o loop outer.img outer || abort_setup "mount the outer file system"
truncate --size 320M outer/inner.img && mkfs.ext4 -q outer/inner.img && mount -o loop outer/inner.img host-2/disks || abort_setup "mount the inner file system"
rmdir host-2/disks/lost+found
for index in 1 2 3; do start_agent $index; done
start_gateway
wait_for_cluster 3
create_vm db
[ "$(get_vm_host db)" = 2 ] || evac vm migrate db --to host-2 --timeout 60s >/dev/null 2>&1 || abort_setup "evac vm migrate"
address=$(get_vm_address db)
[ "$(query_guest 60 "$address" DISK.FILL 0 16384 1)" = OK ] || abort_setup "DISK.FILL"
start_agent 4
wait_for_cluster 4
sync -f host-2/disks

# The loop device's worker blocks in a write to the frozen outer file system, so all later requests wait too.
trap 'fsfreeze --unfreeze outer' EXIT
fsfreeze --freeze outer || abort_setup fsfreeze
dd if=/dev/zero of=host-2/disks/other-file bs=4k count=1 oflag=direct,sync status=none &
sleep 1
[ -z "${CONTROL:-}" ] || [ "$(query_guest 70 "$address" DISK.WRITE 0 value)" = OK ] || abort_setup "DISK.WRITE"
slow_count=0
for extent in 10 20 30 40 50 60; do
	start_seconds=$SECONDS
	hash=$(query_guest 30 "$address" DISK.HASH $((extent * 128)) 64)
	echo "the read of extent $extent returned '$hash' after $((SECONDS - start_seconds)) s"
	((SECONDS - start_seconds >= 8)) && slow_count=$((slow_count + 1))
done
evac status --timeout 15s | grep Problem | cut -c 1-200
evac vm show db | grep '^Disk replica'
((slow_count <= 1)) && report_success "$slow_count of 6 reads took 8 s or more"
report_bug "$slow_count of 6 consecutive reads took 8 s or more"
