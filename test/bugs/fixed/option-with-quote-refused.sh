#!/usr/bin/env bash
# evac vm create --option append=... gets kernel command lines with a comma or a double quote.
# Expected: the spec has each command line unchanged. CONTROL=1 uses command lines without those characters.
source "$(dirname "$0")/../harness/harness.sh" || exit 2

get_command_line() { evac vm list -o json | python3 -c 'import json, sys; print(json.load(sys.stdin)["vms"][0]["spec"]["driver_options"]["append"])'; }

require_qemu_image
create_cluster
for index in 1 2 3; do start_agent $index --lifecycle on-demand --no-standby --allow-overcommit --memory 8GiB --disk 100GiB --link 10Gbit; done
wait_for_agents 3
command_lines=('root=/dev/vda1 console=ttyS0,115200' 'console=ttyS0,115200n8 root=/dev/vda1' 'console=ttyS0 acpi_osi="Windows 2020"') exit_status=0
[ "${CONTROL:-0}" = 1 ] && command_lines=('root=/dev/vda1 console=ttyS0' 'console=ttyS0 acpi_osi=Linux')
for command_line in "${command_lines[@]}"; do
	if ! output=$(evac vm create db --driver qemu --stopped --option kernel=vmlinuz --option "append=$command_line" 2>&1); then
		echo "BUG: $command_line: $(head -n 1 <<<"$output")"
		exit_status=1
		continue
	fi
	[ "$(get_command_line)" = "$command_line" ] || { echo "BUG: $command_line is stored as $(get_command_line)"; exit_status=1; }
	evac vm delete db --yes >/dev/null || abort_setup "evac vm delete"
done
((exit_status)) || echo "OK: every command line is stored unchanged"
exit "$exit_status"
