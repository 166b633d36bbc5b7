#!/usr/bin/env bash
# Runs six agents in private namespaces, each on a loop device, and injects faults into the replication of one disk.
#
#   disk_faults.sh campaign OUTPUT_DIRECTORY [PHASE:FAULT...]
#     Injects each FAULT (pause, notice, crash, power_loss) into each PHASE (takeover, member_change, fill) under load, and
#     checks the recorded history.
#   disk_faults.sh moved_volume OUTPUT_DIRECTORY
#     Returns the only volume with the last write under a new host ID, and expects that a recovery keeps that write.
#
# HAS_OBJECT_STORE=1 adds a local S3 server. Needs root, evac and promises on PATH,
# ip, unshare, nsenter, mkfs.ext4, jq and redis-cli. Exit status: 0 correct, 1 violation, 2 harness error.
set -u
if [ -z "${WORK_DIRECTORY:-}" ]; then
	OUTPUT_DIRECTORY=$(realpath "$2") && WORK_DIRECTORY=$(mktemp -d) || exit 2
	export OUTPUT_DIRECTORY WORK_DIRECTORY
	trap 'rmdir "$WORK_DIRECTORY"' EXIT
	timeout --signal KILL "${TIMEOUT_SECONDS:-1200}" unshare --net --mount --pid --fork --mount-proc --kill-child bash "$0" "$@"
	exit_status=$?
	exit $((exit_status <= 2 ? exit_status : 2))
fi

host_indexes=(1 2 3 4 5 6)
declare -A namespace_pids host_names
EVAC_SERVER=$(printf "10.99.0.%s:7403," "${host_indexes[@]}")
export EVAC_SERVER=${EVAC_SERVER%,} EVAC_CREDENTIALS=$WORK_DIRECTORY/admin-credentials.json
export GOMAXPROCS=2 AWS_ACCESS_KEY_ID=key AWS_SECRET_ACCESS_KEY=secret

print_step() { echo "$(date -u +%T.%3N) $*"; }
abort_setup() { print_step "HARNESS ERROR: $*"; exit 2; }
wait_until() { # TIMEOUT_SECONDS COMMAND...
	local deadline=$((SECONDS + $1))
	until "${@:2}" >/dev/null 2>&1; do ((SECONDS < deadline)) || return 1; sleep 0.3; done
}
list_descendants() { local child; for child in $(pgrep -P "$1"); do echo "$child"; list_descendants "$child"; done; }
signal_host() { kill "-$1" $(list_descendants "${namespace_pids[$2]}") 2>/dev/null; } # SIGNAL INDEX
mount_volume() { mount -o loop,commit=600 "volume-$1.img" "volume-$1" || abort_setup "mount the volume of host $1"; }
start_host() { # INDEX
	ip link set "port-$1" master switch
	nsenter --net="/run/netns/host-$1" unshare --pid --fork --mount-proc --kill-child bash -c '"$@"; exit' - \
		evac agent --name "${host_names[$1]:-host-$1}" --zone "zone-$(($1 % 3))" --data-dir "volume-$1/data" --listen "10.99.0.$1:7400" \
		--join 10.99.0.100:7400,10.99.0.1:7400 --token-file join-token --metrics-listen off --memory 256MiB --disk 512MiB \
		--link 100Mbit --log-level debug >>"$OUTPUT_DIRECTORY/host-$1.log" 2>&1 &
	namespace_pids[$1]=$!
	disown
}
# cut_power leaves each volume with what had reached its loop device.
cut_power() { # INDEX...
	local index running=()
	for index; do [ -z "${namespace_pids[$index]:-}" ] || running+=("$index"); done
	for index in "${running[@]}"; do ip link set "port-$index" nomaster & done
	for index in "${running[@]}"; do signal_host STOP "$index"; done
	for index in "${running[@]}"; do cp --sparse=always "volume-$index.img" "synced-$index.img"; done
	for index in "${running[@]}"; do
		signal_host KILL "$index"
		unset "namespace_pids[$index]"
		wait_until 20 umount "volume-$index" && mv "synced-$index.img" "volume-$index.img" || abort_setup "replace the volume of host $index"
		mount_volume "$index"
	done
}
destroy_replicas() { cut_power "$1" && rm -r "volume-$1/data/disks"; }
start_stopped_hosts() { local index; for index in "${host_indexes[@]}"; do [ -n "${namespace_pids[$index]:-}" ] || start_host "$index"; done; }
has_ready_agents() { [ "$(evac host list --timeout 3s --role agent --state ready | tail -n +2 | wc -l)" -eq "${#host_indexes[@]}" ]; }
get_owner() { evac vm show "$1" --timeout 10s | awk '/^Host:/ { sub("host-", "", $2); print $2 }'; }
list_holders() { evac vm show "$1" --timeout 10s | awk '/^Disk replica/ { sub("host-", "", $3); print $3 }'; }

