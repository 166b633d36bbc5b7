#!/usr/bin/env bash
# A pool's host fails, and the operator restores its volume on a new instance that has the tags of the old one.
# Its agent runs and holds a disk replica. Expected: the controller does not terminate it. CONTROL=1 omits the tag evac-launch.
source "$(dirname "$0")/../harness/harness.sh" || exit 2

start_instance() { # NAME INDEX ZONE
	start_node agent "$1" "$2" --zone "$3" --token-file "$1.token" --notice-source none --memory 7GiB --disk 97GiB --link 10Gbit --allow-overcommit
}
start_aws_controllers
apply_aws_pool 1 3 30s && wait_until 60 has_launched 3 || abort_setup "expected 3 instances"
for index in 1 2 3; do
	instance_id=$(printf 'i-%017x' "$index")
	start_instance "$instance_id" $((10 + index)) "zone-$index"
done
wait_until 25 has_ready_agents 6 || abort_setup "expected 3 hosts of the pool"
evac vm create db --memory 32MiB --disk 16MiB --timeout 60s >/dev/null || abort_setup "evac vm create"
evac host-pool pause main >/dev/null || abort_setup "evac host-pool pause"
sleep 30

kill -KILL "${node_pids[$instance_id]}"
sleep 1
omitted_tag=none
is_control && omitted_tag=evac-launch
python3 -c 'import sys, urllib.request as r; r.build_opener(r.ProxyHandler({})).open("http://127.0.0.1:5000", sys.argv[1].encode())' \
	"Action=RestoreInstance&InstanceId=$instance_id&OmittedTag=$omitted_tag" || abort_setup "restore the instance"
start_instance "$instance_id" 99 zone-3
wait_until 45 grep -q '^terminated i-restored' ec2.log
wait_status=$?
has_ready_agents 6 && compgen -G "$instance_id/disks/replica-*" >/dev/null || abort_setup "expected a ready host with a replica on the restored instance"
evac events | grep i-restored
((wait_status != 0)) || report_bug "the controller has terminated an instance whose agent is ready and holds a disk replica"
report_success "the restored instance still runs"
