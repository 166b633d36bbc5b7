#!/usr/bin/env bash
# Debian 13 with the settings of its cloud images boots from its own GRUB, in VMs whose dns_servers are outside and inside the VM network.
# Expected: each has its own UUID and resolves VMs' names after outside ones, a guest moves live, and its disk comes up on the
# network in a VM without user data. Needs root, python3 and a Debian mirror.
set -u
if [ -z "${output_directory:-}" ]; then
	repository=$(realpath "$(dirname "$0")/../../..")
	"$repository/scripts/install-qemu" && "$repository/scripts/build-debian-cloud-image" trixie "$repository/.tools/debian-13" || exit 2
	output_directory=$(mktemp -d) || exit 2
	trap 'rm -rf "$output_directory"' EXIT
	# The nodes end with the PID namespace.
	image=$repository/.tools/debian-13/debian.raw output_directory=$output_directory unshare --net --pid --fork --mount-proc --kill-child bash "$(realpath "$0")"
	exit
fi
cd "$output_directory" && ip link set lo up && ip address add 10.99.0.250/24 dev lo || exit 2
export EVAC_SERVER=10.99.0.1 EVAC_CREDENTIALS=$PWD/host-1/admin-credentials.json

wait_until() { # COMMAND...
	local deadline=$((SECONDS + 600))
	until "$@" >/dev/null 2>&1; do
		((SECONDS < deadline)) || { echo "timeout: $*"; exit 1; }
		sleep 1
	done
}
has_ready_nodes() { [ "$(evac host list --timeout 3s --state ready | tail -n +2 | wc -l)" -eq 4 ]; }
read_result() { { sleep 1; printf '\035'; } | timeout 10 evac vm console "$1" | grep -ao 'result: [^;]*;'; } # NAME
has_ssh_server() { timeout 5 bash -c "head -n 1 </dev/tcp/$1/22" | grep -q SSH; } # ADDRESS

evac init --data-dir host-1 >/dev/null || exit 2
common_flags=(--join 10.99.0.1:7400 --token-file host-1/join-token --metrics-listen off)
for index in 1 2 3; do
	evac agent --name "host-$index" --zone "zone-$index" --data-dir "host-$index" --listen "10.99.0.$index:7400" "${common_flags[@]}" \
		--lifecycle on-demand --no-standby --allow-overcommit --memory 8GiB --disk 100GiB --link 10Gbit >"host-$index.log" 2>&1 &
done
evac gateway --name gateway --data-dir gateway --listen 10.99.0.100:7400 "${common_flags[@]}" >gateway.log 2>&1 &
wait_until has_ready_nodes

# The resolver answers the name www.example.org with the address 192.0.2.80, and every other name with NXDOMAIN.
cat >resolver.py <<'END'
import socketserver, sys, threading
def build_reply(query):
    question = query[12:query.index(b"\0", 12) + 5]
    is_known = question.startswith(b"\3www\7example\3org\0")
    answer = b"\xc0\x0c\0\1\0\1\0\0\0\5\0\4\xc0\0\2\x50" if is_known and question.endswith(b"\0\1\0\1") else b""
    return query[:2] + bytes([0x81, 0x80 if is_known else 0x83, 0, 1, 0, bool(answer), 0, 0, 0, 0]) + question + answer
class DatagramHandler(socketserver.DatagramRequestHandler):
    def handle(self): self.wfile.write(build_reply(self.rfile.read()))
class StreamHandler(socketserver.StreamRequestHandler):
    def handle(self):
        reply = build_reply(self.rfile.read(int.from_bytes(self.rfile.read(2), "big")))
        self.wfile.write(len(reply).to_bytes(2, "big") + reply)
threading.Thread(target=socketserver.UDPServer((sys.argv[1], 53), DatagramHandler).serve_forever).start()
socketserver.ThreadingTCPServer((sys.argv[1], 53), StreamHandler).serve_forever()
END
python3 resolver.py 10.99.0.53 &

print_vm() { # NAME ADDRESS DNS_SERVER WAIT_COMMAND
	cat <<END
  - name: $1
    driver: qemu
    memory: 512MiB
    disk: 704MiB
    state: stopped
    address: $2
    dns_servers: [$3]
    user_data: |
      #!/bin/sh
      echo $(base64 -w 0 resolver.py) | base64 -d >/run/resolver.py && systemd-run python3 /run/resolver.py $2
      resolve_name() { getent ahostsv4 "\$1" | awk 'NR == 1 { print \$1 }'; }
      $4
      echo "result: \$(resolve_name www.example.org) \$(resolve_name copy.vm.evac.internal) \$(cat /sys/class/dmi/id/product_uuid);" >/dev/ttyS0
END
}
{
	echo 'vms:'
	print_vm server 10.200.1.1 10.99.0.53 true
	print_vm client 10.200.1.2 10.200.1.1 "until bash -c ': </dev/tcp/10.200.1.1/53'; do sleep 1; done"
	echo '  - {name: copy, driver: qemu, memory: 512MiB, disk: 704MiB, state: stopped, address: 10.200.1.3}'
} | evac apply -f - || exit 2
for name in server client; do
	evac vm disk import "$name" "$image" && evac vm start "$name" || exit 2
done
for name in server client; do
	wait_until read_result "$name"
	read_result "$name" | tee -a results
done
[ "$(grep -E '^result: 192\.0\.2\.80 10\.200\.1\.3 [0-9a-f-]{36};' results | sort -u | wc -l)" -eq 2 ] || exit 1

evac vm migrate server || exit 1
wait_until has_ssh_server 10.200.1.1
evac vm stop server && evac vm disk export server server.raw && evac vm disk import copy server.raw && evac vm start copy || exit 2
wait_until has_ssh_server 10.200.1.3
! evac status | grep -e 'ARP request' -e 'boot sector'
