#!/usr/bin/env bash
# A VM is stopped in a running cluster, and another cluster restores it before its next checkpoint.
# Expected: the restore reports the running source and fails. CONTROL=1 leaves the VM running.
source "$(dirname "$0")/../harness/harness.sh" || exit 2

run_python <<'PYTHON'
from harness import *

start_store()
old_cluster = Cluster(1, 3, ("--object-store", STORE_URL))
new_cluster = Cluster(2, 3, ("--object-store", STORE_URL))
old_cluster.run_setup("vm", "create", "db", "--memory=8MiB", "--disk=8MiB")
guest = old_cluster.connect_guest("db")
guest.write_block(1, "old")
old_cluster.run_setup("vm", "snapshot", "create", "db", "first")
guest.write_block(1, "new")
if not IS_CONTROL:
    old_cluster.run_setup("vm", "stop", "db")
time.sleep(5)
result = new_cluster.run_evac("cluster", "restore", "--object-store", STORE_URL, "--object-store-key", old_cluster.key_file, is_logged=True)
if result.returncode != 0:
    finish_test(0 if "still running" in result.output else 2, "the restore has failed")
new_cluster.run_setup("vm", "start", "db")
value = new_cluster.connect_guest("db").read_block(1)
finish_test(0 if value == "new" else 1, f"the restore exited with 0 beside the running source cluster, and block 1 is {value!r}")
PYTHON
