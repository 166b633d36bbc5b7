#!/usr/bin/env bash
# evac apply -f db.yaml -f chat.yaml --prune env=prod, as users of kubectl type it. No fault is injected.
# Expected: both files apply, or the command is refused; no VM of either file is deleted. CONTROL=1 gives both entries in one file.
source "$(dirname "$0")/../harness/harness.sh" || exit 2

start_cluster_with_store 3
format_entry() { echo "  - {name: $1, count: 2, memory: 16MiB, disk: 16MiB, labels: {env: prod}}"; }
{ echo vms:; format_entry db; } >db.yaml
{ echo vms:; format_entry chat; } >chat.yaml
{ echo vms:; format_entry db; format_entry chat; } >both.yaml
run_setup apply -f both.yaml
run_setup vm snapshot create db-1 backup
if is_control; then file_flags=(-f both.yaml); else file_flags=(-f db.yaml -f chat.yaml); fi
evac apply "${file_flags[@]}" --prune env=prod
apply_status=$?
evac cluster retained list
evac vm snapshot list db-1 >/dev/null
case $? in
0) report_success "db-1 and its snapshot exist, and evac apply has exited with $apply_status" ;;
3) report_bug "evac apply has exited with $apply_status and deleted db-1, which db.yaml lists, with its disk and snapshot" ;;
*) abort_setup "evac vm snapshot list" ;;
esac
