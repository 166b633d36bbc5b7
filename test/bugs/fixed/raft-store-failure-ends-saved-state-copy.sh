#!/usr/bin/env bash
# A VM is suspended. Its holder has begun the second copy, which needs about 13 s, when its raft volume starts to fail its writes. The
# holder's network and standby volume work.
# Expected: the agent stays while that copy advances, and the guest resumes with its memory. CONTROL=1 sends the agent SIGTERM instead.
source "$(dirname "$0")/../harness/harness.sh" || exit 2

for index in 2 3 4 5 6; do
	mkdir -p host-$index/raft && truncate --size 512M $index.img && mkfs.ext4 -q -m 0 $index.img &&
		mount -o loop $index.img host-$index/raft && rmdir host-$index/raft/lost+found || abort_setup "mount the raft volume of host-$index"
done

run_python <<'PYTHON'
from harness import *
import fcntl, struct

EXT4_IOC_SHUTDOWN, EXT4_GOING_FLAGS_LOGFLUSH = 0x8004587D, 1
start_single_zone_cluster({index: "--link 40Mbit --memory " + ("100MiB" if index == 1 else "8MiB") for index in range(1, 7)})
address = create_vm_with_marker("db", "--memory 64MiB --option random=1 --option dirty_rate=0")
run_evac_line("host revoke host-1 --notice 40s --wait none")
require_within(45, "db was not suspended", lambda: get_vm_state("db") == "suspended")
holder, fault_time = get_holder("db"), time.time()
if IS_CONTROL:
    processes[holder].terminate()
else:
    fcntl.ioctl(os.open(f"{holder}/raft", os.O_RDONLY), EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_LOGFLUSH))
processes[holder].wait(130)
log_step(f"the agent of {holder} has exited after {time.time() - fault_time:.1f} s")
start_agent(7, "--link 40Mbit --memory 100MiB")
require_within(90, "db does not run", lambda: get_vm_state("db") == "running", 1)
print(list_events("db"), *[line[:200] + "\n" for line in open(holder + ".log") if re.search("consensus (node|store)|saved state", line)], sep="")
if not has_kept_memory(address):
    report_bug("the agent has exited during an advancing copy of the saved state, and db has lost its memory")
report_success("db has resumed with its memory")
PYTHON
