#!/usr/bin/env bash
# A rolling update has shut db down, and uploads its disk to a slow store. The cluster is lost, and another restores from the bucket.
# Expected: db runs, as it did before its rollout, or the command fails. CONTROL=1 omits the update.
source "$(dirname "$0")/../harness/harness.sh" || exit 2

start_slow_store 200000
run_python <<'PYTHON'
from harness import *

def write_entry(image):
    entry = dict(name="db", memory="8MiB", disk="16MiB", driver="process", image=image, update={"drain_timeout": "0s"})
    open("db.yaml", "w").write(json.dumps({"vms": [entry]}))


old_cluster, cluster = Cluster(1, 3, ("--object-store", STORE_URL)), Cluster(2, 3)
for image in ("v1", "v2"):
    open("image.raw", "wb").write(image.encode().ljust(BLOCK_BYTES, b"\0"))
    old_cluster.run_setup("image", "import", image, "image.raw")
write_entry("v1")
old_cluster.run_setup("apply", "-f", "db.yaml")
guest = old_cluster.connect_guest("db")
guest.write_block(1, "uploaded")
old_cluster.run_setup("vm", "snapshot", "create", "db", "upload")  # This only forces a checkpoint.
guest.require_reply("DISK.FILL", 2, 4000, 1)
if not IS_CONTROL:
    write_entry("v2")
    old_cluster.run_evac("apply", "-f", "db.yaml", "--timeout=8s", is_logged=True)
    if "draining" not in old_cluster.run_evac("rollout", "status", "db", is_logged=True).output:
        abort_setup("the rollout has finished its snapshot")
old_cluster.crash_cluster()
result = cluster.run_evac("cluster", "restore", "--object-store", STORE_URL, "--object-store-key", old_cluster.key_file, "db", is_logged=True)
time.sleep(3)
state = cluster.get_vm_field("db", "State")
finish_test(0 if result.returncode or state == ["running"] else 1, f"the restore exited with {result.returncode}, and db is {state}")
PYTHON
