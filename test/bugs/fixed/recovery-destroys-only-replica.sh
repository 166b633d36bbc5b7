#!/usr/bin/env bash
# The operator deletes the bucket's objects of a missing VM. One of its hosts then returns with a current replica, and evac recover runs.
# Expected: the replica stays, evac vm recover ID refuses that unproven replica, and brings the VM back with --source.
# CONTROL=1 keeps the objects.
source "$(dirname "$0")/../harness/harness.sh" || exit 2

run_python <<'PYTHON'
from harness import *

start_store()
cluster = Cluster(1, 3, ("--object-store", STORE_URL))
cluster.run_setup("vm", "create", "db", "--memory=8MiB", "--disk=8MiB")
cluster.connect_guest("db").write_block(1, "expected")
time.sleep(5)
vm_id = json.loads(cluster.run_setup("vm", "show", "db", "-o=json").stdout)["vm"]["id"]
cluster.crash_hosts(1, 2, 3)
for host in (11, 12, 13):
    cluster.start_agent(host)
time.sleep(35)
if "is missing" not in cluster.run_evac("recover", "--accept-data-loss", is_logged=True).output:
    abort_setup("expected that the recovery reports the VM as missing")
cluster.run_setup("vm", "dismiss", vm_id)
if not IS_CONTROL and cluster.run_evac("cluster", "retained", "delete", vm_id, "--accept-data-loss", is_logged=True).returncode != 0:
    report_success("the deletion of the objects was refused")
cluster.start_agent(1)
time.sleep(20)
has_replica = lambda: any(name.endswith(vm_id) for name in os.listdir(f"{cluster.directory}/host-1/disks"))
if not has_replica():
    abort_setup("expected that host-1 has the replica before the recovery")
result = cluster.run_evac("recover", "--accept-data-loss", is_logged=True)
if wait_until(60, lambda: not has_replica()):
    cluster.run_evac("vm", "recover", vm_id, "--accept-data-loss", is_logged=True)
    report_bug(f"evac recover exited with {result.returncode}, and destroyed the only replica of a VM that nobody has deleted")
result = cluster.run_evac("vm", "recover", vm_id, "--accept-data-loss", is_logged=True)
if result.returncode == 0 or "--source" not in result.output or not has_replica():
    report_bug("expected that a lone restarted replica stays, and must be named")
cluster.run_evac("vm", "recover", vm_id, "--accept-data-loss", "--source=host-1", is_logged=True)
value = cluster.connect_guest("db").read_block(1)
finish_test(0 if value == "expected" else 1, f"the VM is back, and block 1 has {value!r}")
PYTHON
