#!/usr/bin/env bash
# The pool drains a surplus host, an operator runs evac host drain for the same host, and the pool then needs a host again.
# Expected: the operator's drain continues, and the pool launches another host. CONTROL=1 has no drain by the pool.
source "$(dirname "$0")/../harness/harness.sh" || exit 2

run_python <<'PYTHON'
from harness import *

start_controllers(256 << 20, 1 << 30, "10Mbit")  # A drain then takes tens of seconds.
apply_pool(limits={"max_hosts": 8, "min_hosts": 4})
wait_until(90, lambda: count_ready_hosts() == 4) or abort_setup("the pool has not launched 4 hosts")
for number in range(1, 5):
    wait_until(30, lambda: run_evac("vm", "create", f"db-{number}", "--memory", "96MiB", "--disk", "16MiB", "--anti-affinity", "db")) or abort_setup("create the VMs")
list_draining_hosts = lambda: [host["name"] for host in query_evac("host", "list", "--state", "draining")["hosts"]]
host = get_vm("db-1")["host"]
if not IS_CONTROL:
    apply_pool(limits={"max_hosts": 8}, timing={"consolidate_after": "2s"})
    wait_until(60, list_draining_hosts) or abort_setup("the pool drains no host")
    host = list_draining_hosts()[0]
run_evac("host", "drain", host, "--wait", "none", is_logged=True)
apply_pool(limits={"max_hosts": 8, "min_hosts": 4})
if wait_until(20, lambda: host in [ready["name"] for ready in query_evac("host", "list", "--state", "ready")["hosts"]]):
    report_bug(f"the pool has returned {host} to service, although an operator had drained it")
report_success(f"{host} has not returned to service")
PYTHON
