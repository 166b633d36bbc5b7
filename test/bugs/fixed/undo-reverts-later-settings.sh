#!/usr/bin/env bash
# The number of scheduled snapshots to keep is raised after a rollout, and the rollout is then undone.
# Expected: the undo deletes no snapshot. CONTROL=1 keeps 28 from the start.
source "$(dirname "$0")/../harness/harness.sh" || exit 2

run_python <<'PYTHON'
from harness import *

def apply_manifest(image, keep_count, **fields):
    open("db.yaml", "w").write(json.dumps({"vms": [dict(name="db", memory="8MiB", disk="8MiB", driver="process", image=image, update={"drain_timeout": "0s"},
                                                        snapshot_schedule={"interval": "1m", "keep": keep_count}, **fields)]}))
    cluster.run_setup("apply", "-f", "db.yaml")


def list_scheduled_snapshots():
    return re.findall(r"auto-\S+", cluster.run_setup("vm", "snapshot", "list", "db").stdout)


start_store()
cluster = Cluster(1, 3, ("--object-store", STORE_URL))
for image in ("v1", "v2"):
    open("image.raw", "wb").write(image.encode().ljust(BLOCK_BYTES, b"\0"))
    cluster.run_setup("image", "import", image, "image.raw")
initial_keep_count = 28 if IS_CONTROL else 1
apply_manifest("v1", initial_keep_count)
apply_manifest("v2", initial_keep_count)
apply_manifest("v2", 28)
snapshots = require_within(150, "three scheduled snapshots", lambda: len(names := list_scheduled_snapshots()) >= 3 and names)
result = cluster.run_evac("rollout", "undo", "db", "--drain-timeout=0s", is_logged=True)
time.sleep(10)
deleted_snapshots = sorted(set(snapshots) - set(list_scheduled_snapshots()))
log_step("schedule:", cluster.get_vm_field("db", "Snapshots"), "deleted:", deleted_snapshots)
finish_test(1 if deleted_snapshots else 0, f"the undo exited with {result.returncode}, and has deleted {len(deleted_snapshots)} of {len(snapshots)} scheduled snapshots")
PYTHON
