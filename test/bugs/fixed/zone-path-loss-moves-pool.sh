#!/usr/bin/env bash
# Zone a has one agent and a gateway, zone b three agents and a gateway, and zone c one agent. A VM and its pool are in zone a.
# Only the path between zones a and b fails: FAULT=lossy (default) drops LOSS_PERCENT (20) of its packets, FAULT=partition all of them.
# Expected: the VM's clients keep their service, because their gateway, the VM's host and the path between those are intact.
# CONTROL=1 injects no fault.
source "$(dirname "$0")/../harness/harness.sh" || exit 2

create_routed_cluster
cat >requests.py <<'END'
# Prints how many of 100 requests, each on a new connection, end within 500 ms.
import concurrent.futures, socket, sys, time
def is_request_fast():
    start_time = time.monotonic()
    try:
        with socket.create_connection((sys.argv[1], 6379), 1) as connection:
            connection.sendall(b"PING\r\n")
            return bool(connection.recv(100)) and time.monotonic() - start_time < 0.5
    except OSError:
        return False
with concurrent.futures.ThreadPoolExecutor(50) as pool:
    futures = [(time.sleep(0.05), pool.submit(is_request_fast))[1] for _ in range(100)]
print(sum(future.result() for future in futures))
END
zones=(- a b b b c)
for index in 1 2 3 4 5; do start_routed_agent $index "${zones[index]}"; done
start_routed_gateway 1 a
start_routed_gateway 2 b
wait_until 90 has_ready_nodes 7 || abort_setup "expected 7 ready nodes"
export EVAC_SERVER=10.99.0.5
run_setup address-pool create --zone a --prefix 10.200.1.0/26
run_setup vm create lobby --zone a --address 10.200.1.5 --memory 4MiB --disk 16MiB --timeout 60s
wait_until 90 is_routed_to 10.200.1.0/26 1 || abort_setup "expected the pool at gateway-1"
[ "$(get_vm_host lobby)" = host-1 ] || abort_setup "expected the VM on host-1"
count_fast_requests() { run_in player python3 requests.py 10.200.1.5; }
has_good_service() { (($(count_fast_requests) >= 95)); }
wait_until 30 has_good_service && is_routed_to 10.200.1.0/26 1 || abort_setup "the service is bad without a fault"

match="numgen random mod 100 < ${LOSS_PERCENT:-20}"
[ "${FAULT:-lossy}" = partition ] && match=
drop_from() { run_in "$1" nft "add table ip faults; add chain ip faults input { type filter hook input priority 0; }; add rule ip faults input ip saddr { $2 } $match drop" || abort_setup "nft in $1"; } # NAMESPACE SOURCES
if ! is_control; then
	for name in host-1 gateway-1; do drop_from $name "10.99.0.2, 10.99.0.3, 10.99.0.4, 10.99.0.102"; done
	for name in host-2 host-3 host-4 gateway-2; do drop_from $name "10.99.0.1, 10.99.0.101"; done
fi
bad_window_count=0
for window in {1..10}; do
	fast_count=$(count_fast_requests)
	log_step "$fast_count of 100 requests within 500 ms; route: $(ip route show 10.200.1.0/26)"
	((window > 4 && fast_count < 90 && ++bad_window_count))
done
grep -h 'degraded' gateway-*.log | cut -c 1-300 | head -n 4
echo "host of the VM: $(get_vm_host lobby)"
print_status
((bad_window_count < 4)) || report_bug "$bad_window_count of the last 6 windows had bad service; route: $(ip route show 10.200.1.0/26)"
report_success "the clients have kept their service"
