#!/usr/bin/env bash
# One evac apply lowers count and changes the image. The update is undone, and the manifest's image is reverted, as the manual says.
# Expected: that apply changes nothing. CONTROL=1 lowers count in an apply of its own.
# TRIGGER=delete instead deletes db-1 by hand before it lowers count.
source "$(dirname "$0")/../harness/harness.sh" || exit 2

run_python <<'PYTHON'
from harness import *

def apply_manifest(*flags, is_required=True, **fields):
    entry = dict(name="db", memory="8MiB", disk="8MiB", driver="process", labels={"app": "db"}, update={"drain_timeout": "0s"}) | fields
    open("db.yaml", "w").write(json.dumps({"vms": [entry]}))
    return cluster.run_evac("apply", "-f", "db.yaml", *flags, is_logged=True, is_required=is_required)


def list_vm_names():
    return [vm["spec"]["name"] for vm in json.loads(cluster.run_setup("vm", "list", "-o=json").stdout)["vms"]]


def import_images(*names):
    for name in names:
        open("image.raw", "wb").write(name.encode().ljust(BLOCK_BYTES, b"\0"))
        cluster.run_setup("image", "import", name, "image.raw")


start_store()
cluster = Cluster(1, 3, ("--object-store", STORE_URL))
import_images("v1", "v2")
apply_manifest("--prune=app=db", count=2, image="v1")
guest = cluster.connect_guest("db-2")  # This client makes db-2 the member that stays.
guest.write_block(1, "acknowledged")
time.sleep(2)
trigger = os.environ.get("TRIGGER", "undo")
if trigger == "delete":
    cluster.run_setup("vm", "delete", "db-1", "--yes")
else:
    if IS_CONTROL:
        apply_manifest("--prune=app=db", count=1, image="v1")
    apply_manifest("--prune=app=db", count=1, image="v2")
    cluster.run_evac("rollout", "undo", "-l", "app=db", "--drain-timeout=0s", is_logged=True, is_required=True)
if list_vm_names() != ["db-2"]:
    abort_setup(f"expected only db-2, got {list_vm_names()}")
log_step("labels:", cluster.get_vm_field("db-2", "Labels"), "block 1:", cluster.connect_guest("db-2").read_block(1))
apply_manifest("--prune=app=db", count=1, image="v1")
values = {name: cluster.connect_guest(name).read_block(1) for name in list_vm_names()}
cluster.run_evac("cluster", "retained", "list", is_logged=True)
finish_test(0 if values == {"db-2": "acknowledged"} else 1, f"all commands exited with 0, and block 1 of the VMs is {values}")
PYTHON
