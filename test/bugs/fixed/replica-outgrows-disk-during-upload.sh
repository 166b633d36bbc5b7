#!/usr/bin/env bash
# Each of three hosts has --disk 320MiB on a disks volume of 360 MiB, and one replica of a disk of 256 MiB.
# That disk is imported repeatedly, faster than the object store accepts its checkpoint (5 MB/s per connection).
# Expected: the replicas stay within the volume, and the imports complete. CONTROL=1 has no object store.
source "$(dirname "$0")/../harness/harness.sh" || exit 2

start_slow_store 5e6

if is_control; then create_cluster; else create_cluster "${store_flags[@]}"; fi
for index in 1 2 3; do
	mkdir -p "host-$index/disks" && mount -t tmpfs -o size=360M,mode=700 tmpfs "host-$index/disks" || abort_setup "mount the disks volume of host-$index"
	start_host $index --disk 320MiB --no-standby
done
wait_for_cluster 3
evac vm create db --memory 4MiB --disk 256MiB --stopped --timeout 60s >/dev/null || abort_setup "evac vm create"
head -c 256M /dev/urandom >image.raw
print_usage() { log_step "$1; MiB in the disks volumes: $(du -sm host-[123]/disks | cut -f 1 | xargs)"; }
list_full_hosts() { grep -l 'no space left on device' host-[123].log | sed 's/.log$//' | xargs; }
for pass in {1..8}; do
	if ! evac vm disk import db image.raw --timeout 40s >import.log 2>&1; then
		print_usage "import $pass has failed"
		evac status --timeout 10s | grep Problem | cut -c 1-200
		[ -n "$(list_full_hosts)" ] || abort_setup "evac vm disk import: $(tail -n 2 import.log)"
		report_bug "one replica of 256 MiB filled the volume on $(list_full_hosts), and the disk accepts no writes"
	fi
	print_usage "import $pass"
	sleep 5
done
evac status --timeout 10s | grep Problem | cut -c 1-200
[ -z "$(list_full_hosts)" ] || report_bug "one replica of 256 MiB filled the volume on $(list_full_hosts)"
report_success "no volume became full"
