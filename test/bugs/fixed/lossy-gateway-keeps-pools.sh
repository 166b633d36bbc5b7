#!/usr/bin/env bash
# One of three gateways in a zone is alive, but bad. FAULT=lossy (default) drops LOSS_PERCENT (20) of the packets on its link in each
# direction; FAULT=late stops its process for 300 of every 320 ms. The other two gateways are idle, and their hooks work.
# Expected: within 90 s the players of its pool have good service for 20 s in a row, and a connection from before the fault
# still works. Service is good if 95% of the requests, each on a new connection, end within 100 ms. CONTROL=1 injects no fault.
source "$(dirname "$0")/../harness/harness.sh" || exit 2

create_routed_cluster

cat >players.py <<'END'
# Prints one line per window of 10 s. Exits with 0 after two good windows in a row, and with 3 without them.
import concurrent.futures, os, socket, sys, time
window_count, endpoints = int(sys.argv[1]), [(text.split(":")[0], int(text.split(":")[1])) for text in sys.argv[2:]]

def exchange_ping(connection):
    connection.sendall(b"PING\r\n")
    if not connection.recv(100):
        raise ConnectionError("closed")

def time_request(endpoint):
    start_time = time.monotonic()
    try:
        with socket.create_connection(endpoint, 2) as connection:
            exchange_ping(connection)
    except OSError:
        return 4.0
    return time.monotonic() - start_time

lasting_connections = [socket.create_connection(endpoint, 30) for endpoint in endpoints]
for connection in lasting_connections:
    exchange_ping(connection)
open("connected", "w").close()
while not os.path.exists("measure"):
    time.sleep(0.1)
good_window_count = 0
with concurrent.futures.ThreadPoolExecutor(200) as pool:
    for window in range(window_count):
        futures = [[] for _ in endpoints]
        for _ in range(100):
            for index, endpoint in enumerate(endpoints):
                futures[index].append(pool.submit(time_request, endpoint))
            time.sleep(0.1)
        fast_counts = [sum(future.result() <= 0.1 for future in row) for row in futures]
        print(f"window {window + 1}: requests within 100 ms, of 100 per pool: {fast_counts}", flush=True)
        good_window_count = good_window_count + 1 if min(fast_counts) >= 95 else 0
        if good_window_count == 2:
            try:
                for connection in lasting_connections:
                    exchange_ping(connection)
            except OSError as error:
                print("a connection from before the fault has failed:", repr(error))
                sys.exit(4)
            sys.exit(0)
sys.exit(3)
END

for index in 1 2 3; do start_routed_agent $index a; start_routed_gateway $index a; done
wait_until 90 has_ready_nodes 6 || abort_setup "expected 6 ready nodes"
endpoints=()
for index in 1 2 3; do
	evac address-pool create --zone a --prefix "10.200.$index.0/26" --public-address "203.0.113.$index" >/dev/null || abort_setup "evac address-pool create"
	evac vm create "lobby-$index" --address "10.200.$index.5" --disk 16MiB --publish tcp/6379 >/dev/null || abort_setup "evac vm create"
	endpoints+=("203.0.113.$index:$(get_vm_field "lobby-$index" .endpoints[0].port)")
done
has_one_pool_per_gateway() { [ "$(ip route show root 203.0.113.0/24 | awk '{ print $3 }' | sort -u | wc -l)" -eq 3 ]; }
sleep 12
wait_until 60 has_one_pool_per_gateway || abort_setup "expected one pool for each gateway"
touch measure
run_in player python3 players.py 4 "${endpoints[@]}" || abort_setup "the service is bad without a fault"
rm connected measure

run_in player python3 players.py 11 "${endpoints[@]}" &
players_pid=$!
wait_until 30 test -e connected || abort_setup "the players have not connected"
fault=${FAULT:-lossy}
is_control && fault=none
case $fault in
lossy)
	run_in gateway-1 nft -f - <<END || abort_setup "install the loss"
table ip loss {
	chain incoming { type filter hook prerouting priority -300; iifname "eth0" numgen random mod 100 < ${LOSS_PERCENT:-20} drop; }
}
END
	# The router's bridge drops the other direction, so that the gateway's sends report no error.
	nft -f - <<END || abort_setup "install the loss"
table netdev loss {
	chain outgoing { type filter hook ingress device "gateway-1" priority 0; meta protocol ip numgen random mod 100 < ${LOSS_PERCENT:-20} drop; }
}
END
	;;
late)
	python3 -c '
import os, signal, sys, time
for _ in range(1000):
    os.kill(int(sys.argv[1]), signal.SIGSTOP)
    time.sleep(0.3)
    os.kill(int(sys.argv[1]), signal.SIGCONT)
    time.sleep(0.02)' "${node_pids[gateway-1]}" &
	disown
	;;
none) ;;
*) abort_setup "FAULT is $fault, expected lossy or late" ;;
esac
touch measure
start_time=$SECONDS
wait "$players_pid"
players_status=$?
evac address-pool list
evac status --check | grep '^Problem'
echo "evac status --check: exit status ${PIPESTATUS[0]}; pool claims in all logs: $(cat gateway-*.log | grep -c 'pool claimed')"
case $players_status in
0) report_success "all pools have good service $((SECONDS - start_time)) s after the fault ($fault)" ;;
3) report_bug "$((SECONDS - start_time)) s after gateway-1 became $fault, its players still have bad service, beside two idle gateways" ;;
4) report_bug "the service is good again, but a connection has broken" ;;
*) abort_setup "the players have failed" ;;
esac
