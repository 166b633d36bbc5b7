#!/usr/bin/env bash
# "small" (32 MiB) and "large" (160 MiB), both of priority 0, fill host-6. "high" (190 MiB, priority 10) is suspended, and would fit
# on host-6 only without both. No host has the disk space for the saved state of "large", so "high" can never resume there.
# Expected: "small", whose suspension frees too little, keeps running, or at least resumes and stays.
# CONTROL=1 gives "high" the priority 0.
source "$(dirname "$0")/../harness/harness.sh" || exit 2

run_python <<'PYTHON'
from harness import *

start_single_zone_cluster({index: f"--memory {'200MiB' if index == 2 else '8MiB'} --disk 140MiB --evacuation-reserve 0" for index in range(1, 6)})
create_vm_with_marker("high", f"--memory 190MiB --priority {0 if IS_CONTROL else 10}")
start_agent(6, "--memory 200MiB --disk 1GiB --evacuation-reserve 0")
require_within(60, "host-6 was not ready", lambda: count_ready_agents() == 6)
time.sleep(3)
create_vm_with_marker("large", "--memory 160MiB")
create_vm_with_marker("small", "--memory 32MiB")
time.sleep(10)
run_evac_line("host revoke host-2 --notice 30s --wait none")
require_within(40, "high was not suspended", lambda: get_vm_state("high") == "suspended")
time.sleep(30)
samples = []
for _ in range(90):
    samples.append(get_vm_state("small"))
    time.sleep(1)
print(run_evac_line("events --type suspended --type resumed --type evicted").stdout, run_evac_line("vm list").stdout, run_evac_line("host list").stdout, sep="\n")
if get_vm_state("high") != "suspended": abort_setup("high has found a host")
if "suspended" in samples:
    report_bug(f"small was suspended in {samples.count('suspended')} of 90 samples, and {list_events('small').count(' suspended ')} times in all, for a VM that never got its memory")
report_success("small has kept running")
PYTHON
