#!/usr/bin/env bash
# A pool of 18 hosts admits eight disks, and evac status --check passes. Its min_hosts returns to the
# default. Two zones then get their expected notice, and one host of the third zone crashes 2 s after the deadline.
# Expected: the pool keeps the hosts that the admitted disks need, so every disk survives. CONTROL=1 keeps min_hosts.
source "$(dirname "$0")/../harness/harness.sh" || exit 2

run_python <<'PYTHON'
from harness import *
from concurrent.futures import ThreadPoolExecutor

BLOCK_COUNT, NOTICE_SECONDS = 40 * 256, 20
def end_instance(name):
    subprocess.run(["./provider"], input=json.dumps({"method": "terminate_instance", "instance_id": name}), text=True, stdout=subprocess.DEVNULL)
def list_instances(zones): return [instance["id"] for instance in json.load(open("state.json"))["instances"] if not instance.get("terminated") and instance["zone"] in zones]
def list_replica_hosts(name): return [replica["host"] for replica in get_vm(name)["disk_replicas"] if replica.get("complete") and replica["host"] in list_running_instances()]

start_controllers(256 << 20, 4 << 30, link="40Mbit", has_store=False)
source = open("provider").read().replace('"--allow-overcommit",', f'"--allow-overcommit", "--no-standby", "--expected-notice", "{NOTICE_SECONDS}s",')
open("provider", "w").write(source)
apply_pool(limits={"max_hosts": 40, "min_hosts": 18, "max_drains": 4})
require_within(120, "18 hosts", lambda: count_ready_hosts() == 18)
time.sleep(3)
names = []
for number in range(1, 9):
    result = run_evac("vm", "create", f"db-{number}", "--memory", "4MiB", "--disk", "40MiB", "--option", "dirty_rate=0", is_required=False)
    if result.returncode:
        log_step(result.output[:260])
        break
    names.append(f"db-{number}")
require_within(40, "evac status --check", lambda: run_evac("status", "--check"))
log_step(f"{len(names)} disks are admitted on {count_ready_hosts()} hosts, and evac status --check passes")
addresses = {name: get_vm_address(name) for name in names}
if not IS_CONTROL:
    apply_pool(limits={"max_hosts": 40, "max_drains": 4}, timing={"consolidate_after": "5s"})
    wait_until(130, lambda: len(list_running_instances()) <= 6, 1)
    time.sleep(10)
log_step("hosts per zone:", [len(list_instances(zone)) for zone in "abc"])
def fill_disk(name):
    if query_guest(addresses[name], f"DISK.FILL 0 {BLOCK_COUNT} {name[3:]}", 280) != "+OK": abort_setup("DISK.FILL")
    return query_guest(addresses[name], f"DISK.HASH 0 {BLOCK_COUNT}", 100)
hashes = dict(zip(names, ThreadPoolExecutor(20).map(fill_disk, names)))
require_within(60, "three replicas of each disk", lambda: all(len(list_replica_hosts(name)) >= 3 for name in names))
status = run_evac("status", "--check", is_required=False)
log_step("hosts per zone:", [len(list_instances(zone)) for zone in "abc"], f"; evac status --check exits with {status.returncode}", *[line[:250] for line in status.output.splitlines() if "Problem" in line][:2])
run_evac("host-pool", "plan", "main", is_logged=True)
revoked = list_instances("ab")
run_evac("host", "revoke", *revoked, "--notice", f"{NOTICE_SECONDS}s", "--wait", "none")
time.sleep(NOTICE_SECONDS)
for name in revoked: end_instance(name)
time.sleep(2)
holders = {name: wait_until(10, lambda: list_replica_hosts(name)) or [] for name in names}
log_step("complete replicas:", holders)
single_holders = [hosts[0] for hosts in holders.values() if len(hosts) == 1] or list_instances("c")
end_instance(max(single_holders, key=single_holders.count))
def is_intact(name): return wait_until(55, lambda: get_vm_state(name) == "disk_lost" or query_guest(addresses[name], f"DISK.HASH 0 {BLOCK_COUNT}", 40) == hashes[name], 1) and get_vm_state(name) != "disk_lost"
failed = {name: get_vm_state(name) for name, result in zip(names, ThreadPoolExecutor(20).map(is_intact, names)) if not result}
if "disk_lost" in failed.values(): report_bug(f"admitted disks were lost to notices in two zones and one crash: {failed}")
finish_test(2 if failed else 0, f"unreadable disks: {failed}")
PYTHON
