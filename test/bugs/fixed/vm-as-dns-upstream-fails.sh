#!/usr/bin/env bash
# The gateway's --dns-upstream is a resolver that runs in a VM without ingress rules, and answers by UDP and TCP.
# Expected: another guest resolves an outside name, or the gateway refuses the flag. CONTROL=1 runs the same resolver on the router.
source "$(dirname "$0")/../harness/harness.sh" || exit 2

require_qemu_image
create_routed_cluster

cat >resolver.go <<'END'
// Answers every A query on port 53 with 198.51.100.9. For each connection to port 80 it asks the gateways for an outside name by UDP.
package main

import (
	"context"
	"fmt"
	"io"
	"net"
	"time"
)

func buildAnswer(query []byte) []byte {
	end := 12
	for query[end] != 0 {
		end += 1 + int(query[end])
	}
	answer := append([]byte{query[0], query[1], 0x81, 0x80, 0, 1, 0, 1, 0, 0, 0, 0}, query[12:end+5]...)
	return append(answer, 0xc0, 12, 0, 1, 0, 1, 0, 0, 0, 5, 0, 4, 198, 51, 100, 9)
}

func serveConnections(address string, handle func(net.Conn)) {
	listener, _ := net.Listen("tcp4", address)
	for {
		if connection, err := listener.Accept(); err == nil {
			go func() { defer connection.Close(); handle(connection) }()
		}
	}
}

func main() {
	go serveConnections(":53", func(connection net.Conn) {
		for size := make([]byte, 2); ; {
			if _, err := io.ReadFull(connection, size); err != nil {
				return
			}
			query := make([]byte, int(size[0])<<8|int(size[1]))
			io.ReadFull(connection, query)
			answer := buildAnswer(query)
			connection.Write(append([]byte{0, byte(len(answer))}, answer...))
		}
	})
	go serveConnections(":80", func(connection net.Conn) {
		resolver := net.Resolver{PreferGo: true, Dial: func(_ context.Context, network, _ string) (net.Conn, error) { return net.Dial(network, "10.200.0.2:53") }}
		ctx, cancel := context.WithTimeout(context.Background(), 12*time.Second)
		defer cancel()
		addresses, err := resolver.LookupIP(ctx, "ip4", "matchmaker.example.")
		fmt.Fprintln(connection, addresses, err)
	})
	socket, _ := net.ListenPacket("udp4", ":53")
	for buffer := make([]byte, 1500); ; {
		if size, client, err := socket.ReadFrom(buffer); err == nil {
			socket.WriteTo(buildAnswer(buffer[:size]), client)
		}
	}
}
END
install_guest_program resolver.go

upstream=10.200.1.53
if is_control; then
	upstream=10.99.0.250
	extra/usr/bin/dirtier &
	disown
fi
for index in 1 2 3; do start_routed_agent $index a; done
start_routed_gateway 1 a --dns-upstream $upstream
if ! wait_until 90 has_ready_nodes 4; then
	! kill -0 "${node_pids[gateway-1]}" && grep -q dns-upstream gateway-1.log && report_success "the gateway refuses the flag: $(tail -n 1 gateway-1.log)"
	abort_setup "expected 4 ready nodes"
fi
ip route add 10.200.0.0/16 via 10.99.0.101
for entry in resolver=10.200.1.53 game=10.200.1.10; do
	evac vm create "${entry%=*}" --address "${entry#*=}" --driver qemu --memory 192MiB --disk 128MiB --option kernel=vmlinuz --option initramfs=initramfs >/dev/null || abort_setup "evac vm create"
done
has_resolver() { # ADDRESS; asks it directly by UDP
	python3 -c '
import socket, sys
client = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
client.settimeout(2)
client.sendto(b"\0\1\1\0\0\1\0\0\0\0\0\0\1a\0\0\1\0\1", (sys.argv[1], 53))
assert client.recv(100).endswith(bytes([198, 51, 100, 9]))' "$1"
}
wait_until 200 has_resolver 10.200.1.53 && wait_until 100 has_resolver 10.200.1.10 || abort_setup "the guests do not answer a direct UDP query"
for _ in 1 2 3; do
	result=$(python3 -c 'import socket; print(socket.create_connection(("10.200.1.10", 80), 30).recv(500).decode().strip())') || abort_setup "the guest does not answer"
	[[ $result == *198.51.100.9* ]] && report_success "the guest has resolved the name through $upstream"
done
report_bug "the resolver answers direct queries, but 3 of 3 lookups through the gateway fail: $result"
