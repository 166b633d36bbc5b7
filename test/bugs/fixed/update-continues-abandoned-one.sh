#!/usr/bin/env bash
# One update gives web a new image, and fails for db. The operator gives up db's change, and that apply exits with 0. A later update changes only db, and is undone.
# Expected: web keeps v2 and its writes. CONTROL=1 omits the failed change of db.
source "$(dirname "$0")/../harness/harness.sh" || exit 2

run_python <<'PYTHON'
from harness import *

def import_images(*names):
    for name in names:
        open("image.raw", "wb").write(name.encode().ljust(BLOCK_BYTES, b"\0"))
        cluster.run_setup("image", "import", name, "image.raw")


start_store()

def apply_entries(web_image, expected_status=0, **db_fields):
    common = dict(memory="8MiB", disk="8MiB", driver="process", image="v1", labels={"app": "shop"}, update={"drain_timeout": "0s"})
    open("shop.yaml", "w").write(json.dumps({"vms": [common | dict(name="web", image=web_image), common | dict(name="db") | db_fields]}))
    if cluster.run_evac("apply", "-f", "shop.yaml", is_logged=True).returncode != expected_status:
        abort_setup(f"expected exit status {expected_status}")


cluster = Cluster(1, 3, ("--object-store", STORE_URL))
import_images("v1", "v2")
apply_entries("v1")
cluster.connect_guest("web").write_block(1, "old")
if not IS_CONTROL:
    apply_entries("v2", 1, memory="12MiB", probe={"port": 9, "start_timeout": "5s"})
apply_entries("v2")
cluster.connect_guest("web").write_block(1, "new")
apply_entries("v2", memory="16MiB")
cluster.run_evac("rollout", "status", "-l", "app=shop", is_logged=True)
result = cluster.run_evac("rollout", "undo", "-l", "app=shop", "--drain-timeout=0s", is_logged=True)
value = cluster.connect_guest("web").read_block(1)
finish_test(0 if value == "new" else 1, f"the undo exited with {result.returncode}; web has the image {cluster.get_vm_field('web', 'Image')}, and block 1 is {value!r}")
PYTHON
