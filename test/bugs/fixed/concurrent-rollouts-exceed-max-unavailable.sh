#!/usr/bin/env bash
# evac apply rolls three VMs with max_unavailable 1. While the second drains, evac rollout undo reverts the first. Each VM has a client.
# Expected: the undo waits or is refused, so that one VM drains at a time. CONTROL=1 omits the undo.
source "$(dirname "$0")/../harness/harness.sh" || exit 2

run_python <<'PYTHON'
from harness import *

names, policy = ["db-1", "db-2", "db-3"], {"max_unavailable": 1, "drain_timeout": "30s"}
start_cluster(4)
for image in ("v1", "v2"):
    import_image(image)
write_manifest(image="v1", count=3, update=policy)
run_evac("apply", "-f", "manifest.yaml")
clients = [Guest(get_vm_address(name)) for name in names[1:]]
for client in clients:
    client.require_reply("PING")
time.sleep(2)
write_manifest(image="v2", count=3, update=policy)
start_process("apply", "evac", "apply", "-f", "manifest.yaml")
require_within(90, "db-2 does not drain", lambda: get_phase("db-2") == "DRAINING")
clients.append(Guest(get_vm_address("db-1")))
clients[-1].require_reply("PING")
time.sleep(2)
if not IS_CONTROL:
    start_process("undo", "evac", "rollout", "undo", "db-1", "--drain-timeout", "30s")
if wait_until(20, lambda: get_phase("db-1") == get_phase("db-2") == "DRAINING"):
    report_bug("db-1 and db-2 drain at the same time, although max_unavailable is 1")
report_success("one VM has drained at a time")
PYTHON
