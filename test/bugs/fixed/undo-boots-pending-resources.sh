#!/usr/bin/env bash
# web has a pending memory size that fits on no host. An evac apply gives it the image v2 with the size that it runs with, and the operator undoes that.
# Expected: web returns to v1 and its former disk. CONTROL=1 omits the pending size.
source "$(dirname "$0")/../harness/harness.sh" || exit 2

run_python <<'PYTHON'
from harness import *

def apply_image(image):
    entry = dict(name="web", memory="8MiB", disk="8MiB", driver="process", image=image, update={"drain_timeout": "0s"})
    open("web.yaml", "w").write(json.dumps({"vms": [entry]}))
    if cluster.run_evac("apply", "-f", "web.yaml", is_logged=True).returncode:
        abort_setup("evac apply has failed")


start_store()
cluster = Cluster(1, 3, ("--object-store", STORE_URL))
for image in ("v1", "v2"):
    open("image.raw", "wb").write(image.encode().ljust(BLOCK_BYTES, b"\0"))
    cluster.run_setup("image", "import", image, "image.raw")
apply_image("v1")
cluster.connect_guest("web").write_block(1, "former")
if not IS_CONTROL:
    cluster.run_evac("vm", "update", "web", "--memory", "16GiB", is_logged=True, is_required=True)
apply_image("v2")
exit_status = cluster.run_evac("rollout", "undo", "web", "--drain-timeout=0s", is_logged=True).returncode
value = cluster.connect_guest("web").read_block(1)
finish_test(0 if value == "former" else 1, f"the undo exited with {exit_status}; web has the image {cluster.get_vm_field('web', 'Image')}, and block 1 is {value!r}")
PYTHON
