#!/usr/bin/env bash
# A failed download has left an HTML page in debian.qcow2, which evac vm disk import then reads.
# Expected: status 2 and an unchanged disk. CONTROL=1 imports a download that ends after the qcow2 signature instead.
source "$(dirname "$0")/../harness/harness.sh" || exit 2

start_cluster_with_store 3
head -c 16M /dev/urandom >data.raw
run_setup vm create db --memory 16MiB --disk 16MiB --stopped --image data.raw
if is_control; then
	printf 'QFI\xfb' >debian.qcow2
else
	printf '<!DOCTYPE HTML>\n<html><head><title>302 Found</title></head><body><h1>Found</h1></body></html>\n' >debian.qcow2
fi
evac image import debian debian.qcow2
evac vm disk import db debian.qcow2
import_status=$?
run_setup vm disk export db export.raw
cmp -s data.raw export.raw || report_bug "the import has exited with $import_status and written the HTML page over the disk's first sector"
report_success "the import has exited with $import_status, and the disk is unchanged"
