#!/usr/bin/env bash
# An image is deleted and imported again under its name with other content, and the manifest is applied with one more VM.
# Expected: after status 0 all VMs of the entry have the same image. CONTROL=1 gives the second image another name.
source "$(dirname "$0")/../harness/harness.sh" || exit 2

start_cluster_with_store 3
head -c 1M /dev/urandom >old.raw && head -c 1M /dev/urandom >new.raw
apply_entry() { # IMAGE COUNT
	echo "vms: [{name: lobby, count: $2, driver: process, image: $1, memory: 16MiB, disk: 1MiB, update: {}}]" | evac apply -f -
}
wait_until 30 evac image import latest old.raw || abort_setup "evac image import"
apply_entry latest 1 >/dev/null || abort_setup "the first evac apply"
image_name=latest
is_control && image_name=second
run_setup image delete latest
run_setup image import $image_name new.raw
apply_entry $image_name 2 || report_success "evac apply has reported the difference"
for name in lobby-1 lobby-2; do run_setup vm stop $name; run_setup vm disk export $name $name.raw; done
cmp -s lobby-2.raw new.raw || abort_setup "lobby-2 lacks the new image"
cmp -s lobby-1.raw new.raw || report_bug "evac apply has exited with 0; lobby-1 has the deleted image and lobby-2 the new one, and both show the image $(get_vm_field lobby-1 .spec.image)"
report_success "both VMs have the new image"
