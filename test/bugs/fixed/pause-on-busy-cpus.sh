#!/usr/bin/env bash
# Two hosts evacuate guests that cannot converge, while the whole cluster has four cores.
# Expected: a pause p99 under 200 ms. CONTROL=1 gives the cluster every core. The machine must otherwise be idle.
set -u
output_directory=$(mktemp -d) || exit 2
trap 'rm -rf "$output_directory"' EXIT
core_count=4
[ "${CONTROL:-0}" = 0 ] || core_count=$(nproc)
taskset --cpu-list "0-$((core_count - 1))" evac drill run "$(dirname "$0")/../../../scenarios/postcopy-busy-cpus.yaml" \
	--output-dir "$output_directory/drill" >"$output_directory/log" 2>&1 && exit 0
tail -n 45 "$output_directory/log"
grep -q max_pause_p99 "$output_directory/log" && exit 1
exit 2
