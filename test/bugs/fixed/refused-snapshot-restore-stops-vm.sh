#!/usr/bin/env bash
# evac vm snapshot restore names an inherited snapshot that is larger than the disk, which the cluster refuses.
# Expected: the refusal leaves the VM running. CONTROL=1 gives the new disk the size of the snapshot.
source "$(dirname "$0")/../harness/harness.sh" || exit 2

run_python <<'PYTHON'
from harness import *

start_store()
cluster = Cluster(1, 3, ("--object-store", STORE_URL))


def apply_manifest(fields, *flags):
    with open("db.yaml", "w") as file:
        file.write(f"vms:\n  - {{name: db, memory: 8MiB, {fields}}}\n")
    cluster.run_setup("apply", "-f", "db.yaml", *flags)


apply_manifest("disk: 16MiB, address: 10.201.9.10")
cluster.connect_guest("db").write_block(1, "former")
cluster.run_setup("vm", "snapshot", "create", "db", "former")
apply_manifest(f"disk: {16 if IS_CONTROL else 8}MiB, address: 10.201.9.11", "--allow-replace")
cluster.connect_guest("db")
result = cluster.run_evac("vm", "snapshot", "restore", "db", "former", "--yes", is_logged=True)
state = cluster.get_vm_field("db", "State")[0]
if state != "running":
    report_bug(f"the restore was refused with exit status {result.returncode}, and has left the running VM {state}")
report_success("the VM runs")
PYTHON
