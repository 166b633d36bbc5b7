#!/usr/bin/env bash
# A first evac cluster restore fails because the old cluster still runs. The VM's spec and disk then change there, the old cluster
# is turned off, and the restore is repeated. Expected: the latest spec, or a failure. CONTROL=1 omits the first restore.
source "$(dirname "$0")/../harness/harness.sh" || exit 2

run_python <<'PYTHON'
from harness import *

start_store()
old = Cluster(1, 3, ("--object-store", STORE_URL))
new = Cluster(2, 3, ("--object-store", STORE_URL))


def apply_manifest(fields):
    with open("db.yaml", "w") as file:
        file.write(f"vms:\n  - {{name: db, driver: process, disk: 8MiB, {fields}}}\n")
    old.run_setup("apply", "-f", "db.yaml")


def restore_cluster():
    return new.run_evac("cluster", "restore", "--object-store", STORE_URL, "--object-store-key", old.key_file, is_logged=True)


def get_spec(cluster):
    return json.loads(cluster.run_setup("vm", "show", "db", "-o", "json").stdout)["vm"]["spec"]


apply_manifest("memory: 8MiB, labels: {release: one}")
old.connect_guest("db").write_block(1, "first")
old.run_setup("vm", "snapshot", "create", "db", "first")
time.sleep(5)
if not IS_CONTROL and restore_cluster().returncode == 0:
    abort_setup("expected that the restore beside the running cluster fails")
apply_manifest("memory: 16MiB, labels: {release: two}, ingress: [tcp/6379]")
old.run_setup("vm", "restart", "db")
old.connect_guest("db").write_block(1, "second")
old.run_setup("vm", "snapshot", "create", "db", "second")
expected_spec = get_spec(old)
time.sleep(10)
old.crash_cluster()
deadline = time.monotonic() + 180
while "still running" in (result := restore_cluster()).stdout and time.monotonic() < deadline:
    time.sleep(10)
if result.returncode != 0:
    finish_test(2 if IS_CONTROL else 0, "the repeated restore failed")
actual_spec = get_spec(new)
log_step("block 1 has", new.connect_guest("db").read_block(1))
differences = {key: (actual_spec[key], value) for key, value in expected_spec.items() if actual_spec[key] != value}
if differences:
    report_bug(f"the restore exited with 0 and started the latest disk under an outdated spec; (actual, expected): {differences}")
report_success("the VM has the latest spec")
PYTHON
