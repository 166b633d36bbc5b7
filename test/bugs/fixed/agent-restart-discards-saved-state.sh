#!/usr/bin/env bash
# host-5 stores the saved state of a suspended VM. A drain then moves disk replicas there, which fill its --disk to 95%, as the
# evacuation reserve allows. The agent of host-5 is killed and started again after 0.5 s, as in the documented upgrade.
# Expected: the saved state survives, and the guest resumes with its memory. CONTROL=1 leaves the drain out.
source "$(dirname "$0")/../harness/harness.sh" || exit 2

run_python <<'PYTHON'
from harness import *

start_single_zone_cluster({1: "--memory 8MiB --no-standby", 2: "--memory 100MiB", 3: "--memory 8MiB --no-standby", 4: "--memory 8MiB --no-standby", 5: "--memory 8MiB --disk 220MiB"})
address = create_vm_with_marker("db", "--memory 64MiB")
run_evac_line("host revoke host-2 --notice 30s --wait none")
require_within(40, "db was not suspended", lambda: get_vm_state("db") == "suspended")
run_evac_line("vm create data --memory 1MiB --disk 128MiB --stopped")
if not IS_CONTROL: run_evac_line("host drain host-4 --wait released", timeout=120)
time.sleep(15)
print(*re.findall(r"^(?:Disk|Saved states):.*", run_evac_line("host show host-5").stdout, re.MULTILINE), sep="\n")
if get_vm_state("db") != "suspended": abort_setup("db has lost its saved state before the restart")
kill_agent("host-5")
time.sleep(0.5)
start_agent(5)
time.sleep(15)
start_agent(6, "--memory 100MiB")
require_within(90, "db does not run", lambda: get_vm_state("db") == "running")
print(list_events("db"), *[line for line in open("host-5.log") if "saved state" in line])
if not has_kept_memory(address): report_bug("the restarted agent of host-5 discarded the saved state of db")
report_success("db has resumed with its memory")
PYTHON
