#!/usr/bin/env bash
# Update 1 gives db a new image, and db then stores data. Update 2 replaces the VMs of web, which have never had a rollout, and gets
# a SIGINT while it waits for the new VMs. The operator undoes it with a label of both entries.
# Expected: the undo exits with 4, and db keeps its disk (P150). CONTROL=1 omits the SIGINT.
source "$(dirname "$0")/../harness/harness.sh" || exit 2

run_python <<'PYTHON'
from harness import *

def write_entries(db_fields, web_fields):
    common = {"driver": "process", "count": 2, "memory": "32MiB", "disk": "64MiB", "labels": {"app": "game"}, "probe": {"port": 6379}}
    with open("manifest.yaml", "w") as manifest:
        json.dump({"vms": [{**common, "name": "db", "update": {"drain_timeout": "0s"}, **db_fields}, {**common, "name": "web", **web_fields}]}, manifest)

def list_web_ids(): return {get_vm(name)["id"] for name in ("web-1", "web-2")}

start_cluster(4)
for image in ("v1", "v2"):
    import_image(image)
for image in ("v1", "v2"):
    write_entries({"image": image}, {"image": "v1"})
    run_evac("apply", "-f", "manifest.yaml")
Guest(get_vm_address("db-1")).write_block(0, "acknowledged")
former_ids = list_web_ids()
write_entries({"image": "v2"}, {})
apply_process = start_process("apply", "evac", "apply", "-f", "manifest.yaml", "--allow-replace")
require_within(30, "the replacement of web", lambda: not former_ids & list_web_ids(), 0.02)
if not IS_CONTROL:
    apply_process.send_signal(signal.SIGINT)
log_step("evac apply exited with", apply_process.wait(), "; the pending update of web-1 is", get_vm("web-1").get("pending_update"))
result = run_evac("rollout", "undo", "-l", "app=game", "--drain-timeout=0s", "--timeout=60s", is_required=False, is_logged=True)
value = require_within(20, "a read from db-1", lambda: query_guest(get_vm_address("db-1"), "DISK.READ 0"))
if value != "acknowledged":
    report_bug(f"the undo exited with {result.returncode}, and has reverted the disk of db-1, which the latest update has not changed")
report_success(f"the undo exited with {result.returncode}, and db-1 has its disk")
PYTHON
