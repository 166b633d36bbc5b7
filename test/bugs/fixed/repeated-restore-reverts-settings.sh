#!/usr/bin/env bash
# evac cluster restore --stopped copies a VM. The operator changes the copy's settings, and repeats the command, as it advises. The bucket's spec is unchanged.
# Expected: the settings stay, or the command reports them. CONTROL=1 changes nothing.
source "$(dirname "$0")/../harness/harness.sh" || exit 2

run_python <<'PYTHON'
from harness import *

start_store()
old_cluster = Cluster(1, 3, ("--object-store", STORE_URL))
old_cluster.run_setup("vm", "create", "db", "--memory=8MiB", "--disk=8MiB", "--snapshot-interval=1h", "--snapshot-keep=1")
old_cluster.run_setup("vm", "create", "web", "--memory=8MiB", "--disk=8MiB")
old_cluster.connect_guest("db").write_block(1, "acknowledged")
for name in ("db", "web"):
    old_cluster.run_setup("vm", "snapshot", "create", name, "upload")
time.sleep(3)
old_cluster.crash_cluster()
cluster = Cluster(2, 3, ("--object-store", STORE_URL))
restore = ("cluster", "restore", "--object-store", STORE_URL, "--object-store-key", old_cluster.key_file)
cluster.run_evac(*restore, "--stopped", is_logged=True, is_required=True)
if not IS_CONTROL:
    cluster.run_evac("vm", "update", "db", "--memory=16MiB", "--ingress=tcp/443", "--snapshot-interval=1h", "--snapshot-keep=28", is_logged=True, is_required=True)
get_settings = lambda: [cluster.get_vm_field("db", field) for field in ("Memory", "Ingress", "Snapshots")]
expected = get_settings()
result = cluster.run_evac(*restore, is_logged=True)
actual = get_settings()
finish_test(1 if result.returncode == 0 and actual != expected else 0, f"the repetition exited with {result.returncode}; the settings were {expected}, and are {actual}")
PYTHON
