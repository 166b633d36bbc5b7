#!/usr/bin/env bash
# The path from a published port to a player has an MTU of 1,280. The router that reports this has a private address.
# Expected: the guest gets the ICMP error, and a reply of 20 kB arrives. CONTROL=1 gives the router a public address.
source "$(dirname "$0")/../harness/harness.sh" || exit 2

require_qemu_image
get_public_port() { evac vm show "$1" | grep -oE '203\.0\.113\.7:[0-9]+' | head -n 1 | cut -d : -f 2; } # NAME

router_subnet=10.98.0
is_control && router_subnet=198.51.100
create_upstream_router "$router_subnet"
ip -n router route add 192.0.2.2 dev outer mtu lock 1280 || abort_setup "limit the MTU"
start_single_zone_cluster 3
create_public_pool
create_qemu_vm store --zone a --publish tcp/6379
cat >request_echo.py <<'END'
import socket, sys
port, byte_count, timeout_seconds = map(int, sys.argv[1:])
connection = socket.create_connection(("203.0.113.7", port), timeout_seconds)
connection.sendall(b"*2\r\n$4\r\nECHO\r\n$%d\r\n%s\r\n" % (byte_count, b"x" * byte_count))
reply = connection.makefile("rb")
reply.readline()
sys.exit(reply.read(byte_count) != b"x" * byte_count)
END
request_echo() { ip netns exec player python3 request_echo.py "$(get_public_port store)" "$1" "$2" 2>/dev/null; } # BYTE_COUNT TIMEOUT_SECONDS
wait_until 150 request_echo 100 2 || abort_setup "the guest does not answer a small request"
request_echo 20000 30 && report_success "the reply of 20 kB has arrived"
request_echo 100 10 || abort_setup "the guest no longer answers a small request"
error_count=$(ip netns exec router awk '/^Icmp:/ { if (!column) { for (field = 1; field <= NF; field++) if ($field == "OutDestUnreachs") column = field } else print $column }' /proc/net/snmp)
report_bug "a reply of 100 bytes arrives, but one of 20 kB stalls for 30 s, although the router has sent $error_count ICMP errors"
