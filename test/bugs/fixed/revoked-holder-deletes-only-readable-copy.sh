#!/usr/bin/env bash
# A VM is suspended. The standby volume of one other host, which has the second copy if there is one, starts to return I/O errors. The first
# holder, whose copy is intact, then gets a notice of 30 s, and is powered off at its deadline. Three healthy hosts have disk space.
# Expected: the intact copy reaches a healthy host, and the guest resumes with its memory. CONTROL=1 omits the I/O errors.
source "$(dirname "$0")/../harness/harness.sh" || exit 2

for index in 2 3 4 5 6; do
	mkdir -p host-$index/standby && truncate --size 256M $index.img && mkfs.ext4 -q -m 0 $index.img &&
		mount -o loop $index.img host-$index/standby && rmdir host-$index/standby/lost+found || abort_setup "mount the standby volume of host-$index"
done

run_python <<'PYTHON'
from harness import *
import fcntl, struct

EXT4_IOC_SHUTDOWN, EXT4_GOING_FLAGS_LOGFLUSH = 0x8004587D, 1
get_state_line = lambda: re.findall("State:.*", run_evac_line("vm show db").stdout)[0]
start_single_zone_cluster({index: "--memory 100MiB" if index == 1 else "--memory 8MiB" for index in range(1, 7)})
address = create_vm_with_marker("db", "--memory 32MiB --option random=1 --suspend-timeout 70s")
run_evac_line("host revoke host-1 --notice 15s --wait none")
require_within(40, "db was not suspended", lambda: get_vm_state("db") == "suspended")
time.sleep(10)
holder = get_holder("db")
damaged_host = [*re.findall(r"and (\S+) a copy", get_state_line()), "host-3" if holder == "host-2" else "host-2"][0]
log_step(get_state_line())
if not IS_CONTROL:
    fcntl.ioctl(os.open(f"{damaged_host}/standby", os.O_RDONLY), EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_LOGFLUSH))
time.sleep(5)
deadline = time.time() + 30
run_evac("host", "revoke", holder, "--notice=30s", is_logged=True, is_required=False)
time.sleep(max(deadline - time.time(), 0))
power_off_host(holder)
log_step(get_state_line())
start_agent(7, "--memory 100MiB")
require_within(120, "db does not run", lambda: get_vm_state("db") == "running", 1)
print(list_events("db"), *[line[:260] + "\n" for line in open(damaged_host + ".log") if "saved state" in line][:4], sep="")
if not has_kept_memory(address):
    report_bug(f"{holder} has given up the only readable copy, and db has lost its memory")
report_success("db has resumed with its memory")
PYTHON
