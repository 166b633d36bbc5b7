#!/usr/bin/env bash
# The three hosts with the replicas of vm-1 are lost one after another, and the other hosts have no space for a copy. The network
# then fails for 2.5 s in every 20 s. Expected: vm-1 is reported as disk_lost within 2 minutes. CONTROL=1 keeps the network working.
source "$(dirname "$0")/../harness/harness.sh" || exit 2

start_zone_cluster a b c
create_vm_with_value vm-1
zones=(a b c)
for index in 4 5 6 7 8; do start_zone_host "$index" "${zones[index % 3]}" --disk 1MiB; done
wait_until 60 has_ready_agents 8 || abort_setup "expected 8 ready agents"
has_five_voters_without() { evac vm show vm-1 --timeout 3s | grep '^Group' | grep -v "$1" | grep -v learners | grep -cE 'voters( [^ ]+,){4} [^ ]+$' | grep -qx 3; } # HOST_NAME
wait_until 30 has_five_voters_without none || abort_setup "expected five voters"
for index in 1 2 3; do
	sleep 3
	power_off_host "$index"
	wait_until 25 has_five_voters_without "${host_names[$index]}" || abort_setup "the votes of ${host_names[$index]} have not moved"
done
export EVAC_SERVER=10.99.0.4
is_reported_lost() { evac vm show vm-1 --timeout 3s | grep -qE '^State: *disk.lost'; }
for _ in 1 2 3 4 5 6; do
	if ! is_control; then
		for index in 4 5 6 7 8; do drop_packets "$index" "ip saddr 10.99.0.1-10.99.0.8 iifname eth0"; done
		sleep 2.5
		heal_network
	fi
	wait_until 17 is_reported_lost && report_success "vm-1 is reported as disk_lost"
done
evac vm show vm-1 --timeout 5s | grep -E '^(State|Reason|Host|Disk replica)'
print_status
report_bug "vm-1 is not reported as disk_lost 2 minutes after the loss of its last replica"
