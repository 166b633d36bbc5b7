#!/usr/bin/env bash
# All voters of a disk are lost, and the operator recovers the VM from its checkpoint.
# Expected: its snapshots survive, or the recovery reports their loss. CONTROL=1 keeps one voter running.
source "$(dirname "$0")/../harness/harness.sh" || exit 2

run_python <<'PYTHON'
from harness import *

start_store()
cluster = Cluster(1, 7, ("--object-store", STORE_URL, "--group-size", "3"))
cluster.run_setup("vm", "create", "db", "--memory=8MiB", "--disk=8MiB")
guest = cluster.connect_guest("db")
for name in ("monday", "tuesday"):
    guest.write_block(1, name)
    cluster.run_setup("vm", "snapshot", "create", "db", name)
require_within(60, "verification of both snapshots", lambda: len(re.findall(r" verified", cluster.run_evac("vm", "snapshot", "list", "db").stdout)) == 2)
time.sleep(5)
voters = [int(host) for host in re.findall(r"host-(\d+)", cluster.get_vm_field("db", "Group disk")[0].split(";")[1])]
lost_hosts = sorted({*voters, *cluster.list_replica_hosts("db")} - {voters[0] if IS_CONTROL else 0})
log_step("crashing the hosts", lost_hosts)
cluster.crash_hosts(*lost_hosts)
time.sleep(25)
result = cluster.run_evac("recover", "--accept-data-loss", is_logged=True)
output = result.output
if result.returncode != 0:
    result = cluster.run_evac("vm", "recover", "db", "--source=checkpoint", "--accept-data-loss", is_logged=True)
    output += result.output
if result.returncode != 0:
    finish_test(0 if "snapshot" in result.output else 2, "the recovery was refused")
if cluster.connect_guest("db").read_block(1) != "tuesday":
    abort_setup("the recovered disk lacks the write of the last checkpoint")
time.sleep(10)
cluster.run_evac("vm", "snapshot", "list", "db", is_logged=True)
cluster.run_evac("cluster", "retained", "list", is_logged=True)
output += cluster.run_evac("status", "--check", is_logged=True).output.replace("Snapshots", "")
if cluster.run_evac("vm", "snapshot", "export", "db", "monday", "monday.raw", is_logged=True).returncode == 0:
    finish_test(0 if open("monday.raw", "rb").read()[BLOCK_BYTES:].startswith(b"monday") else 1, "snapshot monday was exported")
if "snapshot" in output:
    report_success("the recovery reports the loss of the snapshots")
cluster.run_evac("vm", "recover", "db", "--source=checkpoint-1", "--accept-data-loss", is_logged=True)
report_bug("the recovery exited with 0 and dropped both verified snapshots without a report, although the bucket has their objects")
PYTHON
