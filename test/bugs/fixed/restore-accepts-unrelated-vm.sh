#!/usr/bin/env bash
# The new cluster already has an unrelated VM with the name and spec of a lost one, and an imported disk.
# Expected: evac cluster restore fails for that VM, or restores it under another name. CONTROL=1 omits the unrelated VM.
source "$(dirname "$0")/../harness/harness.sh" || exit 2

run_python <<'PYTHON'
from harness import *

start_store()


def create_vm(cluster, content):
    with open("disk.raw", "wb") as file:
        file.write(content.ljust(1 << 20, b"\0"))
    cluster.run_setup("vm", "create", "db", "--memory=8MiB", "--disk=8MiB", "--image=disk.raw", "--stopped")
    cluster.run_setup("vm", "start", "db")


old = Cluster(1, 3, ("--object-store", STORE_URL))
create_vm(old, b"base")
old.connect_guest("db").write_block(1, "customer data")
old.run_setup("vm", "snapshot", "create", "db", "upload")  # This only forces a checkpoint.
time.sleep(5)
old.crash_cluster()
new = Cluster(2, 3, ("--object-store", STORE_URL))
if not IS_CONTROL:
    create_vm(new, b"base")  # The operator's provisioning script runs before the restore.
result = new.run_evac("cluster", "restore", "--object-store", STORE_URL, "--object-store-key", old.key_file, is_logged=True)
if result.returncode != 0:
    finish_test(2 if IS_CONTROL else 0, "the restore reports the VM with the same name")
values = [new.connect_guest(row.split()[0]).read_block(1) for row in new.run_setup("vm", "list").stdout.splitlines()[1:]]
if "customer data" not in values:
    report_bug(f"evac cluster restore exited with 0, and no VM has the disk of the backup; block 1 has {values}")
report_success("the VM has the disk of the backup")
PYTHON
