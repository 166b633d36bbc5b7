#!/usr/bin/env bash
# An update gives web the image v2, and fails for the image v3 of db. The operator repairs the entry of db, raises the memory of web, and repeats the command,
# which continues the update. Expected: its undo returns web to v1 and its former disk, or fails. CONTROL=1 keeps the memory of web.
source "$(dirname "$0")/../harness/harness.sh" || exit 2

run_python <<'PYTHON'
from harness import *

def apply_entries(web_fields, db_fields, expected_status=0):
    common = dict(memory="8MiB", disk="8MiB", driver="process", image="v1", labels={"app": "shop"}, update={"drain_timeout": "0s"})
    open("shop.yaml", "w").write(json.dumps({"vms": [common | dict(name="web") | web_fields, common | dict(name="db") | db_fields]}))
    if cluster.run_evac("apply", "-f", "shop.yaml", is_logged=True).returncode != expected_status:
        abort_setup(f"expected exit status {expected_status}")


def undo_update(*selection): return cluster.run_evac("rollout", "undo", *selection, "--drain-timeout=0s", is_logged=True).returncode


start_store()
cluster = Cluster(1, 3, ("--object-store", STORE_URL))
for image in ("v1", "v2", "v3"):
    open("image.raw", "wb").write(image.encode().ljust(BLOCK_BYTES, b"\0"))
    cluster.run_setup("image", "import", image, "image.raw")
apply_entries({}, {})
cluster.connect_guest("web").write_block(1, "old")
apply_entries({"image": "v2"}, {"image": "v3", "probe": {"port": 9, "start_timeout": "5s"}}, expected_status=1)
cluster.run_evac("rollout", "status", "-l", "app=shop", is_logged=True)
apply_entries({"image": "v2"} | ({} if IS_CONTROL else {"memory": "12MiB"}), {"image": "v3"})
cluster.run_evac("rollout", "status", "-l", "app=shop", is_logged=True)
exit_status = undo_update("-l", "app=shop")
value, images = cluster.connect_guest("web").read_block(1), {name: cluster.get_vm_field(name, "Image") for name in ("web", "db")}
finish_test(0 if value == "old" or exit_status else 1, f"the undo exited with {exit_status}; the images are {images}, and block 1 of web is {value!r}")
PYTHON
