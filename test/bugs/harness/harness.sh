# shellcheck shell=bash
# The library of the scripts in test/bugs. Sourcing it restarts the script in private network, mount and PID namespaces, in a directory
# on tmpfs, so that every process and file ends with the script. Host INDEX has the address 10.99.0.INDEX.
#
# A script exits with 0 if evac is right, 1 if the bug shows, 2 if its setup fails, and 77 if a prerequisite is missing.
# It needs root, evac and evac-guest on PATH, and the packages that the target known-bugs-test of the Makefile installs.
#
#   CONTROL=1            omits the trigger
#   LOG_DIRECTORY        receives the logs of the nodes
#   TIMEOUT_SECONDS      limits the script's duration (default 600)
#   EVAC_QEMU_IMAGE_DIR  has the test guest's vmlinuz and initramfs
#   PREVIOUS_EVAC        is the evac program of the release with format version 3, with its evac-guest beside it
set -u

abort_setup() { echo "HARNESS ERROR: $*"; exit 2; }
report_bug() { echo "BUG: $*"; exit 1; }
report_success() { echo "OK: $*"; exit 0; }
skip_test() { echo "SKIP: $*"; exit 77; }

if [ -z "${EVAC_SCRIPT_DIRECTORY:-}" ]; then
	work_directory=$(mktemp -d) || exit 2
	trap 'rmdir "$work_directory"' EXIT
	EVAC_SCRIPT_DIRECTORY=$work_directory timeout --signal KILL "${TIMEOUT_SECONDS:-600}" \
		unshare --net --mount --pid --fork --mount-proc --kill-child bash "$(realpath "$0")" </dev/null
	exit_status=$?
	((exit_status <= 2 || exit_status == 77)) || abort_setup "exit status $exit_status"
	exit $exit_status
fi

