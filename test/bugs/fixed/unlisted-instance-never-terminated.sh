#!/usr/bin/env bash
# EC2 does not list new instances for 40 s. The operator terminates one of them in that time.
# Expected: EC2 gets a TerminateInstances call once it knows the instance, or the command fails. CONTROL=1 lists at once.
source "$(dirname "$0")/../harness/harness.sh" || exit 2

export LISTING_DELAY_SECONDS=40
is_control && LISTING_DELAY_SECONDS=0
start_aws_controllers
apply_aws_pool 1 3 5m && wait_until 60 has_launched 3 || abort_setup "expected 3 instances"
instance_id=$(awk '/^launched/ { print $2; exit }' ec2.log)
is_shown() { evac host-pool show main | grep -q "$instance_id"; }
wait_until 20 is_shown || abort_setup "evac host-pool show lacks $instance_id"
evac host-pool terminate "$instance_id" --force --timeout 100s || report_success "the command has failed, and claims no termination"
wait_until 110 grep -q "^terminated $instance_id" ec2.log && report_success "$instance_id is terminated"
evac events | grep "$instance_id"
evac host-pool show main | grep "$instance_id"
evac status | grep '^Problem'
report_bug "$instance_id still runs 70 s after EC2 began to list it, and EC2 got no TerminateInstances call"
