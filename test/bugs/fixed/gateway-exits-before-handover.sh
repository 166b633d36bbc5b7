#!/usr/bin/env bash
# Gateway 1 is restarted twice with SIGTERM, and the pool hook takes 4 s. Gateway 2 has served the pool during the first restart.
# Expected: gateway 1 forwards until the route has changed, also the second time. CONTROL=1 measures the first restart instead.
source "$(dirname "$0")/../harness/harness.sh" || exit 2

create_routed_cluster
# Sends PING on one connection every 20 ms, and prints the longest time without a reply in milliseconds.
cat >measure_gap.py <<'END'
import socket, sys, time
address, port, duration = sys.argv[1], int(sys.argv[2]), float(sys.argv[3])
connection = socket.create_connection((address, port), 5)
connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
last_reply_time = time.monotonic()
end_time, longest_gap = last_reply_time + duration, 0
while time.monotonic() < end_time:
    connection.settimeout(max(end_time - time.monotonic(), 0.5))
    try:
        connection.sendall(b"PING\r\n")
        has_reply = bool(connection.recv(100))
    except OSError:
        has_reply = False
    now = time.monotonic()
    longest_gap, last_reply_time = max(longest_gap, (now if has_reply else max(now, end_time)) - last_reply_time), now
    if not has_reply:
        break
    time.sleep(0.02)
print(round(1000 * longest_gap))
END

for index in 1 2 3; do start_routed_agent $index a; done
start_routed_gateway 1 a
start_routed_gateway 2 b
wait_until 90 has_ready_nodes 5 || abort_setup "expected 5 ready nodes"
evac address-pool create --zone a --prefix 10.200.0.64/26 --public-address 203.0.113.7 >/dev/null || abort_setup "evac address-pool create"
evac vm create lobby --zone a --disk 16MiB --publish tcp/6379 >/dev/null || abort_setup "evac vm create"
port=$(get_vm_field lobby .endpoints[0].port)
wait_until 30 is_routed_to 203.0.113.7 1 || abort_setup "gateway-1 has not claimed the pool"
grep -q 'pool claimed' gateway-2.log && abort_setup "gateway-2 has claimed the pool before the first restart"
echo 4 >hook-seconds
stop_first_gateway() { # Sets gap_milliseconds and had_route_at_exit.
	run_in player python3 measure_gap.py 203.0.113.7 "$port" 16 >gap &
	local client_pid=$!
	sleep 2
	kill -TERM "${node_pids[gateway-1]}"
	wait_until 40 has_exited "${node_pids[gateway-1]}" || abort_setup "gateway-1 has not exited"
	is_routed_to 203.0.113.7 1 && had_route_at_exit=yes || had_route_at_exit=no
	wait "$client_pid" || abort_setup "the client could not connect"
	gap_milliseconds=$(cat gap)
	echo "SIGTERM: longest gap $gap_milliseconds ms; routed to gateway-1 at its exit: $had_route_at_exit"
}
stop_first_gateway
if ! is_control; then
	start_routed_gateway 1 a
	wait_until 60 is_routed_to 203.0.113.7 1 || abort_setup "the pool has not returned to gateway-1"
	sleep 12
	is_routed_to 203.0.113.7 1 || abort_setup "the pool has left gateway-1 again"
	stop_first_gateway
fi
[ "$had_route_at_exit" = yes ] && report_bug "gateway-1 has exited before the route changed, and the player had no reply for $gap_milliseconds ms"
report_success "gateway-1 has forwarded until the route changed; longest gap $gap_milliseconds ms"
