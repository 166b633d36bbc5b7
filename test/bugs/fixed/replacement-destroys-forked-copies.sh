#!/usr/bin/env bash
# A recovery leaves three forked copies of a disk, and evac apply --allow-replace then replaces the VM.
# Expected: the replacement needs --accept-data-loss, or keeps the copies. CONTROL=1 applies the unchanged manifest.
source "$(dirname "$0")/../harness/harness.sh" || exit 2

run_python <<'PYTHON'
from harness import *

def write_manifest(address):
    open("db.yaml", "w").write(json.dumps({"vms": [dict(name="db", memory="8MiB", disk="8MiB", driver="process", image="base", address=address)]}))


def count_replica_files(hosts):
    return [len([name for name in os.listdir(f"cluster-1/host-{host}/disks") if vm_id in name]) for host in hosts]


start_store()
cluster = Cluster(1, 7, ("--object-store", STORE_URL))
open("base.raw", "wb").write(b"base".ljust(BLOCK_BYTES, b"\0"))
cluster.run_setup("image", "import", "base", "base.raw")
write_manifest("10.201.9.2")
cluster.run_setup("apply", "-f", "db.yaml")
vm_id = re.search(r'"id": *"([0-9a-f]{16})"', cluster.run_setup("vm", "show", "db", "-o=json").stdout)[1]
guest = cluster.connect_guest("db")
guest.write_block(1, "checkpoint")
cluster.run_setup("vm", "snapshot", "create", "db", "first")
guest.write_block(1, "only in the forks")
replica_hosts = cluster.list_replica_hosts("db")
cluster.crash_hosts(*replica_hosts)
time.sleep(25)
cluster.run_evac("recover", "--accept-data-loss")
cluster.run_setup("vm", "recover", "db", "--source=checkpoint", "--accept-data-loss")
cluster.connect_guest("db").write_block(2, "after the recovery")
for host in replica_hosts:
    cluster.start_agent(host)
require_within(90, "disk_forked", lambda: "disk_forked" in cluster.run_evac("status").output)
time.sleep(10)
log_step(*("\n" + line for line in cluster.run_evac("status").stdout.splitlines() if "disk_forked" in line))
log_step("files of the forked copies:", count_replica_files(replica_hosts))
if not all(count_replica_files(replica_hosts)):
    abort_setup("a forked copy has no files")
if not IS_CONTROL:
    write_manifest("10.201.9.3")
cluster.run_evac("apply", "-f", "db.yaml", "--allow-replace", "--dry-run", is_logged=True)
result = cluster.run_evac("apply", "-f", "db.yaml", "--allow-replace", is_logged=True)
is_deleted = wait_until(30, lambda: not any(count_replica_files(replica_hosts)))
log_step("files of the forked copies:", count_replica_files(replica_hosts))
cluster.run_evac("cluster", "retained", "list", is_logged=True)
if is_deleted:
    report_bug("the replacement destroyed all forked copies without --accept-data-loss")
report_success("the forked copies remain")
PYTHON
