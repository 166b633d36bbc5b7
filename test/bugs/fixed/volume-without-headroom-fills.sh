#!/usr/bin/env bash
# Three hosts have --disk 320MiB on disks volumes of 324 MiB, which the start accepts. The largest admitted disk of up to 270 MiB is overwritten.
# Expected: the volume suffices. CONTROL=1 uses 520 MiB. RESERVE=0 lets the disk take the whole capacity.
source "$(dirname "$0")/../harness/harness.sh" || exit 2

volume_mib=324
is_control && volume_mib=520
create_cluster
for index in 1 2 3; do
	mkdir -p "host-$index/disks" && mount -t tmpfs -o size=${volume_mib}M,mode=700 tmpfs "host-$index/disks" || abort_setup "mount the disks volume of host-$index"
	start_host $index --disk 320MiB --no-standby --evacuation-reserve "${RESERVE:-0.15}"
done
wait_for_cluster 3
disk_mib=270
until evac vm create db --memory 4MiB --disk ${disk_mib}MiB --stopped --timeout 60s >/dev/null 2>&1; do
	(($? == 5 && (disk_mib -= 2) >= 200)) || abort_setup "evac vm create"
done
log_step "the disk has $disk_mib MiB"
head -c ${disk_mib}M /dev/urandom >image.raw
list_full_hosts() { grep -l 'no space left on device' host-[123].log | sed 's/.log$//' | xargs; }
for pass in 1 2; do
	evac vm disk import db image.raw --timeout 40s >import.log 2>&1
	log_step "import $pass: status $?; MiB in the disks volumes: $(du -sm host-[123]/disks | cut -f 1 | xargs)"
	[ -z "$(list_full_hosts)" ] || break
done
if [ -z "$(list_full_hosts)" ]; then
evac vm start db --timeout 30s >/dev/null && wait_until 20 is_guest_ready db || abort_setup "evac vm start"
for pass in 1; do log_step "DISK.FILL $pass: $(query_guest 40 "$(get_vm_address db)" DISK.FILL 0 $((disk_mib * 256)) $pass); MiB in the disks volumes: $(du -sm host-[123]/disks | cut -f 1 | xargs)"; done
fi
evac status --timeout 10s | grep Problem | cut -c 1-200
[ -z "$(list_full_hosts)" ] || report_bug "one admitted disk filled the volume on $(list_full_hosts)"
report_success "no volume became full"
