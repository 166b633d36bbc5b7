#!/usr/bin/env bash
# host-5 stores the saved state of a suspended VM. Two hosts are drained, without a notice. Each has one of the three complete replicas of
# a disk, which fits only on host-5, and there only without that state.
# Expected: the drains wait, because the disk has three replicas and no deadline. CONTROL=1 drains one host.
source "$(dirname "$0")/../harness/harness.sh" || exit 2

run_python <<'PYTHON'
from harness import *

other_flags = "--memory 8MiB --no-standby"
start_single_zone_cluster({1: other_flags, 2: "--memory 100MiB", 3: other_flags, 4: other_flags, 5: "--memory 8MiB --disk 180MiB"})
address = create_vm_with_marker("db", "--memory 64MiB")
run_evac_line("host revoke host-2 --notice 15s --wait none")
require_within(40, "db was not suspended", lambda: get_vm_state("db") == "suspended")
run_evac_line("vm create data --memory 1MiB --disk 128MiB --stopped")
time.sleep(3)
def print_replicas(): print(*re.findall(r"^Disk replica:.*", run_evac_line("vm show data").stdout, re.MULTILINE), "", sep="\n")
print_replicas()
if get_vm_state("db") != "suspended": abort_setup("db has lost its saved state before the drain")
for host in ("host-4",) if IS_CONTROL else ("host-3", "host-4"): run_evac_line(f"host drain {host} --wait none")
time.sleep(12)
print_replicas()
print(run_evac_line("host list").stdout)
start_agent(6, "--memory 100MiB")
require_within(90, "db does not run", lambda: get_vm_state("db") == "running")
print(list_events("db"), *[line for line in open("host-5.log") if "dropping" in line])
if not has_kept_memory(address): report_bug("drains without a deadline discarded the saved state of db for a disk with three complete replicas")
report_success("db has resumed with its memory")
PYTHON
