#!/usr/bin/env bash
# A cluster with format version 4 gives web-1 the image v2, and the command is interrupted. After the upgrade, a repetition updates web-2, and is undone.
# Expected: the undo returns both VMs to v1, or fails. CONTROL=1 runs this release from the start.
# VERSION_4_EVAC is the evac program of the release with format version 4, with its evac-guest beside it.
source "$(dirname "$0")/../harness/harness.sh" || exit 2

[ -x "${VERSION_4_EVAC:-}" ] || skip_test "VERSION_4_EVAC does not name the evac program of the release with format version 4"
run_python <<'PYTHON'
from harness import *

def write_entry(image):
    entry = dict(name="web", count=2, memory="8MiB", disk="8MiB", driver="process", image=image, labels={"app": "web"}, update={"drain_timeout": "0s"})
    open("web.yaml", "w").write(json.dumps({"vms": [entry]}))


start_store()
cluster = Cluster(1, 3, ("--object-store", STORE_URL), program="evac" if IS_CONTROL else os.environ["VERSION_4_EVAC"])
for image in ("v1", "v2"):
    open("image.raw", "wb").write(image.encode().ljust(BLOCK_BYTES, b"\0"))
    cluster.run_setup("image", "import", image, "image.raw")
write_entry("v1")
cluster.run_setup("apply", "-f", "web.yaml")
write_entry("v2")
cluster.run_evac("apply", "-f", "web.yaml", "--timeout=2s", is_logged=True)  # A guest without a probe is ready after 3 s.
cluster.run_setup("rollout", "status", "-l", "app=web", "--wait")
get_images = lambda: [cluster.get_vm_field(name, "Image")[0] for name in ("web-1", "web-2")]
if get_images() != ["v2", "v1"]:
    abort_setup(f"the images are {get_images()}, expected v2 and v1")
cluster.gateway.kill()
for host in cluster.hosts:
    cluster.signal_agent(host, signal.SIGKILL)
time.sleep(1)
cluster.program = "evac"
for host in cluster.hosts:
    cluster.start_agent(host)
cluster.start_gateway()
require_within(90, "evac status --check", lambda: cluster.run_evac("status", "--check").returncode == 0)
cluster.run_evac("apply", "-f", "web.yaml", is_logged=True, is_required=True)
exit_status = cluster.run_evac("rollout", "undo", "-l", "app=web", "--drain-timeout=0s", is_logged=True).returncode
finish_test(0 if exit_status or get_images() == ["v1", "v1"] else 1, f"the undo exited with {exit_status}, and the images are {get_images()}")
PYTHON
