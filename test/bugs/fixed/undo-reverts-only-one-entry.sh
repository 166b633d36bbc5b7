#!/usr/bin/env bash
# One evac apply gives a new image to two manifest entries that share the label app=lobby. evac rollout undo -l app=lobby follows.
# Expected: every VM has the former image again, or the command fails. CONTROL=1 puts all VMs into one entry.
source "$(dirname "$0")/../harness/harness.sh" || exit 2

write_manifest() { # IMAGE
	local settings="driver: process, image: $1, memory: 32MiB, disk: 16MiB, probe: {port: 6379}, update: {drain_timeout: 0s}"
	echo vms:
	if is_control; then
		echo "  - {name: lobby, count: 4, labels: {app: lobby}, $settings}"
	else
		echo "  - {name: casual, count: 2, labels: {app: lobby, mode: casual}, $settings}"
		echo "  - {name: ranked, count: 2, labels: {app: lobby, mode: ranked}, $settings}"
	fi
}
start_dev_cluster --hosts 3
for image in v1 v2; do
	head -c 1M /dev/urandom >$image.raw
	run_dev_evac image import $image "$PWD/$image.raw" >/dev/null || abort_setup "import $image"
	write_manifest $image >lobby.yaml
	run_dev_evac apply -f "$PWD/lobby.yaml" >apply.log 2>&1 || abort_setup "apply $image: $(tail -1 apply.log)"
done
# The second call shows whether a repetition reaches the other entry.
for attempt in 1 2; do
	run_dev_evac rollout undo -l app=lobby --drain-timeout 0s
	exit_status=$?
	((exit_status == 0)) || { ((attempt == 1)) && report_success "evac rollout undo has failed with exit status $exit_status"; }
done
sleep 2
listing=$(run_dev_evac vm list -o json) || abort_setup "evac vm list"
remaining=$(jq -r '[.vms[] | select(.spec.image != "v1") | .spec.name] | join(" ")' <<<"$listing")
[ -z "$remaining" ] || report_bug "evac rollout undo has exited with 0, and these VMs still have the image v2: $remaining"
report_success "all VMs have the image v1 again"
