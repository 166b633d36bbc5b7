#!/usr/bin/env bash
# Twelve VMs with one label keep running while a gateway is cut off from the agents. Expected: that gateway answers
# the label with all twelve addresses or with SERVFAIL. CONTROL=1 omits the cut.
source "$(dirname "$0")/../harness/harness.sh" || exit 2

cat >poll.py <<'PYTHON'
import socket, struct, time
question = b"\1x\3app\5label\4evac\10internal\0\0\1\0\1"
previous, deadline = None, time.time() + 16
while time.time() < deadline:
    client = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    client.settimeout(2)
    client.sendto(struct.pack(">6H", 1, 0x100, 1, 0, 0, 0) + question, ("10.200.0.2", 53))
    response = client.recv(4096)
    answer = response[3] & 15, response[7]
    if answer != previous:
        print(f"{time.time() - deadline + 16:.2f} s: rcode={answer[0]} addresses={answer[1]}")
    previous = answer
    time.sleep(0.01)
PYTHON
start_zone_cluster a b c
for index in $(seq 12); do create_vm_with_value "vm-$index" --label app=x; done
sleep 3
is_control || for index in 1 2 3; do drop_packets "$index" "ip saddr 10.99.0.100"; done
python3 poll.py >answers || abort_setup "query the gateway's DNS"
cat answers
head -1 answers | grep -q 'rcode=0 addresses=12' || abort_setup "expected 12 addresses at first"
grep 'rcode=0' answers | grep -qv 'addresses=12$' && report_bug "the label's answer omits running VMs, with NOERROR"
report_success "each answer was complete or SERVFAIL"
