#!/usr/bin/env bash
# A server on the internet answers nothing while a guest with outbound NAT makes 1,500 attempts to connect, 50 at a time, and closes
# each after 0.3 s. The server then recovers. Expected: 30 s later the guest can open 50 connections.
# CONTROL=1 makes the server refuse with a RST instead.
source "$(dirname "$0")/../harness/harness.sh" || exit 2

require_qemu_image
create_routed_cluster

cat >client.go <<'END'
// Reads "WORKERS ATTEMPTS TIMEOUT_MS" on port 80, connects to the server that often, and keeps the connections.
// It answers with the number of failures and the last error.
package main

import (
	"fmt"
	"net"
	"time"
)

func main() {
	listener, _ := net.Listen("tcp4", ":80")
	for {
		control, err := listener.Accept()
		if err != nil {
			continue
		}
		var workerCount, attemptCount, timeoutMS int
		fmt.Fscanln(control, &workerCount, &attemptCount, &timeoutMS)
		results := make(chan error, workerCount*attemptCount)
		for worker := 0; worker < workerCount; worker++ {
			go func() {
				for attempt := 0; attempt < attemptCount; attempt++ {
					connection, err := net.DialTimeout("tcp4", "192.0.2.2:5432", time.Duration(timeoutMS)*time.Millisecond)
					if err == nil {
						go func() { connection.Read(make([]byte, 1)); connection.Close() }()
					}
					results <- err
				}
			}()
		}
		failureCount := 0
		for index := 0; index < workerCount*attemptCount; index++ {
			if result := <-results; result != nil {
				failureCount, err = failureCount+1, result
			}
		}
		fmt.Fprintln(control, failureCount, err)
		control.Close()
	}
}
END
install_guest_program client.go

run_in player python3 -c '
import socket
listener = socket.create_server(("192.0.2.2", 5432))
connections = []
while True:
    connections.append(listener.accept()[0])' &
disown
for index in 1 2 3; do start_routed_agent $index a; done
start_routed_gateway 1 a
wait_until 90 has_ready_nodes 4 || abort_setup "expected 4 ready nodes"
evac address-pool create --zone a --prefix 10.200.1.0/26 --public-address 203.0.113.7 >/dev/null || abort_setup "evac address-pool create"
evac vm create game --address 10.200.1.5 --outbound nat --driver qemu --memory 192MiB --disk 128MiB --option kernel=vmlinuz --option initramfs=initramfs >/dev/null || abort_setup "evac vm create"
connect_from_guest() { # WORKERS ATTEMPTS TIMEOUT_MS
	python3 -c '
import socket, sys
control = socket.create_connection(("10.200.1.5", 80), 3)
control.settimeout(120)
control.sendall(" ".join(sys.argv[1:]).encode() + b"\n")
print(control.recv(500).decode().strip())' "$@"
}
can_connect() { [ "$(connect_from_guest 1 1 3000)" = '0 <nil>' ]; }
wait_until 150 can_connect || abort_setup "the guest does not reach the server"

verdict=drop
is_control && verdict='reject with tcp reset'
run_in player nft "add table ip outage; add chain ip outage input { type filter hook input priority 0; }; add rule ip outage input tcp dport 5432 $verdict" || abort_setup "begin the outage"
start_time=$SECONDS
connect_from_guest 50 30 300 >/dev/null || abort_setup "the guest does not answer"
run_in player nft delete table ip outage || abort_setup "end the outage"
outage_seconds=$((SECONDS - start_time))
sleep 30
result=$(connect_from_guest 1 50 5000) || abort_setup "the guest does not answer"
[ "$result" = '0 <nil>' ] && report_success "the guest has opened 50 connections 30 s after the server's outage of $outage_seconds s"
report_bug "30 s after the server's outage of $outage_seconds s, a guest with one open connection fails to open ${result%% *} of 50 more: ${result#* }"
