#!/usr/bin/env bash
# A guest writes a random value to its disk, and a spot host with a replica then ends without a release.
# Expected: no file of that host has the value in plaintext. CONTROL=1 omits the write.
source "$(dirname "$0")/harness/harness.sh" || exit 2

create_cluster
for index in 1 2 3; do start_host $index --lifecycle spot; done
wait_for_cluster 3
create_vm db
value=$(head -c 24 /dev/urandom | base64)
is_control || [ "$(query_guest 10 "$(get_vm_address db)" DISK.WRITE 0 "$value")" = OK ] || abort_setup "DISK.WRITE"
sleep 3
crash_host 2
files=$(grep -rlaF "$value" host-2 | xargs)
[ -z "$files" ] || report_bug "the value is in plaintext in $files"
report_success "no file has the value"
