#!/usr/bin/env bash
# A VM is suspended, and the host with its saved state reboots. A host with free memory then joins.
# Expected: the guest resumes with its memory. CONTROL=1 omits the reboot.
source "$(dirname "$0")/../harness/harness.sh" || exit 2

run_python <<'PYTHON'
from harness import *

start_single_zone_cluster({index: "--memory 100MiB" if index == 2 else "--memory 8MiB" for index in range(1, 7)})
address = create_vm_with_marker("db", "--memory 64MiB")
run_evac_line("host revoke host-2 --notice 30s --wait none")
require_within(40, "db was not suspended", lambda: get_vm_state("db") == "suspended")
holder = get_holder("db")
time.sleep(10)
if not IS_CONTROL:
    power_off_host(holder)
    time.sleep(1)
    start_agent(int(holder.removeprefix("host-")))
time.sleep(10)
start_agent(7, "--memory 100MiB")
require_within(90, "db does not run", lambda: get_vm_state("db") == "running")
print(list_events("db"))
if not has_kept_memory(address):
    report_bug(f"db has lost its memory in a reboot of {holder}")
report_success("db has resumed with its memory")
PYTHON
