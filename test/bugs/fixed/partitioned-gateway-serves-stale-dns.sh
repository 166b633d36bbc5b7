#!/usr/bin/env bash
# A gateway is cut off from the agents, but not from its clients. One VM is then stopped, and another is created.
# Expected: 20 s later its DNS answers correctly, with SERVFAIL, or not at all. CONTROL=1 omits the partition.
source "$(dirname "$0")/../harness/harness.sh" || exit 2

default_agent_flags=(--memory 1GiB --disk 20GiB --allow-overcommit)
query_dns() { # NAME; prints the response code and the number of answers, or "timeout"
	python3 - "$1" <<'PYTHON'
import socket, struct, sys
client = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
client.settimeout(2)
client.bind(("10.99.0.250", 0))
question = b"".join(bytes([len(label)]) + label.encode() for label in sys.argv[1].split(".")) + b"\0\0\1\0\1"
try:
    client.sendto(struct.pack(">6H", 1, 0x100, 1, 0, 0, 0) + question, ("10.200.0.2", 53))
    response = client.recv(4096)
    print({0: "NOERROR", 2: "SERVFAIL", 3: "NXDOMAIN"}.get(response[3] & 15, "OTHER"), response[7])
except OSError:
    print("timeout")
PYTHON
}
has_answer() { [ "$(query_dns "$1")" = "NOERROR 1" ]; }

create_cluster
for index in 1 2 3; do start_agent $index; done
wait_for_agents 3
export EVAC_SERVER=10.99.0.1
evac vm create former --memory 16MiB --disk 1MiB --label app=web >/dev/null || abort_setup "evac vm create former"
wait_until 20 has_answer web.app.label.evac.internal || abort_setup "the label does not resolve"
is_control || nft -f - <<'RULES' || abort_setup "nft"
table ip faults {
	chain input {
		type filter hook input priority 0;
		ip saddr 10.99.0.100 ip daddr 10.99.0.1-10.99.0.3 drop
		ip saddr 10.99.0.1-10.99.0.3 ip daddr 10.99.0.100 drop
	}
}
RULES
evac vm stop former >/dev/null && evac vm create later --memory 16MiB --disk 1MiB --stopped >/dev/null || abort_setup "change the VMs"
sleep 20
label_answer=$(query_dns web.app.label.evac.internal) name_answer=$(query_dns later.vm.evac.internal)
[[ $label_answer != "NOERROR 1" && $name_answer != NXDOMAIN* ]] && report_success "the label gives '$label_answer', and the new VM '$name_answer'"
report_bug "20 s after the changes, the label of the stopped VM gives '$label_answer', and the name of the new VM '$name_answer'"
