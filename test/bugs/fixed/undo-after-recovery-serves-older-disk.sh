#!/usr/bin/env bash
# db gets the image v2. host-3 is then off while db gets v3. The other two hosts are lost, host-3 returns, and a recovery takes the spec
# and the disk of v3 from the object store. The operator undoes the latest update.
# Expected: db gets v2 and the disk that it had under v2, or the undo fails. CONTROL=1 turns host-3 off after the update to v3.
source "$(dirname "$0")/../harness/harness.sh" || exit 2

run_python <<'PYTHON'
from harness import *

def apply_image(image):
    entry = dict(name="db", memory="8MiB", disk="8MiB", driver="process", image=image, update={"drain_timeout": "0s"})
    open("db.yaml", "w").write(json.dumps({"vms": [entry]}))
    cluster.run_evac("apply", "-f", "db.yaml", is_logged=True, is_required=True)
    cluster.connect_guest("db").write_block(1, f"written under {image}")


start_store()
cluster = Cluster(1, 3, ("--object-store", STORE_URL))
for image in ("v1", "v2", "v3"):
    open("image.raw", "wb").write(image.encode().ljust(BLOCK_BYTES, b"\0"))
    cluster.run_setup("image", "import", image, "image.raw")
apply_image("v1")
apply_image("v2")
if not IS_CONTROL:
    cluster.crash_hosts(3)
    time.sleep(10)
apply_image("v3")
cluster.run_setup("vm", "snapshot", "create", "db", "upload")  # This only forces a checkpoint.
time.sleep(5)
cluster.crash_hosts(*list(cluster.hosts))
for host in (3, 4, 5):
    cluster.start_agent(host)
time.sleep(30)
if cluster.run_evac("recover", "--accept-data-loss", is_logged=True).returncode:
    cluster.run_evac("vm", "recover", "db", "--source=checkpoint", "--accept-data-loss", is_logged=True, is_required=True)
if (value := cluster.connect_guest("db").read_block(1)) != "written under v3":
    abort_setup(f"block 1 is {value!r} after the recovery")
cluster.run_evac("rollout", "status", "db", is_logged=True)
exit_status = cluster.run_evac("rollout", "undo", "db", "--drain-timeout=0s", is_logged=True).returncode
value = cluster.connect_guest("db").read_block(1)
cluster.run_evac("apply", "-f", "db.yaml", "--dry-run", is_logged=True)
is_expected = value == ("written under v3" if exit_status else "written under v2")
finish_test(0 if is_expected else 1, f"the undo exited with {exit_status}; db has the image {cluster.get_vm_field('db', 'Image')}, and block 1 is {value!r}")
PYTHON
