#!/usr/bin/env bash
# An update from v1 to v2 has finished. The update to v3 fails in its surge VM, before any member's rollout, and is undone.
# Expected: the members keep v2 and their writes. CONTROL=1 has no surge VM, so the canary fails.
# TRIGGER=delete has no surge VM either, and deletes the failed canary before the undo.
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
import_images("v1", "v2", "v3")
deletes_canary = os.environ.get("TRIGGER") == "delete"
update = {"drain_timeout": "0s", "max_surge": 0 if IS_CONTROL or deletes_canary else 1}
apply_manifest(count=2, image="v1", update=update)
for name in ("db-1", "db-2"):
    cluster.connect_guest(name).write_block(1, "old")
apply_manifest(count=2, image="v2", update=update)
for name in ("db-1", "db-2"):
    cluster.connect_guest(name).write_block(1, "new")
if apply_manifest(count=2, image="v3", update=update, probe={"port": 9, "start_timeout": "5s"}, is_required=False).returncode != 1:
    abort_setup("expected exit status 1 from the update whose probe fails")
if deletes_canary and not IS_CONTROL:
    cluster.run_setup("vm", "delete", "db-1", "--yes")
cluster.run_evac("rollout", "status", "-l", "app=db", is_logged=True)
result = cluster.run_evac("rollout", "undo", "-l", "app=db", "--drain-timeout=0s", is_logged=True)
values = {name: (cluster.get_vm_field(name, "Image"), cluster.connect_guest(name).read_block(1)) for name in list_vm_names()}
finish_test(0 if all(value == "new" for _, value in values.values()) else 1, f"the undo exited with {result.returncode}; images and block 1: {values}")
PYTHON
