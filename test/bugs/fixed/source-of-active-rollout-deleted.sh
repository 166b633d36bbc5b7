#!/usr/bin/env bash
# The image of a rollout, and the snapshot of an undo, are deleted while their VMs drain.
# Expected: the deletion is refused, or the rollout still finishes. CONTROL=1 deletes nothing.
source "$(dirname "$0")/../harness/harness.sh" || exit 2

run_python <<'PYTHON'
from harness import *

def write_manifest(name, image):
    open(name + ".yaml", "w").write(json.dumps({"vms": [dict(name=name, memory="8MiB", disk="8MiB", driver="process", image=image, update={"drain_timeout": "10m"})]}))
    return name + ".yaml"


def run_case(name, rollout_arguments, deletion_arguments):
    """Deletes the source of the rollout while one client keeps the guest draining."""
    guest, results = cluster.connect_guest(name), []
    command = threading.Thread(target=lambda: results.append(cluster.run_evac(*rollout_arguments, is_logged=True)))
    command.start()
    require_within(20, f"drain of VM {name}", lambda: "draining" in cluster.run_evac("rollout", "status", name).stdout)
    if not IS_CONTROL:
        cluster.run_evac(*deletion_arguments, is_logged=True)
    time.sleep(100)
    guest.close()
    shutdown_time = time.time()
    command.join()
    outcomes[name] = (results[0].returncode, round(time.time() - shutdown_time))


start_store()
cluster, outcomes = Cluster(1, 3, ("--object-store", STORE_URL)), {}
for image in ("v1", "v2", "v3"):
    open("image.raw", "wb").write(image.encode().ljust(BLOCK_BYTES, b"\0"))
    cluster.run_setup("image", "import", image, "image.raw")
for name in ("rolled", "undone"):
    cluster.run_setup("apply", "-f", write_manifest(name, "v1"))
guest = cluster.connect_guest("undone")
guest.write_block(1, "before the update")
guest.close()
cluster.run_setup("apply", "-f", write_manifest("undone", "v2"))
snapshot = cluster.run_setup("vm", "snapshot", "list", "undone").stdout.splitlines()[1].split()[0]
cases = [threading.Thread(target=run_case, args=arguments) for arguments in (
    ("rolled", ("apply", "-f", write_manifest("rolled", "v3")), ("image", "delete", "v3")),
    ("undone", ("rollout", "undo", "undone"), ("vm", "snapshot", "delete", "undone", snapshot, "--yes")))]
[case.start() for case in cases]
[case.join() for case in cases]
log_step("exit status and seconds after the drain:", outcomes)
if len(outcomes) != 2:
    abort_setup("a case has no outcome")
if any(exit_status != 0 for exit_status, _ in outcomes.values()):
    report_bug("the source of an active rollout was collected, and its VM was down until the rollback")
report_success("both rollouts have finished")
PYTHON
