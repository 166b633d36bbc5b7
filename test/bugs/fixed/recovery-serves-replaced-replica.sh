#!/usr/bin/env bash
# A replica host crashes and is replaced. Later all current hosts of the VM are lost, and the former one is started again.
# Expected: evac recover requires --source, because the catalog shows that copy to be outdated. CONTROL=1 keeps one current replica.
# STORE=1 adds an object store, whose outdated checkpoint is then taken without --source.
source "$(dirname "$0")/../harness/harness.sh" || exit 2

run_python <<'PYTHON'
from harness import *

has_store = os.environ.get("STORE") == "1"
if has_store:
    start_store()
cluster = Cluster(1, 8, ("--group-size", "3", *(("--object-store", STORE_URL) if has_store else ())))
cluster.run_setup("vm", "create", "db", "--memory=8MiB", "--disk=8MiB")
cluster.connect_guest("db").write_block(1, "old")
time.sleep(3)


def list_voters(kind):
    return {int(host) for host in re.findall(r"host-(\d+)", cluster.get_vm_field("db", f"Group {kind}")[0].split(";")[1])}


def list_vm_hosts():
    return {*cluster.list_replica_hosts("db"), *list_voters("vm"), *list_voters("disk"), *list_voters("address")}


former_host = min(set(cluster.list_replica_hosts("db")) & list_voters("disk"))
log_step(f"crashing host-{former_host}, which has a replica and a vote")
cluster.crash_hosts(former_host)
require_within(90, "repair", lambda: former_host not in list_vm_hosts() and len(list_voters("disk")) == 3 and cluster.run_evac("status", "--check").returncode == 0)
cluster.run_setup("vm", "restart", "db")
if has_store:
    cluster.connect_guest("db").write_block(1, "checkpoint")
    cluster.run_setup("vm", "snapshot", "create", "db", "upload")  # This only forces a checkpoint.
cluster.connect_guest("db").write_block(1, "new")
time.sleep(10)
lost_hosts = sorted(list_vm_hosts())
if IS_CONTROL:
    lost_hosts.remove(cluster.list_replica_hosts("db")[0])
log_step("the VM has epoch", cluster.get_vm_field("db", "Epoch"), "and replicas on", cluster.list_replica_hosts("db"), "; crashing the hosts", lost_hosts)
cluster.crash_hosts(*lost_hosts)
time.sleep(25)
cluster.start_agent(former_host)  # Step 1 of the runbook: start every host that you can.
time.sleep(15)
log_step("evac status:", *re.findall(r"disk_lost .*", cluster.run_evac("status").stdout))
result = cluster.run_evac("recover", "--accept-data-loss", is_logged=True)
if result.returncode != 0:
    finish_test(0 if "--source" in result.output and not IS_CONTROL else 2, "the recovery has failed, and requires a decision")
value = cluster.connect_guest("db").read_block(1)
if value != "new":
    report_bug(f"evac recover exited with 0 without --source after the former replica host-{former_host} had returned, and block 1 has {value!r} instead of 'new'")
report_success("block 1 has the last acknowledged value")
PYTHON
