#!/usr/bin/env bash
# 15 hosts start 205 VMs on one core. No host fails.
# Expected: no disk is reported lost. CONTROL=1 gives the cluster every core.
set -u
output_directory=$(mktemp -d) && cd "$output_directory" || exit 2
trap 'rm -rf "$output_directory"' EXIT
core_count=1
[ "${CONTROL:-0}" = 0 ] || core_count=$(nproc)
cat >scenario.yaml <<'END'
name: overload
scale: 512
hosts:
  - {zone: a, count: 5}
  - {zone: b, count: 5}
  - {zone: c, count: 5}
vms:
  - {name: lobby, count: 205}
warmup: 60s
duration: 30s
END
timeout --signal INT 240 taskset --cpu-list "0-$((core_count - 1))" evac drill run scenario.yaml --output-dir drill >log 2>&1
grep -r -m 1 'disk loss status changed.*lost=true' drill/logs && exit 1
tail -n 5 log
grep -q 'VMs up' log || exit 2
