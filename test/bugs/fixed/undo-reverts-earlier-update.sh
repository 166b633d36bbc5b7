#!/usr/bin/env bash
# All VMs get the image v2, and then new data. Later one VM is resized by hand, and evac apply rolls that VM back to the
# manifest's memory. Expected: evac rollout undo reverts only that update. CONTROL=1 gives the manifest a new label for it.
source "$(dirname "$0")/../harness/harness.sh" || exit 2

run_python <<'PYTHON'
from harness import *

names = ["db-1", "db-2", "db-3"]
policy = {"drain_timeout": "0s"}
start_cluster(4)
for image in ("v1", "v2"):
    import_image(image)
    write_manifest(image=image, count=3, update=policy)
    run_evac("apply", "-f", "manifest.yaml")
for name in names:
    Guest(get_vm(name)["address"]).require_reply("DISK.WRITE", 1024, "current data")
run_evac("vm", "update", "db-3", "--memory", "64MiB")
run_evac("vm", "restart", "db-3")
if IS_CONTROL:
    write_manifest(image="v2", count=3, update=policy, labels={"app": "db", "revision": "2"})
run_evac("apply", "-f", "manifest.yaml", is_logged=True)
run_evac("rollout", "status", "-l", "app=db", is_logged=True)
run_evac("rollout", "undo", "-l", "app=db", "--drain-timeout", "0s", is_required=False, is_logged=True)
run_evac("rollout", "status", "-l", "app=db", is_required=False, is_logged=True)
reverted = [name for name in names if Guest(get_vm(name)["address"]).require_reply("DISK.READ", 1024) != "current data"]
if reverted:
    report_bug(f"the latest update has changed only the memory of db-3, but its undo has given {', '.join(reverted)} the disks from before the earlier update")
report_success("every VM has its current disk")
PYTHON