start_cluster() {
	local index store_flags=()
	mount -t tmpfs -o size=6G,mode=700 tmpfs "$WORK_DIRECTORY" && cd "$WORK_DIRECTORY" && mount -t tmpfs tmpfs /run && ip link set lo up &&
		ip link add switch address 02:00:00:00:00:01 type bridge && ip link set switch up && ip address add 10.99.0.100/24 dev switch ||
		abort_setup "create the bridge"
	for index in "${host_indexes[@]}"; do
		ip netns add "host-$index" && ip link add "port-$index" up type veth peer name eth0 netns "host-$index" &&
			ip -n "host-$index" address add "10.99.0.$index/24" dev eth0 && ip -n "host-$index" link set eth0 up && ip -n "host-$index" link set lo up &&
			mkdir "volume-$index" && truncate --size 2G "volume-$index.img" && mkfs.ext4 -q "volume-$index.img" || abort_setup "create host $index"
		mount_volume "$index"
	done
	if [ "${HAS_OBJECT_STORE:-0}" = 1 ]; then
		evac drill object-store --listen 10.99.0.100:9000 --data-dir bucket >"$OUTPUT_DIRECTORY/store.log" 2>&1 &
		disown
		wait_until 10 bash -c ': </dev/tcp/10.99.0.100/9000' || abort_setup "start the object store"
		store_flags=(--object-store http://10.99.0.100:9000/evac --object-store-key store.key)
	fi
	evac init --data-dir volume-1/data "${store_flags[@]}" >"$OUTPUT_DIRECTORY/init.log" 2>&1 &&
		cp volume-1/data/{join-token,admin-credentials.json} . || abort_setup "evac init"
	start_stopped_hosts
	evac gateway --name gateway --data-dir gateway --listen 10.99.0.100:7400 --join 10.99.0.1:7400 --token-file join-token \
		--metrics-listen off >"$OUTPUT_DIRECTORY/gateway.log" 2>&1 &
	disown
	wait_until 60 has_ready_agents && wait_until 60 evac status --check || abort_setup "expected a healthy cluster"
}

# begin_phase returns at a random time within 20 ms after the log line that starts the phase.
begin_phase() { # PHASE OWNER HOLDER
	local pattern log_descriptor tail_pid
	exec {log_descriptor}< <(exec tail --quiet --follow --lines 0 "$OUTPUT_DIRECTORY"/host-?.log)
	tail_pid=$!
	sleep 0.1
	case $1 in
	takeover) pattern="guest booted.*($vm_id|load-0)" && cut_power "$2" ;;
	member_change) pattern="changing the members.*$vm_id" && signal_host STOP "$3" ;;
	fill) pattern="added disk replicas.*$vm_id" && evac host revoke "host-$3" --notice 10m --wait none >/dev/null ;;
	esac
	timeout 40 grep --quiet --extended-regexp "$pattern" <&"$log_descriptor" || print_step "no log line matches $pattern"
	kill "$tail_pid"
	exec {log_descriptor}<&-
	sleep "0.$(printf %03d $((RANDOM % 20)))"
}
inject_fault() { # FAULT HOLDER
	case $1 in
	pause) signal_host STOP "$2" && sleep 4 ;;
	notice) evac host revoke "host-$2" --notice 15s --wait none --timeout 10s >/dev/null && sleep 15 && destroy_replicas "$2" ;;
	crash) destroy_replicas "$2" && sleep 4 ;;
	power_loss) cut_power "${host_indexes[@]}" ;;
	esac
}
is_cluster_restored() {
	local index
	for index in "${host_indexes[@]}"; do evac host revoke "host-$index" --cancel --timeout 2s & done
	sleep 1
	has_ready_agents && [ "$(evac vm list --timeout 3s | grep -c running)" -eq 3 ] && [ "$(list_holders load-0 | wc -l)" -eq 3 ] &&
		evac status --timeout 5s | grep 'Disks short of copies: *0'
}
run_campaign() { # PHASE:FAULT...
	local step index owner holders recorder_pid
	(($#)) || set -- {takeover,member_change,fill}:{pause,notice,crash,power_loss}
	promises record --history "$OUTPUT_DIRECTORY/load.jsonl" --vms 3 --memory-mib 16 --connections 2 --dirty-rate 64KiB/s >"$OUTPUT_DIRECTORY/record.log" 2>&1 &
	recorder_pid=$!
	wait_until 90 grep ready "$OUTPUT_DIRECTORY/record.log" || abort_setup "start the recorder"
	vm_id=$(evac vm show load-0 -o json | jq -r .vm.id)
	for step; do
		owner=$(get_owner load-0)
		holders=($(list_holders load-0 | grep -vx "$owner" | shuf))
		((${#holders[@]} >= 2)) || { print_step "load-0 has the owner '$owner' and the other holders '${holders[*]}'"; break; }
		promises mark --history "$OUTPUT_DIRECTORY/marks.jsonl" outage
		print_step "$step: the owner is $owner, and the other holders are ${holders[*]}"
		begin_phase "${step%:*}" "$owner" "${holders[0]}"
		print_step "injecting ${step#*:} on host ${holders[1]}"
		inject_fault "${step#*:}" "${holders[1]}" || print_step "the injection has failed"
		for index in "${!namespace_pids[@]}"; do signal_host CONT "$index"; done
		start_stopped_hosts
		sleep 3
		wait_until 40 is_cluster_restored || { print_step "the cluster is not restored after 40 s"; evac status --timeout 5s; }
		sleep 2
	done
	promises mark --history "$OUTPUT_DIRECTORY/marks.jsonl" none
	sleep 5
	kill "$recorder_pid" && wait "$recorder_pid"
	promises check --ignore pause "$OUTPUT_DIRECTORY"/*.jsonl
}

query_guest() { timeout 20 redis-cli -h "$(evac vm show db | awk '/^Address:/ { print $2 }')" "$@"; }
is_disk_lost() { evac vm show db --timeout 5s | grep disk_lost; }
has_last_value() { [ "$(query_guest DISK.READ 0)" = last ]; }
run_moved_volume() {
	local owner holders
	evac vm create db --memory 16MiB --disk 16MiB >/dev/null && wait_until 20 query_guest DISK.WRITE 0 first || abort_setup "create the VM"
	owner=$(list_holders db | head -n 1)
	[ "$(get_owner db)" = "$owner" ] || evac vm migrate db --to "host-$owner" >/dev/null || abort_setup "move the VM to the holder $owner"
	sleep 5
	holders=($(list_holders db | grep -vx "$owner"))
	((${#holders[@]} == 2)) || abort_setup "expected three replicas: $(evac vm show db)"
	print_step "host ${holders[0]} misses the last write, host $owner crashes, and host ${holders[1]} keeps only its disks directory"
	signal_host STOP "${holders[0]}"
	[ "$(query_guest DISK.WRITE 1 other)$(query_guest DISK.WRITE 0 last)" = OKOK ] || abort_setup "write beside the paused holder"
	cut_power "$owner" "${holders[1]}"
	signal_host CONT "${holders[0]}"
	wait_until 90 is_disk_lost || abort_setup "expected the state disk_lost"
	find "volume-${holders[1]}/data" -mindepth 1 -maxdepth 1 ! -name disks -exec rm -r {} +
	host_names[${holders[1]}]=host-7
	print_step "the volume has $(find "volume-${holders[1]}/data/disks" -name 'replica-*' | wc -l) data files"
	start_host "${holders[1]}"
	sleep 30
	print_step "the volume has $(find "volume-${holders[1]}/data/disks" -name 'replica-*' | wc -l) data files"
	evac vm recover db --accept-data-loss --timeout 60s
	wait_until 30 has_last_value && print_step "the recovery has kept the last write" && return 0
	print_step "the acknowledged value of block 0 is lost"
	return 1
}

start_cluster
"run_$1" "${@:3}"
