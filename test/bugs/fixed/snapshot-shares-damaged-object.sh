#!/usr/bin/env bash
# One bit of a checkpoint's object is damaged. The operator takes a snapshot, and the guest writes before the verification.
# Expected: the snapshot is refused or can be restored. CONTROL=1 damages nothing.
source "$(dirname "$0")/../harness/harness.sh" || exit 2

run_python <<'PYTHON'
from harness import *

start_store()
cluster = Cluster(1, 3, ("--object-store", STORE_URL))
cluster.run_setup("vm", "create", "db", "--memory=8MiB", "--disk=8MiB")
guest = cluster.connect_guest("db")
for block in range(64):
    guest.write_block(block, os.urandom(2000).hex())
guest.write_block(1, "expected")
cluster.run_setup("vm", "snapshot", "create", "db", "upload")  # This only forces a checkpoint.
time.sleep(8)
cluster.run_setup("vm", "snapshot", "delete", "db", "upload", "--yes")
paths = [f"store/objects/{name}" for name in os.listdir("store/objects") if name.endswith(".blocks")]
guest.write_block(100, "later")
if not IS_CONTROL:
    with open(max(paths, key=os.path.getsize), "r+b") as file:
        file.seek(os.path.getsize(file.name) // 2)
        byte = file.read(1)[0]
        file.seek(-1, os.SEEK_CUR)
        file.write(bytes([byte ^ 1]))
if cluster.run_evac("vm", "snapshot", "create", "db", "before-upgrade", is_logged=True).returncode != 0:
    finish_test(2 if IS_CONTROL else 0, "the snapshot was refused")
guest.write_block(1, "overwritten")
time.sleep(30)
cluster.run_evac("vm", "snapshot", "list", "db", is_logged=True)
if cluster.run_evac("vm", "snapshot", "restore", "db", "before-upgrade", "--yes", is_logged=True).returncode != 0:
    report_bug("evac vm snapshot create exited with 0 while three replicas were intact, and the snapshot cannot be restored")
value = cluster.connect_guest("db").read_block(1)
finish_test(0 if value == "expected" else 1, f"block 1 has {value!r} after the restore")
PYTHON
