#!/usr/bin/env bash
# One of three agents loses LOSS_PERCENT (12) of the overlay packets that it receives, from all gateways alike. The three gateways are healthy,
# and each has the pool of its own zone. Expected: within 120 s no gateway is degraded, and no pool leaves its zone. CONTROL=1 injects no loss.
source "$(dirname "$0")/../harness/harness.sh" || exit 2

create_routed_cluster
zones=(- a b c)
for index in 1 2 3; do start_routed_agent $index "${zones[index]}"; start_routed_gateway $index "${zones[index]}"; done
wait_until 90 has_ready_nodes 6 || abort_setup "expected 6 ready nodes"
for index in 1 2 3; do run_setup address-pool create --zone "${zones[index]}" --prefix "10.200.$index.0/26"; done
are_pools_at_home() { is_routed_to 10.200.1.0/26 1 && is_routed_to 10.200.2.0/26 2 && is_routed_to 10.200.3.0/26 3; }
wait_until 90 are_pools_at_home || abort_setup "expected each pool at the gateway of its zone"
list_degradations() { grep 'gateway is degraded' gateway-*.log | cut -c 1-260; }
sleep 5
[ -z "$(list_degradations)" ] || abort_setup "a gateway is degraded without a fault"
is_control || drop_packets 3 "ip saddr 10.99.0.101-10.99.0.103 udp dport 7402 numgen random mod 100 < ${LOSS_PERCENT:-12}"
away_seconds=0
for _ in {1..120}; do sleep 1; are_pools_at_home || ((++away_seconds)); done
list_degradations
ip route show root 10.200.0.0/16
[ -z "$(list_degradations)" ] || report_bug "healthy gateways were degraded $(list_degradations | wc -l) times, and a pool was outside its zone for $away_seconds of 120 s"
report_success "no gateway was degraded"