harness_directory=$(dirname "$(realpath "${BASH_SOURCE[0]}")")
mount -t tmpfs -o size=4G,mode=755 tmpfs "$EVAC_SCRIPT_DIRECTORY" && cd "$EVAC_SCRIPT_DIRECTORY" && mount -t tmpfs tmpfs /run || abort_setup "mount tmpfs"
ip link set lo up && ip address add 10.99.0.250/16 dev lo || abort_setup "configure the loopback device"
save_logs() { [ -z "${LOG_DIRECTORY:-}" ] || { mkdir -p "$LOG_DIRECTORY" && cp "$EVAC_SCRIPT_DIRECTORY"/*.log "$LOG_DIRECTORY"; }; }
trap save_logs EXIT
export GOMAXPROCS=2 AWS_ACCESS_KEY_ID=test AWS_SECRET_ACCESS_KEY=test AWS_EC2_METADATA_DISABLED=true PYTHONDONTWRITEBYTECODE=1
unset AWS_SESSION_TOKEN

log_step() { echo "[$SECONDS s] $*"; }
is_control() { [ "${CONTROL:-0}" = 1 ]; }
wait_until() { # TIMEOUT_SECONDS COMMAND...
	local deadline=$((SECONDS + $1))
	until "${@:2}" >/dev/null 2>&1; do ((SECONDS < deadline)) || return 1; sleep 0.3; done
}
has_exited() { ! kill -0 "$1"; } # PID
run_setup() { evac "$@" >/dev/null || abort_setup "evac $*"; } # EVAC_ARGUMENT...
require_qemu_image() { [ -r "${EVAC_QEMU_IMAGE_DIR:-}/vmlinuz" ] || skip_test "EVAC_QEMU_IMAGE_DIR has no vmlinuz"; }
require_previous_release() { [ -x "${PREVIOUS_EVAC:-}" ] || skip_test "PREVIOUS_EVAC does not name the evac program of the release with format version 3"; }
# Runs the standard input as the script's steps. It can import the modules of this directory.
run_python() { PYTHONPATH=$harness_directory python3 -u -; exit $?; }

# Nodes

declare -A node_pids host_names
node_flags=(--join 10.99.0.1:7400,10.99.0.100:7400 --token-file join-token)
default_agent_flags=() node_prefix=() store_address=10.99.0.250

initialize_cluster() { # [INIT_FLAG...]
	evac init --data-dir host-1 "$@" >init.log 2>&1 && cp host-1/join-token host-1/admin-credentials.json . || abort_setup "evac init: $(tail -n 1 init.log)"
	export EVAC_CREDENTIALS=$PWD/admin-credentials.json EVAC_SERVER=10.99.0.100
}
start_node() { # ROLE NAME INDEX [FLAG...]; runs in the network namespace NAME if that exists
	local namespace_prefix=() metrics_address=off
	[ -e "/run/netns/$2" ] && namespace_prefix=(nsenter "--net=/run/netns/$2") metrics_address=127.0.0.1:7404
	"${namespace_prefix[@]}" "${node_prefix[@]}" evac "$1" --name "$2" --data-dir "$2" --listen "10.99.0.$3:7400" --metrics-listen $metrics_address \
		"${node_flags[@]}" "${@:4}" >>"$2.log" 2>&1 &
	node_pids[$2]=$!
	disown
}
start_gateway() { start_node gateway gateway 100 "$@"; } # [FLAG...]
start_agent() { # INDEX [FLAG...]; a later flag overrides a default
	start_node agent "host-$1" "$1" --zone "zone-$(($1 % 3))" --notice-source none --memory 512MiB --disk 1GiB --link 1Gbit "${default_agent_flags[@]}" "${@:2}"
}
start_host() { # INDEX [FLAG...]; the agent has its own PID namespace, so that crash_host also ends its keeper and its guests
	local node_prefix=(unshare --pid --fork --mount-proc --kill-child bash -c "${host_init_script:-\"\$@\"; sleep infinity}" host)
	start_agent "$@"
}
crash_host() { local index; for index; do kill -KILL "${node_pids[host-$index]}" 2>/dev/null; done; } # INDEX...
get_agent_pid() { pgrep --parent "$(pgrep --parent "${node_pids[host-$1]}")" --full '^evac agent'; } # INDEX of start_host
signal_agent() { kill "-$2" "$(get_agent_pid "$1")"; } # INDEX SIGNAL
count_ready_nodes() { evac host list --timeout 3s --state ready "$@" -o json | jq '.hosts | length'; } # [FLAG...]
has_ready_nodes() { [ "$(count_ready_nodes)" -eq "$1" ]; } # COUNT
has_ready_agents() { [ "$(count_ready_nodes --role agent)" -eq "$1" ]; } # COUNT
wait_for_agents() { wait_until 90 has_ready_agents "$1" || abort_setup "expected $1 ready agents"; } # COUNT
wait_for_cluster() { wait_for_agents "$1"; wait_until 60 evac status --check || abort_setup "expected no problem: $(print_status)"; } # AGENT_COUNT
print_status() { evac status --timeout 10s 2>&1 | grep -E '^(Hosts|VMs|Catalog|Problem|Error|evac)' | cut -c 1-240; }
create_cluster() { initialize_cluster "$@"; start_gateway; } # [INIT_FLAG...]
start_single_zone_cluster() { # AGENT_COUNT [INIT_FLAG...]
	local index
	default_agent_flags=(--zone a --allow-overcommit --memory 1GiB --disk 20GiB --link 10Gbit)
	initialize_cluster "${@:2}"
	start_gateway --zone a
	for index in $(seq "$1"); do start_agent "$index"; done
	wait_for_agents "$1"
}

# Object stores. Both functions set store_pid, and store_flags for evac init.

wait_for_store() {
	store_pid=$! store_flags=(--object-store "http://$store_address:9000/evac" --object-store-key "$PWD/store.key")
	disown
	wait_until 10 bash -c ": </dev/tcp/$store_address/9000" || abort_setup "the object store has not started"
}
start_store() { evac drill object-store --listen "$store_address:9000" --data-dir store >>store.log 2>&1 & wait_for_store; }
start_slow_store() { python3 "$harness_directory/s3_mock.py" "$store_address" "$1" >/dev/null 2>&1 & wait_for_store; } # PUT_BYTES_PER_SECOND
start_cluster_with_store() { # AGENT_COUNT
	start_store
	start_single_zone_cluster "$1" "${store_flags[@]}"
	wait_until 60 evac image list || abort_setup "evac image list"
}

# VMs

declare -A vm_addresses
get_vm_field() { evac vm show "$1" --timeout 20s -o json | jq -r ".vm$2"; } # NAME JQ_PATH
get_vm_column() { evac vm list --timeout 5s | awk -v name="$1" -v column="$2" '$1 == name { print $column }'; } # NAME COLUMN
get_vm_host() { get_vm_field "$1" '.host // ""'; } # NAME
get_host_index() { get_vm_column "$1" 3 | sed 's/^host-//'; } # VM_NAME
get_vm_address() { get_vm_column "$1" 4; } # NAME
list_holders() { evac vm show "$1" --timeout 5s | awk '/^Disk replica/ { sub("host-", "", $3); print $3 }'; } # NAME
print_vm_state() { evac vm show "$1" --timeout 10s 2>&1 | grep -E '^(State|Reason|Disk replica|evac)' | tr -s ' ' | sed "s/^/    $1: /"; } # NAME
query_guest() { timeout "$1" redis-cli -h "${@:2}" 2>/dev/null; } # TIMEOUT_SECONDS ADDRESS COMMAND...
is_guest_ready() { [ "$(query_guest 2 "$(get_vm_address "$1")" PING)" = PONG ]; } # NAME
create_vm() { # NAME [FLAG...]
	run_setup vm create "$1" --memory 4MiB --disk 64MiB --timeout 60s "${@:2}"
	wait_until 20 is_guest_ready "$1" || abort_setup "no PONG from $1"
}
create_qemu_vm() { run_setup vm create "$1" --driver qemu --memory 192MiB --disk 128MiB --option kernel=vmlinuz --option initramfs=initramfs "${@:2}"; } # NAME [FLAG...]
create_vm_with_value() { # NAME [FLAG...]; list_failing_vms checks the value
	run_setup vm create "$1" --memory 16MiB --disk 16MiB --timeout 60s "${@:2}"
	vm_addresses[$1]=$(get_vm_field "$1" .address)
	[ "$(query_guest 20 "${vm_addresses[$1]}" DISK.WRITE 0 "value-$1")" = OK ] || abort_setup "DISK.WRITE on $1"
}
list_failing_vms() { # TIMEOUT_SECONDS; prints the VMs that fail a disk read or a disk write
	local name
	for name in "${!vm_addresses[@]}"; do
		{ [ "$(query_guest "$1" "${vm_addresses[$name]}" DISK.READ 0)" = "value-$name" ] &&
			[ "$(query_guest "$1" "${vm_addresses[$name]}" DISK.WRITE 1 "$SECONDS")" = OK ] || echo "$name"; } &
	done | sort -V | xargs
}
has_no_failing_vm() { [ -z "$(list_failing_vms 5)" ]; }
install_guest_program() { # GO_FILE; replaces a program that the test guest starts at its boot
	mkdir -p image extra/usr/bin && CGO_ENABLED=0 GOFLAGS='' GOPROXY=off go build -o extra/usr/bin/dirtier "$1" || abort_setup "build $1"
	cp "$EVAC_QEMU_IMAGE_DIR"/{vmlinuz,initramfs} image && truncate --size %4 image/initramfs &&
		(cd extra && echo usr/bin/dirtier | cpio --quiet -o -H newc) >>image/initramfs && chmod -R a+rX image || abort_setup "build the initramfs"
	export EVAC_QEMU_IMAGE_DIR=$PWD/image
}

# Nodes in network namespaces on a bridge. A namespace and its port on the bridge have the name of the node.

run_in() { nsenter "--net=/run/netns/$1" "${@:2}"; } # NAMESPACE COMMAND...
create_bridge() { # ADDRESS
	store_address=$1
	ip address delete 10.99.0.250/16 dev lo && ip link add name lan address 02:00:00:00:00:01 type bridge &&
		ip address add "$1/24" dev lan && ip link set lan up || abort_setup "create the bridge"
}
add_namespace() { # NAME INDEX
	[ -e "/run/netns/$1" ] || { ip netns add "$1" && ip link add name "$1" master lan type veth peer name eth0 netns "$1" &&
		ip -n "$1" link set eth0 address "$(printf 02:00:00:00:01:%02x "$2")" up && ip -n "$1" address add "10.99.0.$2/24" dev eth0 &&
		ip -n "$1" link set lo up; } && ip link set "$1" up || abort_setup "create namespace $1"
}
limit_link() { # INDEX MEGABITS; limits both directions
	tc qdisc add dev "host-$1" root tbf rate "$2mbit" burst 64kb latency 50ms &&
		run_in "host-$1" tc qdisc add dev eth0 root tbf rate "$2mbit" burst 64kb latency 50ms || abort_setup "limit the link of host-$1"
}
remove_link_limit() { tc qdisc delete dev "host-$1" root && run_in "host-$1" tc qdisc delete dev eth0 root; } # INDEX
start_limited_host() { add_namespace "host-$1" "$1"; limit_link "$1" "$2"; start_host "$1" --link "$2Mbit" "${@:3}"; } # INDEX MEGABITS [FLAG...]
read_metric() { # INDEX NAME
	run_in "host-$1" curl -sm 5 --noproxy '*' http://127.0.0.1:7404/metrics | awk -v name="$2" '$1 ~ "^" name "($|{)" { sum += $2 } END { printf "%d\n", sum }'
}
drop_packets() { # INDEX NFT_MATCH; drops what the host receives
	run_in "host-$1" nft "add table ip faults; add chain ip faults input { type filter hook input priority 0; }; add rule ip faults input $2 drop" || abort_setup "nft on host $1"
}
cut_off() { # INDEX PEER_INDEX...; drops both directions
	local peers
	peers=$(printf '10.99.0.%s, ' "${@:2}")
	drop_packets "$1" "ip saddr { $peers }"
	run_in "host-$1" nft "add chain ip faults output { type filter hook output priority 0; }; add rule ip faults output ip daddr { $peers } drop"
}
heal_network() { local index; for index in "${!host_names[@]}"; do run_in "host-$index" nft flush ruleset; done; }
start_zone_host() { # INDEX ZONE [FLAG...]; the host is named ZONE-INDEX, and restarts its agent after 0.5 s, as the packaged unit does
	local host_init_script='while :; do "$@"; echo "agent exited with $?"; sleep 0.5; done' node_flags=(--join 10.99.0.100:7400 --token-file join-token)
	host_names[$1]=$2-$1
	add_namespace "host-$1" "$1"
	start_host "$1" --name "$2-$1" --zone "$2" --allow-overcommit "${@:3}"
}
power_off_host() { ip link set "host-$1" down; crash_host "$1"; } # INDEX
start_zone_cluster() { # ZONE...; one host per argument
	local index
	create_bridge 10.99.0.100
	create_cluster
	for ((index = 1; index <= $#; index++)); do start_zone_host "$index" "${!index}"; done
	wait_for_cluster $#
}

# Gateways with address pools. The script's namespace is the router, and the namespace "player" has the address 192.0.2.2.
# The pool hook sets the router's routes after the delay in the file hook-seconds.

create_routed_cluster() {
	create_bridge 10.99.0.250
	echo 1 >/proc/sys/net/ipv4/ip_forward && ip netns attach router $$ && ip netns add player &&
		ip link add name outer type veth peer name eth0 netns player && ip address add 192.0.2.1/24 dev outer && ip link set outer up &&
		ip -n player address add 192.0.2.2/24 dev eth0 && ip -n player link set eth0 up && ip -n player route add default via 192.0.2.1 || abort_setup "create the network"
	cat >claim-pool <<END
#!/bin/sh
sleep "\$(cat $PWD/hook-seconds)"
for destination in \$PREFIX \$ROUTED_ADDRESS; do
	nsenter --net=/run/netns/router ip route replace "\$destination" via "\$GATEWAY_ADDRESS" || exit
done
END
	chmod +x claim-pool && echo 0 >hook-seconds
	node_flags=(--join 10.99.0.1:7400,10.99.0.2:7400 --token-file join-token)
	initialize_cluster
	export EVAC_SERVER=10.99.0.1,10.99.0.2,10.99.0.3
}
add_routed_namespace() { # NAME INDEX
	[ -e "/run/netns/$1" ] && return
	add_namespace "$1" "$2"
	ip -n "$1" route add default via 10.99.0.250 && ip -n "$1" route add blackhole 10.200.0.0/16 metric 1000 || abort_setup "add the routes of $1"
}
start_routed_agent() { # INDEX ZONE [FLAG...]
	add_routed_namespace "host-$1" "$1"
	start_agent "$1" --zone "$2" --allow-overcommit --memory 1GiB --disk 20GiB --link 10Gbit "${@:3}"
}
start_routed_gateway() { # INDEX ZONE [FLAG...]; its address is 10.99.0.10INDEX
	add_routed_namespace "gateway-$1" "10$1"
	start_node gateway "gateway-$1" "10$1" --zone "$2" --pool-hook "$PWD/claim-pool" "${@:3}"
}
is_routed_to() { ip route show "$1" | grep -q "via 10.99.0.10$2 "; } # DESTINATION GATEWAY_INDEX

# A gateway in the script's namespace behind a separate router: gateway (SUBNET.2) -- (SUBNET.1) router (192.0.2.1) -- (192.0.2.2) player

create_upstream_router() { # SUBNET, such as 10.98.0
	ip netns add router && ip netns add player &&
		ip link add uplink type veth peer name inner netns router && ip -n router link add outer type veth peer name uplink netns player &&
		ip address add "$1.2/24" dev uplink && ip -n router address add "$1.1/24" dev inner &&
		ip -n router address add 192.0.2.1/24 dev outer && ip -n player address add 192.0.2.2/24 dev uplink &&
		ip link set uplink up && ip -n router link set inner up && ip -n router link set outer up && ip -n player link set uplink up &&
		ip route add 192.0.2.0/24 via "$1.1" && ip -n router route add 203.0.113.7 via "$1.2" && ip -n player route add default via 192.0.2.1 &&
		ip netns exec router sh -c 'echo 1 >/proc/sys/net/ipv4/ip_forward' || abort_setup "create the network"
}
create_public_pool() { run_setup address-pool create --zone a --prefix 10.200.0.64/26 --public-address 203.0.113.7; }

# The development cluster

export EVAC_DEV_DIR=$PWD/dev
start_dev_cluster() { evac dev up "$@" >up.log 2>&1 || abort_setup "evac dev up: $(tail -n 1 up.log)"; } # [FLAG...]
run_dev_evac() { evac dev exec -- evac "$@"; }

# Host pools

start_controllers() { # PROVIDER; agents 1 to 3, without capacity for a VM
	local index
	initialize_cluster
	export EVAC_SERVER=10.99.0.1,10.99.0.2,10.99.0.3
	node_flags=(--join 10.99.0.1:7400 --token-file join-token)
	for index in 1 2 3; do start_agent $index --lifecycle on-demand --memory 4KiB --disk 4KiB --pool-provider "$1"; done
	wait_for_agents 3
}
start_aws_controllers() {
	local provider_path
	provider_path=$(command -v evac-provider-aws) || skip_test "evac-provider-aws is not on PATH; it needs the build tag aws"
	: >ec2.log
	python3 "$harness_directory/ec2_mock.py" >ec2_mock.log 2>&1 &
	disown
	AWS_ENDPOINT_URL=http://127.0.0.1:5000 start_controllers "aws=exec:$provider_path"
}
apply_aws_pool() { # TEMPLATE_VERSION MIN_HOSTS JOIN_TIMEOUT
	cat >pool.yaml <<END
host_pools:
  - name: main
    provider: aws
    options: {region: us-east-1, launch_template: lt-0abc, version: $1, link: 10Gbit, disk: 100GiB, subnets: {${SUBNETS:-a: subnet-1, b: subnet-2, c: subnet-3}}}
    instance_types: [m8i.large]
    limits: {min_hosts: $2, max_hosts: 40}
    timing: {join_timeout: $3}
END
	evac apply -f pool.yaml --timeout 30s
}
count_launched() { grep -c '^launched' ec2.log; }
has_launched() { (($(count_launched) >= $1)); } # INSTANCE_COUNT
