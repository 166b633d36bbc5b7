#!/usr/bin/env bash
# Two manifests have one entry each, without a count: node-1 (app=db) and node-2 (app=chat). node-1 drains in a rollout with a client.
# Expected: evac rollout undo -l app=chat reverts node-2, which is in another entry. CONTROL=1 names the second VM chat-2.
source "$(dirname "$0")/../harness/harness.sh" || exit 2

run_python <<'PYTHON'
from harness import *

other_name = "chat-2" if IS_CONTROL else "node-2"
start_cluster(4)
for image in ("v1", "v2"):
    import_image(image)
for image in ("v1", "v2"):
    write_manifest(name=other_name, image=image, labels={"app": "chat"}, update={"drain_timeout": "0s"})
    run_evac("apply", "-f", "manifest.yaml")
write_manifest(name="node-1", image="v1", update={"drain_timeout": "30m"})
run_evac("apply", "-f", "manifest.yaml")
client = Guest(get_vm_address("node-1"))
client.require_reply("PING")
time.sleep(2)
write_manifest(name="node-1", image="v2", update={"drain_timeout": "30m"})
start_process("apply", "evac", "apply", "-f", "manifest.yaml")
require_within(60, "node-1 does not drain", lambda: get_phase("node-1") == "DRAINING")
result = run_evac("rollout", "undo", "-l", "app=chat", "--drain-timeout=0s", "--timeout=25s", is_required=False, is_logged=True)
finish_test(1 if result.returncode else 0, f"the undo of {other_name} exited with {result.returncode}")
PYTHON
