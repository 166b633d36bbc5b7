#!/usr/bin/env bash
# An entry with the key update is scaled from 3 to 2, which keeps db-2 and db-3. The operator then removes the key update, and lowers the count to 1.
# Expected: the highest number is deleted, so db-2 and its writes stay. CONTROL=1 lets the first step keep db-1 and db-3, and expects db-1.
source "$(dirname "$0")/../harness/harness.sh" || exit 2

run_python <<'PYTHON'
from harness import *

def apply_entry(count, **fields):
    entry = dict(name="db", count=count, memory="8MiB", disk="8MiB", labels={"app": "db"}, **fields)
    open("db.yaml", "w").write(json.dumps({"vms": [entry]}))
    return cluster.run_evac("apply", "-f", "db.yaml", "--prune", "app=db", is_logged=True).returncode


def list_vm_names(): return [vm["spec"]["name"] for vm in json.loads(cluster.run_setup("vm", "list", "-o=json").stdout)["vms"]]


cluster, policy = Cluster(1, 3), {"update": {"drain_timeout": "0s"}}
if apply_entry(3, **policy):
    abort_setup("the creation has failed")
kept_names = ["db-1" if IS_CONTROL else "db-2", "db-3"]
guests = {name: cluster.connect_guest(name) for name in kept_names}  # The VM without a client is pruned.
for name, guest in guests.items():
    guest.write_block(1, name)
time.sleep(2)
if apply_entry(2, **policy) or list_vm_names() != kept_names:
    abort_setup(f"the VMs are {list_vm_names()}, expected {kept_names}")
exit_status = apply_entry(1)
values = {name: cluster.connect_guest(name).read_block(1) for name in list_vm_names()}
finish_test(0 if kept_names[0] in values.values() else 1, f"evac apply exited with {exit_status}; block 1 of each VM: {values}")
PYTHON
