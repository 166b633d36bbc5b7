#!/usr/bin/env bash
# Two replica hosts of a disk and a third voter are lost, so its group has no majority. The last replica host gets a notice of 40 s, and
# sends its copy, which needs about 6 s, to another host. That host's disks volume stalls (fsfreeze). Two further hosts have space.
# Expected: another host has the whole copy at the deadline. CONTROL=1 omits the stall.
source "$(dirname "$0")/../harness/harness.sh" || exit 2
trap '[ ! -e frozen-volume ] || fsfreeze --unfreeze "$(cat frozen-volume)"; save_logs' EXIT

for index in 6 7 8; do
	mkdir -p "host-$index/disks" && truncate --size 1G "$index.img" && mkfs.ext4 -q "$index.img" && mount -o loop "$index.img" "host-$index/disks" &&
		rmdir "host-$index/disks/lost+found" || abort_setup "mount the volume of host-$index"
done

run_python <<'PYTHON'
from harness import *

def get_stored_bytes(host): return sum(os.stat(path).st_blocks * 512 for path in glob.glob(f"{host}/disks/replica-*"))

flags, spare_hosts = "--link 100Mbit --no-standby --memory 4KiB", ("host-6", "host-7", "host-8")
start_single_zone_cluster({1: "--disk 4KiB", 2: flags, 3: flags, 4: flags, 5: "--disk 4KiB --memory 4KiB"})
run_evac_line("vm create db --memory 8MiB --disk 64MiB")
address = get_vm_address("db")
require_within(60, "DISK.FILL", lambda: query_guest(address, "DISK.FILL 0 16384 1", 60) == "+OK")
expected_hash = query_guest(address, "DISK.HASH 0 16384", 60)
run_evac_line("vm stop db")
for index in (6, 7, 8): start_agent(index, flags)
require_within(30, "8 ready agents", lambda: count_ready_agents() == 8)
for host in ("host-3", "host-4", "host-5"): power_off_host(host)
time.sleep(8)
os.environ["EVAC_SERVER"] = "10.99.0.2"
deadline = time.time() + 40
run_evac_line("host revoke host-2 --notice 40s --wait none", is_required=False, timeout=5)
receiver = require_within(20, "no host receives the copy", lambda: [host for host in spare_hosts if get_stored_bytes(host) > 16 << 20], 0.05)[0]
if not IS_CONTROL:
    subprocess.run(f"echo {receiver}/disks >frozen-volume && fsfreeze --freeze {receiver}/disks", shell=True, check=True)
time.sleep(deadline - time.time())
power_off_host("host-2")
log_step(f"the copy went to {receiver}; MiB at the deadline:", {host: get_stored_bytes(host) >> 20 for host in spare_hosts})
if not IS_CONTROL:
    subprocess.run(f"fsfreeze --unfreeze {receiver}/disks && rm frozen-volume", shell=True, check=True)
os.environ["EVAC_SERVER"] = "10.99.0.1"
time.sleep(25)
result = run_evac("recover", "--accept-data-loss", "--timeout", "60s", is_required=False, is_logged=True)
if best_copy := re.search(r"its best copy, (host-\d+),", result.output):
    run_evac("vm", "recover", "db", "--accept-data-loss", "--source", best_copy[1], "--timeout", "60s", is_required=False, is_logged=True)
run_evac_line("vm start db", is_required=False, timeout=20)
if wait_until(30, lambda: query_guest(address, "DISK.HASH 0 16384", 30)) != expected_hash:
    report_bug(f"host-2 waited for the stalled {receiver} until its deadline, and the disk has lost acknowledged writes")
report_success("the disk is intact")
PYTHON
