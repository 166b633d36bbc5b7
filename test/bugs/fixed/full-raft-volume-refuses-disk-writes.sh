#!/usr/bin/env bash
# The raft volumes of all three hosts fill up before the first disk write, for which the files with the marks must grow.
# Expected: the write succeeds, because the ballast has space. CONTROL=1 leaves the volumes unfilled.
source "$(dirname "$0")/../harness/harness.sh" || exit 2

create_cluster
for index in 1 2 3; do
	mkdir -p "host-$index/raft" && cp -a "host-$index/raft" "raft-$index" && mount -t tmpfs -o size=512M,mode=700 tmpfs "host-$index/raft" &&
		cp -a "raft-$index/." "host-$index/raft" || abort_setup "mount the raft volume of host-$index"
	start_host $index
done
wait_for_cluster 3
create_vm db
address=$(get_vm_address db)
is_control || for index in 1 2 3; do
	while true; do fallocate -l "$(df --output=avail -B1 "host-$index/raft" | tail -n 1)" "$(mktemp -p "host-$index/raft" filler-XXXXXXXX)"; sleep 0.02; done 2>/dev/null &
done
sleep 1
[ "$(query_guest 20 "$address" DISK.WRITE 0 value)" = OK ] || report_bug "the write hangs: $(grep -h 'refuse writes' host-*.log | head -n 1)"
report_success "the write has succeeded"
