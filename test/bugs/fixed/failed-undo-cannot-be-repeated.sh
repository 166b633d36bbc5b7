#!/usr/bin/env bash
# The object store is down for 80 s while evac rollout undo reverts its first VM. The command is repeated afterwards.
# Expected: every VM gets its former image and disk back. CONTROL=1 has no outage.
source "$(dirname "$0")/../harness/harness.sh" || exit 2

run_python <<'PYTHON'
from harness import *

names = ["db-1", "db-2", "db-3"]
start_cluster(4)
for image in ("v1", "v2"):
    import_image(image)
write_manifest(image="v1", count=3, update={"drain_timeout": "0s"})
run_evac("apply", "-f", "manifest.yaml")
for name in names:
    Guest(get_vm(name)["address"]).require_reply("DISK.WRITE", 1024, "former data")
write_manifest(image="v2", count=3, update={"drain_timeout": "0s"})
run_evac("apply", "-f", "manifest.yaml")
if not IS_CONTROL:
    processes["store"].kill()
    outage = threading.Timer(80, start_store)
    outage.start()
undo = ["rollout", "undo", "-l", "app=db", "--drain-timeout", "0s", "--timeout", "150s"]
run_evac(*undo, is_required=False, is_logged=True)
if not IS_CONTROL:
    outage.join()
wait_until(60, lambda: run_evac("vm", "snapshot", "create", "db-1", "store-works")) or abort_setup("the object store has not returned")
for _ in range(2):
    result = run_evac(*undo, is_required=False, is_logged=True)
run_evac("rollout", "undo", "db-1", "--drain-timeout", "0s", "--timeout", "60s", is_required=False, is_logged=True)
remaining = [name for name in names if get_vm(name)["spec"]["image"] != "v1"]
if remaining:
    report_bug(f"the store works again, but each undo exits with {result.returncode}, and {', '.join(remaining)} keep the image v2")
for name in names:
    if Guest(get_vm(name)["address"]).require_reply("DISK.READ", 1024) != "former data":
        report_bug(f"{name} lacks its former disk")
report_success("every VM has its former image and disk")
PYTHON
