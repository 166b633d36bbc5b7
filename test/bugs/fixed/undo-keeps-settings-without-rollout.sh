#!/usr/bin/env bash
# One evac apply gives web a new image, and gives db an ingress rule that locks its clients out. The operator undoes that update.
# Expected: db admits its clients again, or the undo does not exit with 0. CONTROL=1 also changes the memory of db, which needs a rollout.
source "$(dirname "$0")/../harness/harness.sh" || exit 2

run_python <<'PYTHON'
from harness import *

def apply_entries(web_fields, db_fields):
    common = dict(memory="8MiB", disk="8MiB", driver="process", image="v1", labels={"app": "shop"}, update={"drain_timeout": "0s"})
    open("shop.yaml", "w").write(json.dumps({"vms": [common | dict(name="web") | web_fields, common | dict(name="db") | db_fields]}))
    if cluster.run_evac("apply", "-f", "shop.yaml", is_logged=True).returncode:
        abort_setup("evac apply has failed")


start_store()
cluster = Cluster(1, 3, ("--object-store", STORE_URL))
for image in ("v1", "v2"):
    open("image.raw", "wb").write(image.encode().ljust(BLOCK_BYTES, b"\0"))
    cluster.run_setup("image", "import", image, "image.raw")
apply_entries({}, {})
address = cluster.connect_guest("db").socket.getpeername()[0]
apply_entries({"image": "v2"}, {"ingress": ["tcp/80"]} | ({"memory": "12MiB"} if IS_CONTROL else {}))
exit_status = cluster.run_evac("rollout", "undo", "-l", "app=shop", "--drain-timeout=0s", is_logged=True).returncode
reply = wait_until(10, lambda: query_guest(address, "PING"))
finish_test(0 if reply or exit_status else 1, f"the undo exited with {exit_status}; web has the image {cluster.get_vm_field('web', 'Image')}, and the reply of db is {reply}")
PYTHON
