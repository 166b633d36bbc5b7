#!/usr/bin/env bash
# The VM postgres-16 exists. A new manifest entry "postgres" with count 2 and the key update is applied without any flag.
# Expected: postgres-1 and postgres-2 are created, and postgres-16 is unchanged. CONTROL=1 names the existing VM postgres-v16.
source "$(dirname "$0")/../harness/harness.sh" || exit 2

start_cluster_with_store 3
bystander=postgres-16
is_control && bystander=postgres-v16
head -c 16M /dev/urandom >data.raw && head -c 1M /dev/urandom >image.raw
wait_until 30 evac image import new image.raw || abort_setup "evac image import"
run_setup vm create $bystander --memory 16MiB --disk 16MiB --stopped --image data.raw --label app=postgres
run_setup vm start $bystander
cat >postgres.yaml <<'END'
vms:
  - {name: postgres, count: 2, driver: process, image: new, memory: 16MiB, disk: 16MiB, labels: {app: postgres}, update: {}}
END
evac apply -f postgres.yaml
apply_status=$?
run_setup vm stop $bystander
run_setup vm disk export $bystander export.raw
cmp -s data.raw export.raw || report_bug "evac apply has exited with $apply_status and overwritten the disk of $bystander, which the manifest does not name"
report_success "the disk of $bystander is unchanged"
