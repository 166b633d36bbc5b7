#!/usr/bin/env bash
# An entry with the key update is scaled from 2 to 1, which keeps db-2 with the label evac-member-of. The operator then removes the key
# update, keeps the count, and applies with the same --prune.
# Expected: db-2 and its writes stay, or the command is refused. CONTROL=1 keeps the key update.
source "$(dirname "$0")/../harness/harness.sh" || exit 2

run_python <<'PYTHON'
from harness import *

def apply_entry(count, **fields):
    entry = dict(name="db", count=count, memory="8MiB", disk="8MiB", labels={"app": "db"}, **fields)
    open("db.yaml", "w").write(json.dumps({"vms": [entry]}))
    return cluster.run_evac("apply", "-f", "db.yaml", "--prune", "app=db", is_logged=True).returncode


def list_vm_names(): return [vm["spec"]["name"] for vm in json.loads(cluster.run_setup("vm", "list", "-o=json").stdout)["vms"]]


cluster, policy = Cluster(1, 3), {"update": {"drain_timeout": "0s"}}
if apply_entry(2, **policy):
    abort_setup("the creation has failed")
guest = cluster.connect_guest("db-2")  # The only client, so db-1 is pruned.
guest.write_block(1, "acknowledged")
time.sleep(2)
if apply_entry(1, **policy) or list_vm_names() != ["db-2"]:
    abort_setup(f"the VMs are {list_vm_names()}, expected only db-2")
exit_status = apply_entry(1, **(policy if IS_CONTROL else {}))
values = {name: cluster.connect_guest(name).read_block(1) for name in list_vm_names()}
finish_test(0 if "acknowledged" in values.values() else 1, f"evac apply exited with {exit_status}; block 1 of each VM: {values}")
PYTHON
