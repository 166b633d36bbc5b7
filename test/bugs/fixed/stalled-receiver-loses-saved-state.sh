#!/usr/bin/env bash
# Both holders of a saved state get a notice of 40 s. One copies the state to another host, whose volume stalls (fsfreeze) during the copy.
# Two other hosts have space, and the copy needs about 2 s.
# Expected: the holder chooses another host, and the guest resumes with its memory. CONTROL=1 omits the stall.
source "$(dirname "$0")/../harness/harness.sh" || exit 2
trap '[ ! -e frozen-volume ] || fsfreeze --unfreeze "$(cat frozen-volume)"; save_logs' EXIT

for index in 3 4 5 6 7; do
	mkdir "host-$index" && truncate --size 1G "$index.img" && mkfs.ext4 -q "$index.img" && mount -o loop "$index.img" "host-$index" &&
		rmdir "host-$index/lost+found" || abort_setup "mount the volume of host-$index"
done

run_python <<'PYTHON'
from harness import *

flags_by_index = {index: "--memory 8MiB --link 200Mbit" for index in range(3, 8)}
start_single_zone_cluster({1: "--memory 8MiB --no-standby", 2: "--memory 100MiB", **flags_by_index})
address = create_vm_with_marker("db", "--memory 64MiB")
run_evac_line("host revoke host-2 --notice 20s --wait none")
require_within(40, "db was not suspended", lambda: get_vm_state("db") == "suspended")
holder = get_holder("db")
time.sleep(8)
holders = re.findall(r"host-\d+", re.search(r"State:.*?;", run_evac_line("vm show db").stdout)[0])
earlier_paths = set(glob.glob("host-*/standby/*.v*"))
deadline = time.time() + 40
run_evac_line(f"host revoke {' '.join(holders)} --notice 40s --wait none")
receiver = require_within(10, "no host receives the saved state", lambda: set(glob.glob("host-*/standby/*.v*")) - earlier_paths, 0.02).pop().split("/")[0]
if not IS_CONTROL:
    time.sleep(0.3)
    subprocess.run(f"echo {receiver} >frozen-volume && fsfreeze --freeze {receiver}", shell=True, check=True)
time.sleep(deadline - time.time() - 2)
log_step(f"the copy went from {holder} to {receiver}; 2 s before the deadline, {get_holder('db')} has the saved state")
print(*re.findall(r"^Problem:.*", run_evac_line("status", is_required=False).output, re.MULTILINE), sep="\n")
time.sleep(max(0, deadline - time.time()))
for ended in holders: power_off_host(ended)
start_agent(8, "--memory 100MiB")
require_within(90, "db does not run", lambda: get_vm_state("db") == "running")
print(list_events("db"))
if not has_kept_memory(address):
    report_bug(f"{holder} waited for the stalled {receiver} until its deadline, and db has lost its memory")
report_success("db has resumed with its memory")
PYTHON
