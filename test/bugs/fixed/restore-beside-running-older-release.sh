#!/usr/bin/env bash
# A cluster with format version 3 runs a VM, and a second cluster restores from its bucket.
# Expected: the restore fails, because the source still runs. CONTROL=1 runs the source with this release.
source "$(dirname "$0")/../harness/harness.sh" || exit 2

require_previous_release
run_python <<'PYTHON'
from harness import *

start_store()
source = Cluster(1, 3, ("--object-store", STORE_URL), program="evac" if IS_CONTROL else os.environ["PREVIOUS_EVAC"])
target = Cluster(2, 3, ("--object-store", STORE_URL))
source.run_setup("vm", "create", "db", "--memory=8MiB", "--disk=8MiB")
source.connect_guest("db").write_block(1, "value")
source.run_setup("vm", "snapshot", "create", "db", "upload")  # This only forces a checkpoint.
time.sleep(5)
if target.run_evac("cluster", "restore", "--object-store", STORE_URL, "--object-store-key", source.key_file, is_logged=True).returncode:
    report_success("the restore has failed")
for cluster in (source, target):
    cluster.connect_guest("db").write_block(1, cluster.directory)
report_bug("the restore has exited with 0, and both clusters run the VM")
PYTHON
