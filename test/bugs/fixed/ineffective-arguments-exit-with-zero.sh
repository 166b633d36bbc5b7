#!/usr/bin/env bash
# Three commands get an argument that can have no effect.
# Expected: each fails, or does what the argument says. CONTROL=1 omits these commands.
source "$(dirname "$0")/../harness/harness.sh" || exit 2

start_single_zone_cluster 3
run_setup vm create lobby --memory 4MiB --disk 16MiB --label app=lobby
failures=
if ! is_control; then
	evac vm list --host misspelled >/dev/null && failures+="vm list accepts an unknown host; "
	evac host list --zone misspelled >/dev/null && failures+="host list accepts an unknown zone; "
	evac vm update lobby --remove-label app=lobby >/dev/null && [ "$(get_vm_field lobby .spec.labels.app)" = lobby ] && failures+="--remove-label keeps the label"
fi
[ -z "$failures" ] || report_bug "$failures"
report_success "no argument was ignored"
