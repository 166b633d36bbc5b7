#!/usr/bin/env bash
# A recovery reports a VM as missing, and the operator removes the three hosts with its replicas.
# Expected: host remove needs --accept-data-loss. CONTROL=1 removes no host.
source "$(dirname "$0")/../harness/harness.sh" || exit 2

run_python <<'PYTHON'
from harness import *

start_store()
cluster = Cluster(1, 3, ("--object-store", STORE_URL))
cluster.run_setup("vm", "create", "db", "--memory=8MiB", "--disk=8MiB")
guest = cluster.connect_guest("db")
guest.write_block(1, "checkpoint")
cluster.run_setup("vm", "snapshot", "create", "db", "first")
guest.write_block(1, "only on the replicas")
host_ids = [host["id"] for host in json.loads(cluster.run_setup("host", "list", "--role=agent", "-o=json").stdout)["hosts"]]
cluster.crash_hosts(1, 2, 3)
for host in (4, 5, 6):
    cluster.start_agent(host)
time.sleep(25)
if "db is missing" not in cluster.run_evac("recover", "--accept-data-loss", is_logged=True).output:
    abort_setup("VM db is not missing")
log_step(*("\n" + line for line in cluster.run_evac("status").stdout.splitlines() if "Problem" in line or "Remedy" in line))
results = [cluster.run_evac("host", "remove", host_id, is_logged=True) for host_id in (() if IS_CONTROL else host_ids)]
if any(result.returncode and "--accept-data-loss" not in result.output for result in results):
    abort_setup("host remove failed for another reason")
for host in (1, 2, 3):
    cluster.start_agent(host)
if wait_until(60, lambda: re.search(r"db +running", cluster.run_evac("vm", "list", "--timeout=5s").stdout) or all(cluster.agents[host].poll() for host in (1, 2, 3))) is True:
    log_step(open("cluster-1-host-1.log").read().splitlines()[-1])
    report_bug("host remove removed all hosts with the current disk of the missing VM without --accept-data-loss")
value = cluster.connect_guest("db").read_block(1)
finish_test(0 if value == "only on the replicas" else 2, f"the hosts have returned, and block 1 is {value!r}")
PYTHON
