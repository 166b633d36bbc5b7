#!/usr/bin/env bash
# A monitoring host sends one small UDP packet to each address of the VM network in turn, 10,000 per second, as a discovery scan does.
# Expected: the round trips of a VM's player stay about as short as without it. CONTROL=1 sends the same packets to one unused address.
source "$(dirname "$0")/../harness/harness.sh" || exit 2

create_routed_cluster

cat >scan.py <<'END'
import socket, sys, time
rate, duration, address_count = int(sys.argv[1]), int(sys.argv[2]), int(sys.argv[3])
sender, start_time = socket.socket(socket.AF_INET, socket.SOCK_DGRAM), time.monotonic()
for index in range(rate * duration):
    offset = 1024 + index % address_count
    sender.sendto(b"scan", (f"10.200.{offset >> 8}.{offset & 255}", 161))
    if index % 10 == 0:
        time.sleep(max(0, start_time + index / rate - time.monotonic()))
END
cat >round_trips.py <<'END'
import random, socket, sys, time
connection = socket.create_connection((sys.argv[1], int(sys.argv[2])), 10)
samples, end_time = [], time.monotonic() + 10
while time.monotonic() < end_time:
    start_time = time.monotonic()
    connection.sendall(b"PING\r\n")
    assert connection.recv(100)
    samples.append(time.monotonic() - start_time)
    time.sleep(random.uniform(0, 0.02))
samples.sort()
print(round(1e6 * samples[len(samples) * 9 // 10]))
END
for index in 1 2 3; do start_routed_agent $index a; done
start_routed_gateway 1 a
wait_until 90 has_ready_nodes 4 || abort_setup "expected 4 ready nodes"
ip route add 10.200.0.0/16 via 10.99.0.101
evac address-pool create --zone a --prefix 10.200.0.64/26 --public-address 203.0.113.7 >/dev/null || abort_setup "evac address-pool create"
evac vm create lobby --zone a --disk 16MiB --publish tcp/6379 >/dev/null || abort_setup "evac vm create"
port=$(get_vm_field lobby .endpoints[0].port)
wait_until 30 is_routed_to 203.0.113.7 1 || abort_setup "gateway-1 has not claimed the pool"
sleep 2
measure_scan() { # ADDRESS_COUNT; prints the 90th percentile in microseconds
	python3 scan.py 10000 14 "$1" &
	sleep 3
	run_in player python3 round_trips.py 203.0.113.7 "$port"
	wait $!
	sleep 3
}
address_count=64000
is_control && address_count=1
slow_count=0
for round in 1 2 3; do
	baseline=$(measure_scan 1) && scanned=$(measure_scan $address_count) && [ -n "$baseline" ] && [ -n "$scanned" ] || abort_setup "measure the round trips"
	echo "round $round: p90 is $baseline us beside packets to one address, and $scanned us beside packets to $address_count"
	((scanned > 5000 && scanned > 3 * baseline)) && slow_count=$((slow_count + 1))
done
((slow_count < 2)) || report_bug "in $slow_count of 3 rounds the scan has raised another VM's p90 round trip above 5 ms and more than threefold"
report_success "the scan has not delayed the player"
