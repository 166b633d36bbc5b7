#!/usr/bin/env bash
# A guest's outbound connection gets one RST outside its window, which the guest ignores, and then carries more data.
# After 260 s without a packet the remote end sends. Expected: the guest answers. CONTROL=1 sends no RST.
source "$(dirname "$0")/../harness/harness.sh" || exit 2

require_qemu_image

create_upstream_router 10.98.0
start_single_zone_cluster 3
create_public_pool
create_qemu_vm game --zone a --outbound nat
cat >player.py <<'END'
import os, socket, struct, sys, time
listener = socket.create_server(("192.0.2.2", 5432))
listener.settimeout(40)
connection, (address, port) = listener.accept()
connection.settimeout(20)
replies = connection.makefile("rb")

def require_echo():
    connection.sendall(b"hello\n")
    assert replies.readline() == b"hello\n"

def send_stale_reset():
    segment = struct.pack("!HHIIBBHHH", 5432, port, 12345, 0, 5 << 4, 0x04, 0, 0, 0)
    total = sum(struct.unpack("!16H", socket.inet_aton("192.0.2.2") + socket.inet_aton(address) + struct.pack("!HH", 6, 20) + segment))
    checksum = 0xffff - (total % 0xffff or 0xffff)
    socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_TCP).sendto(segment[:16] + struct.pack("!H", checksum) + segment[18:], (address, 0))

require_echo()
if os.environ.get("CONTROL") != "1":
    send_stale_reset()
for _ in range(5):
    time.sleep(1)
    require_echo()
time.sleep(260)
try:
    require_echo()
except (OSError, AssertionError) as error:
    print(repr(error))
    sys.exit(3)
END
type_line() { { sleep 1; printf '%s\n' "$1"; sleep 1; printf '\035'; } | timeout 10 evac vm console game 2>/dev/null; } # LINE
has_guest_booted() { type_line '' | grep -aq 'guest: ready'; }
wait_until 150 has_guest_booted || abort_setup "the guest has not booted"
ip netns exec player python3 player.py &
player_pid=$!
# This client sends no keepalive.
type_line 'nc 192.0.2.2 5432 -e /bin/cat' >/dev/null
wait "$player_pid"
case $? in
0) report_success "the connection works after 260 s without a packet" ;;
3) report_bug "the connection carried data after the RST, but is dead after 260 s without a packet" ;;
*) abort_setup "the connection has failed before the idle period" ;;
esac
