#!/usr/bin/env bash
# A cluster without VMs has small controllers and a pool with one host. The operator cordons that host, and deletes the pool.
# Expected: the host is drained and terminated. CONTROL=1 omits the cordon.
source "$(dirname "$0")/../harness/harness.sh" || exit 2

run_python <<'PYTHON'
from harness import *

start_controllers(256 << 20, 2 << 30)
apply_pool(limits={"min_hosts": 1, "max_hosts": 1})
require_within(60, "a ready host of the pool", count_ready_hosts)
if not IS_CONTROL:
    run_evac("host", "cordon", list_running_instances()[0])
    time.sleep(3)
result = run_evac("host-pool", "delete", "main", "--timeout=30s", is_required=False, is_logged=True)
run_evac("host-pool", "plan", "main", is_required=False, is_logged=True)
instances = list_running_instances()
finish_test(1 if instances else 0, f"the deletion exited with {result.returncode}; the running instances are {instances}")
PYTHON
