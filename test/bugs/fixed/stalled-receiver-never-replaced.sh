#!/usr/bin/env bash
# A replica host of an idle disk crashes. The disks volume of the host that receives the new copy stalls (fsfreeze) during the copy, which needs
# about 6 s. Two other hosts have space. VOLUME=. stalls the whole data directory instead.
# Expected: the disk has three complete copies within 90 s of the stall. CONTROL=1 omits the stall.
source "$(dirname "$0")/../harness/harness.sh" || exit 2
trap '[ ! -e frozen-volume ] || fsfreeze --unfreeze "$(cat frozen-volume)"; save_logs' EXIT

export VOLUME=${VOLUME:-disks}
for index in 5 6 7; do
	mkdir -p "host-$index/$VOLUME" && truncate --size 1G "$index.img" && mkfs.ext4 -q "$index.img" && mount -o loop "$index.img" "host-$index/$VOLUME" &&
		rmdir "host-$index/$VOLUME/lost+found" || abort_setup "mount the volume of host-$index"
done

run_python <<'PYTHON'
from harness import *

def get_stored_bytes(host): return sum(os.stat(path).st_blocks * 512 for path in glob.glob(f"{host}/disks/replica-*"))
def list_replicas(): return re.findall(r"^Disk replica: +(.*)", run_evac_line("vm show db", timeout=5).stdout, re.MULTILINE)

flags = "--link 100Mbit --no-standby --memory 4KiB"
start_single_zone_cluster({1: "--disk 4KiB", 2: flags, 3: flags, 4: flags})
run_evac_line("vm create db --memory 8MiB --disk 64MiB")
require_within(60, "DISK.FILL", lambda: query_guest(get_vm_address("db"), "DISK.FILL 0 16384 1", 60) == "+OK")
for index in (5, 6, 7): start_agent(index, flags)
require_within(30, "7 ready agents", lambda: count_ready_agents() == 7)
time.sleep(3)
power_off_host("host-2")
receiver = require_within(30, "no host receives a copy", lambda: [f"host-{index}" for index in (5, 6, 7) if get_stored_bytes(f"host-{index}") > 16 << 20], 0.05)[0]
if not IS_CONTROL:
    subprocess.run(f"echo {receiver}/$VOLUME >frozen-volume && fsfreeze --freeze {receiver}/$VOLUME", shell=True, check=True)
log_step(f"{receiver} receives the copy")
if wait_until(90, lambda: sum("complete)" in replica and not replica.startswith("host-2 ") for replica in list_replicas()) >= 3, 1):
    report_success("the disk has three complete copies")
print(*list_replicas(), *re.findall(r"^(?:Problem|  Remedy):.*", run_evac_line("status", is_required=False).output, re.MULTILINE), sep="\n")
report_bug(f"after 90 s the disk still waits for the stalled {receiver}, beside two hosts with space")
PYTHON
