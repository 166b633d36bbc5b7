#!/usr/bin/env bash
# A spot host that has voted on a VM with user data gets a notice, is released and is turned off. Expected: only
# the directory of a host that was not released reveals user data. CONTROL=1 creates the VM without user data.
source "$(dirname "$0")/../harness/harness.sh" || exit 2

start_zone_cluster a b c a
user_data="password: $(head -c 12 /dev/urandom | base64 | tr -dc A-Za-z0-9)"
printf 'vms:\n  - name: vm-1\n    memory: 64MiB\n    disk: 16MiB\n    driver: qemu\n    state: stopped\n' >manifest.yaml
is_control || printf '    user_data: "%s"\n' "$user_data" >>manifest.yaml
evac apply -f manifest.yaml --timeout 60s >/dev/null || abort_setup "evac apply"
wait_until 30 evac status --check
evac host revoke b-2 --notice 60s --wait released --timeout 60s >/dev/null 2>&1 || abort_setup "evac host revoke"
evac host show b-2 | grep -E '^(State|Raft replicas|Disk replicas)'
sleep 20
power_off_host 2
files=$(grep -rlaF "$user_data" host-2 | xargs)
[ -z "$files" ] || report_bug "the released host keeps the user data of vm-1 in plaintext, in $files"
report_success "the released host has no user data"
