#!/usr/bin/env bash
# A VM has a pending change of its memory. A rollout of a bad image is rolled back.
# Expected: the VM's spec is the one from before the rollout, with that change. CONTROL=1 has no rollout.
source "$(dirname "$0")/../harness/harness.sh" || exit 2

run_python <<'PYTHON'
from harness import *

start_cluster(4)
for image in ("v1", "v2"):
    import_image(image)
write_manifest(image="v1")
run_evac("apply", "-f", "manifest.yaml")
write_manifest(image="v1", memory="64MiB")
run_evac("apply", "-f", "manifest.yaml", is_logged=True)
if not IS_CONTROL:
    write_manifest(image="v2", memory="64MiB", probe={"port": 1234, "start_timeout": "2s"})
    run_evac("apply", "-f", "manifest.yaml", "--allow-replace", is_required=False, is_logged=True)
    get_phase("db") == "ROLLED_BACK" or abort_setup("the rollout was not rolled back")
run_evac("vm", "restart", "db")
memory_mebibytes = int(get_vm("db")["spec"]["memory_bytes"]) >> 20
if memory_mebibytes != 64:
    report_bug(f"the VM had a spec with 64 MiB before the rollout, and has {memory_mebibytes} MiB after the rollback and a restart")
report_success("the VM has 64 MiB")
PYTHON
