#!/usr/bin/env bash
# EC2 throttles CreateFleet for 10 s longer than join_timeout, and then works again.
# Expected: the pool launches its missing hosts within a minute of that. CONTROL=1 ends the throttling after 10 s.
# JOIN_TIMEOUT_SECONDS=300 uses the default of join_timeout.
source "$(dirname "$0")/../harness/harness.sh" || exit 2

join_timeout_seconds=${JOIN_TIMEOUT_SECONDS:-30}
throttle_seconds=$((join_timeout_seconds + 10))
is_control && throttle_seconds=10
touch throttled
start_aws_controllers
apply_aws_pool 1 3 "${join_timeout_seconds}s" && wait_until 60 grep -q '^throttled' ec2.log || abort_setup "expected a CreateFleet call"
sleep "$throttle_seconds"
rm throttled
recovery_second=$SECONDS
wait_until "${LAUNCH_TIMEOUT_SECONDS:-60}" has_launched 1 && ((SECONDS - recovery_second <= 60)) &&
	report_success "the pool has launched $((SECONDS - recovery_second)) s after the end of the throttling"
evac status | grep '^Problem'
report_bug "the pool lacks 3 hosts, and made no CreateFleet call for $((SECONDS - recovery_second)) s after the end of the throttling"
