#!/usr/bin/env bash
# A running pool is changed to a version of its launch template that has an instance profile, and then needs more hosts.
# Expected: no instance is launched from that version. CONTROL=1 creates the pool with that version from the start.
source "$(dirname "$0")/../harness/harness.sh" || exit 2

start_aws_controllers
if ! is_control; then
	apply_aws_pool 1 3 5m && wait_until 60 has_launched 3 || abort_setup "expected 3 instances of version 1"
	apply_aws_pool 2 3 5m || report_success "evac apply has refused the version with an instance profile"
	sleep 20
fi
apply_aws_pool 2 6 5m || report_success "evac apply has refused the version with an instance profile"
sleep 25
evac status | grep -i 'profile'
launched_count=$(grep -c '^launched .* version 2$' ec2.log)
((launched_count == 0)) || report_bug "$launched_count instances were launched from the version with an instance profile"
report_success "no instance was launched from the version with an instance profile"
