#!/usr/bin/env bash
# host-5 stores the saved state of a suspended VM. host-4 is drained. It has one of three replicas of a disk,
# which fits only on host-5, and there only without that state. The other two replicas are complete and stay.
# Expected: a saved state yields only to a disk with fewer than two replicas. CONTROL=1 gives host-5 space for both.
source "$(dirname "$0")/../harness/harness.sh" || exit 2

run_python <<'PYTHON'
from harness import *

other_flags = "--memory 8MiB --no-standby"
start_single_zone_cluster({1: other_flags, 2: "--memory 100MiB", 3: other_flags, 4: other_flags, 5: f"--memory 8MiB --disk {220 if IS_CONTROL else 180}MiB"})
address = create_vm_with_marker("db", "--memory 64MiB")
run_evac_line("host revoke host-2 --notice 30s --wait none")
require_within(40, "db was not suspended", lambda: get_vm_state("db") == "suspended")
run_evac_line("vm create data --memory 1MiB --disk 128MiB --stopped")
time.sleep(5)
def print_replicas(): print(*re.findall(r"^Disk replica:.*", run_evac_line("vm show data").stdout, re.MULTILINE), "", sep="\n")
print_replicas()
if get_vm_state("db") != "suspended": abort_setup("db has lost its saved state before the drain")
run_evac_line("host drain host-4 --wait none")
time.sleep(30)
print_replicas()
start_agent(6, "--memory 100MiB")
require_within(90, "db does not run", lambda: get_vm_state("db") == "running")
print(list_events("db"), *[line for line in open("host-5.log") if "dropping" in line])
if not has_kept_memory(address): report_bug("the third replica of another disk displaced the saved state of db during a drain")
report_success("db has resumed with its memory")
PYTHON
