#!/usr/bin/env bash
# A QEMU guest gets restart_expected, because no host can take it or store its memory, and begins a shutdown that takes 35 s.
# A host with disk space then joins, so the guest is suspended in that shutdown. It resumes 80 s after the deadline, and powers off.
# Expected: a power-off that answers the warning restarts the VM. CONTROL=1 lets it resume 5 s after the deadline.
source "$(dirname "$0")/../harness/harness.sh" || exit 2

require_qemu_image
run_python <<'PYTHON'
from harness import *

image_directory = os.environ["EVAC_QEMU_IMAGE_DIR"]
vm_host_flags = f"--memory 512MiB --qemu-image-dir {image_directory}"
start_single_zone_cluster({index: vm_host_flags if index == 2 else "--memory 16MiB --disk 200MiB" for index in range(1, 6)})
require_within(60, "db was not created", lambda: run_evac_line("vm create db --driver qemu --memory 192MiB --disk 128MiB --option kernel=vmlinuz --option initramfs=initramfs"), 1)
address = get_vm_address("db")
require_within(200, "the guest has not answered", lambda: query_guest(address, "SET marker stored") == "+OK")
console = subprocess.Popen("evac vm console db".split(), stdin=subprocess.PIPE, stdout=open("console.log", "w"), stderr=subprocess.STDOUT, text=True)
time.sleep(5)
run_evac_line("host revoke host-2 --notice 40s --wait none")
deadline = time.time() + 40
require_within(15, "the guest was not warned", lambda: "restart_expected" in list_events("db"))
console.stdin.write("\nsleep 35; /shut-down\n")
console.stdin.flush()
start_agent(6, "--memory 16MiB")
require_within(45, "db has not left host-2", lambda: get_vm_state("db") in ("suspended", "pending"))
time.sleep(deadline - time.time() + (5 if IS_CONTROL else 80))
start_agent(7, vm_host_flags)
require_within(90, "the guest has not powered off", lambda: re.search(" (stopped|restarted) ", list_events("db")), 1)
is_running = wait_until(30, lambda: get_vm_state("db") == "running")
print(list_events("db"))
if not is_running: report_bug(f"db is {get_vm_state('db')} after the shutdown that evac's warning had caused")
report_success("db has restarted")
PYTHON
