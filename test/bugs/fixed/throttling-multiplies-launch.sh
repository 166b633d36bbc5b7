#!/usr/bin/env bash
# A pool in one zone lacks three hosts. EC2 throttles CreateFleet for 40 s, and then works again.
# Expected: three instances are launched. CONTROL=1 ends the throttling after 5 s.
source "$(dirname "$0")/../harness/harness.sh" || exit 2

touch throttled
start_aws_controllers
SUBNETS="a: subnet-1" apply_aws_pool 1 3 5m && wait_until 60 grep -q '^throttled' ec2.log || abort_setup "expected a CreateFleet call"
if is_control; then sleep 5; else sleep 40; fi
rm throttled
wait_until 90 has_launched 3 || abort_setup "expected 3 instances"
sleep 20
has_launched 4 && report_bug "the pool has launched $(count_launched) instances for 3 missing hosts"
report_success "the pool has launched 3 instances"
