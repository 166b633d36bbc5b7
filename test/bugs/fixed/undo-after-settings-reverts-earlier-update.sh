#!/usr/bin/env bash
# One evac apply gives web the image v2, and its guest writes. The next evac apply changes only settings that need no rollout, and the operator undoes it.
# Expected: the undo does not revert the update before the latest, so web keeps v2 and its writes. CONTROL=1 also changes the memory, which needs a rollout.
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
apply_entries({"image": "v2"}, {})
cluster.connect_guest("web").write_block(1, "new")
apply_entries({"image": "v2", "priority": 5, "failover_timeout": "20s"} | ({"memory": "12MiB"} if IS_CONTROL else {}), {})
exit_status = undo_update("-l", "app=shop")
value = cluster.connect_guest("web").read_block(1)
finish_test(0 if value == "new" else 1, f"the undo exited with {exit_status}; web has the image {cluster.get_vm_field('web', 'Image')} and the priority {cluster.get_vm_field('web', 'Priority')}, and block 1 is {value!r}")
PYTHON
