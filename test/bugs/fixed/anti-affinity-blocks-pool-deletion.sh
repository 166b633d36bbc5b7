#!/usr/bin/env bash
# Three hosts of no pool have room for everything, and run the three VMs of an anti-affinity group, one each. A pool has one host, which runs no VM.
# The operator deletes the pool. Expected: its host is drained and terminated. CONTROL=1 gives the VMs no anti-affinity group.
source "$(dirname "$0")/../harness/harness.sh" || exit 2

run_python <<'PYTHON'
import harness
from harness import *

shutil.copy(os.path.join(os.path.dirname(harness.__file__), "provider.py"), "provider")
json.dump({"link": "1Gbit", "types": {"standard": [256 << 20, 2 << 30]}}, open("provider.json", "w"))
start_cluster(3, "--lifecycle on-demand --pool-provider test=exec:" + os.path.abspath("provider"))
for number in (1, 2, 3):
    run_evac("vm", "create", f"db-{number}", "--memory=8MiB", "--disk=8MiB", *(() if IS_CONTROL else ("--anti-affinity", "db")))
apply_pool(limits={"min_hosts": 1, "max_hosts": 4})
require_within(60, "a ready host of the pool", count_ready_hosts)
run_evac("vm", "list", is_logged=True)
result = run_evac("host-pool", "delete", "main", "--timeout=45s", is_required=False, is_logged=True)
run_evac("host-pool", "plan", "main", is_required=False, is_logged=True)
instances = list_running_instances()
finish_test(1 if instances else 0, f"the deletion exited with {result.returncode}; the running instances are {instances}")
PYTHON
