#!/usr/bin/env bash
# One evac apply raises the memory of an entry and prunes it from three VMs to two. While db-1 drains, db-2 stops.
# Expected: the command either updates and starts db-2, or fails and prunes nothing. CONTROL=1 does not stop db-2.
source "$(dirname "$0")/../harness/harness.sh" || exit 2

run_python <<'PYTHON'
from harness import *

start_cluster(4)
write_manifest(count=3, update={"drain_timeout": "60s"})
run_evac("apply", "-f", "manifest.yaml")
clients = {name: Guest(get_vm(name)["address"]) for name in ("db-1", "db-2")}
for client in clients.values():
    client.require_reply("PING")
time.sleep(2)
write_manifest(count=2, memory="48MiB", update={"drain_timeout": "60s"})
apply = start_process("apply", "evac", "apply", "-f", "manifest.yaml", "--prune", "app=db", "--timeout", "360s")
wait_until(30, lambda: get_phase("db-1") == "DRAINING") or abort_setup("db-1 does not drain")
if not IS_CONTROL:
    run_evac("vm", "stop", "db-2")
for client in clients.values():
    client.close()
apply.wait()
print(open("apply.log").read() + f"exit status {apply.returncode}")
run_evac("vm", "list", is_logged=True)
vm, is_pruned = get_vm("db-2"), run_evac("vm", "show", "db-3", is_required=False).returncode == 3
is_updated = vm["state"] == "VM_STATE_RUNNING" and int(vm["spec"]["memory_bytes"]) == 48 << 20
if not is_updated and (apply.returncode == 0 or is_pruned):
    report_bug(f"evac apply has exited with {apply.returncode}, db-2 is {vm['state']} with {int(vm['spec']['memory_bytes']) >> 20} MiB instead of 48, and db-3 is {'deleted' if is_pruned else 'kept'}")
report_success("db-2 runs with the new spec" if is_updated else "the command has failed and pruned nothing")
PYTHON
