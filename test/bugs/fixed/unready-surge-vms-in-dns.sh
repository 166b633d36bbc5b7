#!/usr/bin/env bash
# A rolling update with max_surge has a spec whose guests never pass their probe. Expected: the DNS name of the group's label
# lists no VM that has that spec. CONTROL=1 uses max_unavailable instead of max_surge.
source "$(dirname "$0")/../harness/harness.sh" || exit 2

cat >resolve.py <<'PYTHON'
import socket, struct, sys
question = b"".join(bytes([len(part)]) + part.encode() for part in sys.argv[1].split(".")) + b"\0\0\1\0\1"
client = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
client.settimeout(2)
client.sendto(struct.pack(">6H", 1, 0x100, 1, 0, 0, 0) + question, ("10.200.0.2", 53))
response, offset = client.recv(4096), 12 + len(question)
for _ in range(struct.unpack(">H", response[6:8])[0]):
    while 0 < response[offset] < 192:
        offset += response[offset] + 1
    offset += 2 if response[offset] else 1
    record_type, _, _, length = struct.unpack(">HHIH", response[offset:offset + 10])
    if record_type == 1:
        print(socket.inet_ntoa(response[offset + 10:offset + 14]))
    offset += 10 + length
PYTHON
resolve_label() { evac dev exec -- python3 "$PWD/resolve.py" lobby.app.label.evac.internal 2>/dev/null; }
has_three_records() { [ "$(resolve_label | wc -l)" -eq 3 ]; }
write_manifest() { # IMAGE PROBE_PORT UPDATE
	echo "vms: [{name: lobby, count: 3, driver: process, image: $1, memory: 32MiB, disk: 16MiB, labels: {app: lobby},"
	echo "  probe: {port: $2, start_timeout: 30s}, update: {$3, drain_timeout: 0s}}]"
}
policy="max_unavailable: 0, max_surge: 3"
is_control && policy="max_unavailable: 3"
start_dev_cluster --hosts 3
for image in v1 v2; do
	head -c 1M /dev/urandom >$image.raw
	run_dev_evac image import $image "$PWD/$image.raw" >/dev/null || abort_setup "import $image"
done
write_manifest v1 6379 "$policy" >lobby.yaml
run_dev_evac apply -f "$PWD/lobby.yaml" >apply.log 2>&1 || abort_setup "apply v1: $(tail -1 apply.log)"
wait_until 20 has_three_records || abort_setup "the label does not resolve to three addresses"
# The synthetic guest does not listen on port 7777, like a build whose server does not start.
write_manifest v2 7777 "$policy" >lobby.yaml
run_dev_evac apply -f "$PWD/lobby.yaml" >apply.log 2>&1 &
apply_pid=$!
sample_count=0 max_listed_count=0 deadline=$((SECONDS + 25))
while ((SECONDS < deadline)) && kill -0 $apply_pid 2>/dev/null; do
	sleep 1
	run_dev_evac vm list -o json | jq -r '.vms[] | select(.spec.image == "v2") | .address' | sort >failing.txt
	listed_count=$(resolve_label | sort | comm -12 - failing.txt | wc -l)
	((listed_count == 0)) || sample_count=$((sample_count + 1))
	((listed_count <= max_listed_count)) || max_listed_count=$listed_count
done
# A change may take 2 s to appear in the DNS.
((sample_count <= 5)) || report_bug "the label's DNS name has listed $max_listed_count VMs that never passed their probe, in $sample_count samples a second apart"
report_success "the label's DNS name has listed no VM with the failing spec"
