#!/usr/bin/env bash
# The VM's host and those of all three replicas crash, and one returns from a backup of its data directory that lacks 10 s of writes.
# Expected: evac recover requires --source or reports the missing writes. CONTROL=1 restarts that host with its current directory.
source "$(dirname "$0")/../harness/harness.sh" || exit 2

run_python <<'PYTHON'
from harness import *

cluster = Cluster(1, 7)
cluster.run_setup("vm", "create", "db", "--memory=8MiB", "--disk=8MiB")
guest = cluster.connect_guest("db")
guest.write_block(1, "old")
time.sleep(5)
replica_hosts = cluster.list_replica_hosts("db")
survivor, directory = replica_hosts[0], f"{cluster.directory}/host-{replica_hosts[0]}"
subprocess.run(["cp", "-a", "--sparse=always", directory, "backup"], check=True)  # The disk is idle, so the copy is consistent.
for index in range(50):
    guest.write_block(1, f"new-{index}")
    time.sleep(0.2)
time.sleep(3)
if sorted(cluster.list_replica_hosts("db")) != sorted(replica_hosts):
    abort_setup("the replica set has changed")
cluster.crash_hosts(*{*replica_hosts, int(cluster.get_vm_field("db", "Host")[0].split("-")[1])})  # A surviving writer can expose the rollback.
if not IS_CONTROL:
    subprocess.run(f"rm -r {directory} && mv backup {directory}", shell=True, check=True)
cluster.start_agent(survivor)
time.sleep(40)
result = cluster.run_evac("recover", "--accept-data-loss", is_logged=True)
if result.returncode != 0:
    if not IS_CONTROL:
        report_success("the recovery requires a decision")
    result = cluster.run_setup("vm", "recover", "db", "--accept-data-loss", f"--source=host-{survivor}")  # A lone restarted replica must be named.
value = cluster.connect_guest("db").read_block(1)
if value != "new-49" and (IS_CONTROL or not re.search(r"VM db: .*(lacks|bypassed|rolled back)", result.output)):
    report_bug(f"evac recover exited with 0 without --source, and block 1 has {value!r} instead of 'new-49'")
report_success(f"block 1 has {value!r}")
PYTHON
