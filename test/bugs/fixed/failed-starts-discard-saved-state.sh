#!/usr/bin/env bash
# A QEMU guest is suspended. A new host joins whose --qemu-image-dir is still empty, and receives the files 20 s later.
# Expected: the saved state is intact and its timeout has not passed, so the guest resumes with its memory.
# CONTROL=1 copies the files before the agent starts.
source "$(dirname "$0")/../harness/harness.sh" || exit 2

require_qemu_image
run_python <<'PYTHON'
from harness import *

image_directory = os.environ["EVAC_QEMU_IMAGE_DIR"]
def copy_images():
    for name in ("vmlinuz", "initramfs"): shutil.copy(f"{image_directory}/{name}", f"images/.{name}"); os.rename(f"images/.{name}", f"images/{name}")
os.mkdir("images")
start_single_zone_cluster({index: f"--memory {'512MiB' if index == 2 else '16MiB'} --qemu-image-dir {image_directory}" for index in range(1, 6)})
require_within(60, "db was not created", lambda: run_evac_line("vm create db --driver qemu --memory 192MiB --disk 128MiB --option kernel=vmlinuz --option initramfs=initramfs"), 1)
address = get_vm_address("db")
require_within(200, "the guest has not answered", lambda: query_guest(address, "SET marker stored") == "+OK")
run_evac_line("host revoke host-2 --notice 30s --wait none")
require_within(40, "db was not suspended", lambda: get_vm_state("db") == "suspended")
log_step(f"db is suspended on {get_holder('db')}")
if IS_CONTROL: copy_images()
start_agent(6, f"--memory 512MiB --qemu-image-dir {os.getcwd()}/images")
time.sleep(20)
if not IS_CONTROL: copy_images()
require_within(120, "db does not run", lambda: get_vm_state("db") == "running")
events = list_events("db")
print(events)
if "restarted" in events: report_bug("evac discarded the intact saved state of db, because one host could not start QEMU")
if not has_kept_memory(address): report_bug("db has lost its memory")
report_success("db has resumed with its memory")
PYTHON
