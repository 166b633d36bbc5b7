#!/usr/bin/env bash
# A pool with 15 hosts of 1 GiB holds five disks of 520 MiB, so each host has one replica. Its min_hosts returns to the default.
# One host is revoked, and a minute later one crashes. The cluster has no object store.
# Expected: each disk keeps three replicas, and none is lost. CONTROL=1 has disks of 320 MiB, of which a host holds three.
source "$(dirname "$0")/../harness/harness.sh" || exit 2

run_python <<'PYTHON'
from harness import *

def count_complete_replicas(name): return len(list_replica_hosts(name))


def list_replica_hosts(name):
    return [replica["host"] for replica in get_vm(name)["disk_replicas"] if replica["complete"] and replica["host"] in list_running_instances()]


names = [f"db-{number}" for number in range(1, 6)]
count_replicas = lambda: {name: count_complete_replicas(name) for name in names}


def end_instance(name):
    subprocess.run(["./provider"], input=json.dumps({"method": "terminate_instance", "instance_id": name}), text=True, stdout=subprocess.DEVNULL)


start_controllers(512 << 20, 1 << 30, has_store=False)
apply_pool(limits={"max_hosts": 30, "min_hosts": 15})
wait_until(120, lambda: count_ready_hosts() == 15) or abort_setup("the pool has not launched 15 hosts")
for name in names:
    wait_until(30, lambda: run_evac("vm", "create", name, "--memory", "32MiB", "--disk", "320MiB" if IS_CONTROL else "520MiB")) or abort_setup("create " + name)
    wait_until(30, lambda: Guest(get_vm(name)["address"]).require_reply("DISK.WRITE", 1, "acknowledged")) or abort_setup("write to " + name)
wait_until(30, lambda: min(count_replicas().values()) == 3) or abort_setup("expected three replicas of each disk")
apply_pool(limits={"max_hosts": 30}, timing={"consolidate_after": "5s"})
time.sleep(60)
consolidated_counts = count_replicas()
print(f"After the consolidation: {len(list_running_instances())} hosts, replicas {consolidated_counts}")

revoked_host = list_replica_hosts("db-1")[0]
run_evac("host", "revoke", revoked_host, "--notice", "30s", "--wait", "none")
time.sleep(30)
end_instance(revoked_host)
time.sleep(60)
counts = count_replicas()
print(f"60 s after the end of the revoked {revoked_host}: {len(list_running_instances())} hosts, replicas {counts}")
run_evac("host-pool", "plan", "main", is_logged=True)

name = min(counts, key=counts.get)
accepts_writes = wait_until(10, lambda: Guest(get_vm(name)["address"], 10).require_reply("DISK.WRITE", 2, "later"))
print(f"{name} {'accepts' if accepts_writes else 'accepts no'} writes")
crashed_host = list_replica_hosts(name)[0]
end_instance(crashed_host)
if not wait_until(60, lambda: Guest(get_vm(name)["address"], 5).require_reply("DISK.READ", 1) == "acknowledged", 1):
    run_evac("status", is_required=False, is_logged=True)
    report_bug(f"{name} cannot be read, has {count_complete_replicas(name)} replicas and is {get_vm(name)['state']} after the crash of {crashed_host}; the pool had left it with {counts[name]} of 3 replicas for 60 s, far below max_hosts")
if min(*consolidated_counts.values(), *counts.values()) < 3:
    report_bug("the pool has left disks with fewer than three replicas, far below max_hosts")
report_success("every disk has kept three replicas and its data")
PYTHON
