#!/usr/bin/env bash
# One update gives web-1 and web-2 the image v2. A later update resizes db. The operator reverts web-1 by name, and then undoes the latest update by label.
# Expected: db is reverted, and web-2 keeps v2 and its writes. CONTROL=1 omits the undo of web-1.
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
apply_entries({"count": 2}, {})
cluster.connect_guest("web-2").write_block(1, "old")
apply_entries({"count": 2, "image": "v2"}, {})
cluster.connect_guest("web-2").write_block(1, "new")
apply_entries({"count": 2, "image": "v2"}, {"memory": "12MiB"})
if not IS_CONTROL and undo_update("web-1"):
    abort_setup("the undo of web-1 has failed")
exit_status = undo_update("-l", "app=shop")
value = cluster.connect_guest("web-2").read_block(1)
finish_test(0 if value == "new" else 1, f"the undo exited with {exit_status}; db has the memory {cluster.get_vm_field('db', 'Memory')}, and block 1 of web-2 is {value!r}")
PYTHON
