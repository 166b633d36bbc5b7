#!/usr/bin/env bash
# The raft volume of a VM's host starts to fail its writes (ext4 shuts down, as after a device error). The host's network, memory and
# disks volume work, and five other hosts are healthy.
# Expected: the host reports storage_failed and is drained, so the guest keeps its memory. CONTROL=1 fills the volume instead.
source "$(dirname "$0")/../harness/harness.sh" || exit 2

mkdir -p host-2/raft && truncate --size 512M volume.img && mkfs.ext4 -q -m 0 volume.img && mount -o loop volume.img host-2/raft &&
	rmdir host-2/raft/lost+found || abort_setup "mount the raft volume"

run_python <<'PYTHON'
from harness import *
import fcntl, struct

EXT4_IOC_SHUTDOWN, EXT4_GOING_FLAGS_LOGFLUSH = 0x8004587D, 1
start_single_zone_cluster({index: "" for index in range(1, 7)})
address = create_vm_with_marker("db", "--memory 32MiB")
if get_vm("db")["host"] != "host-2": run_evac_line("vm migrate db --to host-2")
require_within(60, "evac status --check", lambda: run_evac_line("status --check"))
time.sleep(5)
if IS_CONTROL:
    subprocess.run("dd if=/dev/zero of=host-2/raft/filler bs=1M", shell=True, stderr=subprocess.DEVNULL)
else:
    fcntl.ioctl(os.open("host-2/raft", os.O_RDONLY), EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_LOGFLUSH))
require_within(60, "db has not left host-2", lambda: get_vm_row("db")[1] == "running" and get_vm_row("db")[2] != "host-2")
print(list_events("db"), *[line[:200] for line in open("host-2.log") if re.search("conditions changed|consensus node failed|instance ending", line)], sep="")
if not has_kept_memory(address): report_bug("the agent ended its guest instead of draining the host")
report_success("db has left with its memory")
PYTHON
