#!/usr/bin/env bash
# An entry with update gets a bad image and a smaller disk, as when a release that grew the disk is reverted.
# Expected: the command is refused, or only the canary gets the image and is rolled back. CONTROL=1 keeps the disk's size.
source "$(dirname "$0")/../harness/harness.sh" || exit 2

run_python <<'PYTHON'
from harness import *

names = [f"db-{number}" for number in range(1, 5)]
start_cluster(4)
for image in ("v1", "v2"):
    import_image(image)
write_manifest(image="v1", count=4, update={"drain_timeout": "0s"})
run_evac("apply", "-f", "manifest.yaml")
former_ids = {name: get_vm(name)["id"] for name in names}
write_manifest(image="v2", count=4, disk="64MiB" if IS_CONTROL else "32MiB", probe={"port": 1234, "start_timeout": "3s"}, update={"drain_timeout": "0s"})
run_evac("apply", "-f", "manifest.yaml", "--allow-replace", "--dry-run", is_required=False, is_logged=True)
run_evac("apply", "-f", "manifest.yaml", "--allow-replace", "--timeout", "200s", is_required=False, is_logged=True)
run_evac("rollout", "undo", "-l", "app=db", "--drain-timeout", "0s", is_required=False, is_logged=True)
vms = [get_vm(name) for name in names]
replaced = [vm["spec"]["name"] for vm in vms if vm["id"] != former_ids[vm["spec"]["name"]] or vm["spec"]["image"] != "v1"]
if replaced:
    report_bug(f"{len(replaced)} of 4 VMs were deleted and created again with the bad image, without a canary, a rollback or an undo")
report_success("every VM has its ID and the image v1")
PYTHON
