#!/usr/bin/env bash
# A suspended VM has two copies of its saved state. The standby volume of the first holder starts to return I/O errors (ext4 shuts down,
# as after a device error), and a host with free memory joins.
# Expected: the guest resumes from the intact second copy. CONTROL=1 powers the first holder off instead.
source "$(dirname "$0")/../harness/harness.sh" || exit 2

for index in 1 2 3 4 5 6; do
	mkdir -p host-$index/standby && truncate --size 256M $index.img && mkfs.ext4 -q -m 0 $index.img || abort_setup "create volume $index"
	((index == 1)) || { mount -o loop $index.img host-$index/standby && rmdir host-$index/standby/lost+found; } || abort_setup "mount volume $index"
done
rm -r host-1

run_python <<'PYTHON'
from harness import *
import fcntl, struct

EXT4_IOC_SHUTDOWN, EXT4_GOING_FLAGS_LOGFLUSH = 0x8004587D, 1
start_single_zone_cluster({index: "--memory 100MiB" if index == 1 else "--memory 8MiB" for index in range(1, 7)})
address = create_vm_with_marker("db", "--memory 32MiB --option random=1 --suspend-timeout 150s")
run_evac_line("host revoke host-1 --notice 15s --wait none")
require_within(40, "db has no second copy", lambda: "a copy" in run_evac_line("vm show db").stdout)
holder = get_holder("db")
if IS_CONTROL:
    power_off_host(holder)
else:
    fcntl.ioctl(os.open(f"{holder}/standby", os.O_RDONLY), EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_LOGFLUSH))
time.sleep(10)
log_step(*re.findall("State:.*", run_evac_line("vm show db").stdout))
start_agent(7, "--memory 100MiB")
require_within(200, "db does not run", lambda: get_vm_state("db") == "running", 1)
print(list_events("db"))
if not has_kept_memory(address):
    report_bug(f"db has lost its memory, although only the copy on {holder} was unreadable")
report_success("db has resumed with its memory")
PYTHON
