#!/usr/bin/env bash
# Nine spot hosts in three zones, and three on-demand controllers without disk space, as docs/host-pools.md advises. Disks are created until one
# is refused, and evac status --check passes. Two zones get their expected notice. One host of the third crashes 2 s after the deadline.
# Expected: every admitted disk survives. CONTROL=1 omits the controllers.
source "$(dirname "$0")/../harness/harness.sh" || exit 2

run_python <<'PYTHON'
from harness import *
from concurrent.futures import ThreadPoolExecutor

BLOCK_COUNT, NOTICE_SECONDS = 40 * 256, 20
def list_replica_hosts(name): return [replica["host"] for replica in get_vm(name)["disk_replicas"] if replica.get("complete") and processes[replica["host"]].poll() is None]

flags = {index: f"--link 40Mbit --expected-notice {NOTICE_SECONDS}s --no-standby" for index in range(1, 10)}
if not IS_CONTROL: flags |= {index: "--lifecycle on-demand --memory 4KiB --disk 4KiB --link 1Gbit" for index in (10, 11, 12)}
start_nodes(flags)
require_within(40, "evac status --check", lambda: run_evac("status", "--check"))
names = []
for number in range(1, 15):
    result = run_evac("vm", "create", f"db-{number}", "--memory", "4MiB", "--disk", "40MiB", "--option", "dirty_rate=0", is_required=False)
    if result.returncode:
        log_step(result.output[:260])
        break
    names.append(f"db-{number}")
addresses = {name: get_vm_address(name) for name in names}
def fill_disk(name):
    if query_guest(addresses[name], f"DISK.FILL 0 {BLOCK_COUNT} {name[3:]}", 280) != "+OK": abort_setup("DISK.FILL")
    return query_guest(addresses[name], f"DISK.HASH 0 {BLOCK_COUNT}", 100)
hashes = dict(zip(names, ThreadPoolExecutor(20).map(fill_disk, names)))
require_within(40, "evac status --check", lambda: run_evac("status", "--check"))
log_step(f"{len(names)} disks are admitted, and evac status --check passes")
revoked = [f"host-{index}" for index in (1, 2, 4, 5, 7, 8)]
run_evac("host", "revoke", *revoked, "--notice", f"{NOTICE_SECONDS}s", "--wait", "none")
time.sleep(NOTICE_SECONDS)
for name in revoked: power_off_host(name)
time.sleep(2)
holders = {name: wait_until(10, lambda: list_replica_hosts(name)) or [] for name in names}
log_step("complete replicas:", holders)
single_holders = [hosts[0] for hosts in holders.values() if len(hosts) == 1] or ["host-3"]
power_off_host(max(single_holders, key=single_holders.count))
def is_intact(name): return wait_until(55, lambda: get_vm_state(name) == "disk_lost" or query_guest(addresses[name], f"DISK.HASH 0 {BLOCK_COUNT}", 40) == hashes[name], 1) and get_vm_state(name) != "disk_lost"
failed = {name: get_vm_state(name) for name, result in zip(names, ThreadPoolExecutor(20).map(is_intact, names)) if not result}
if "disk_lost" in failed.values(): report_bug(f"admitted disks were lost to notices in two zones and one crash: {failed}")
finish_test(2 if failed else 0, f"unreadable disks: {failed}")
PYTHON
