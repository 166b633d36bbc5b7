#!/usr/bin/env bash
# A busy VM is suspended. A new host begins to load its saved state, which takes about 10 s, and gets a notice of 15 s one second later.
# Expected: the VM has its memory once another host has joined. CONTROL=1 uses a notice of 5 s, which ends the load.
source "$(dirname "$0")/../harness/harness.sh" || exit 2

run_python <<'PYTHON'
from harness import *

notice_seconds = 5 if IS_CONTROL else 15
start_single_zone_cluster({index: "--memory 512MiB" if index == 2 else "--memory 16MiB --link 100Mbit" for index in range(1, 8)})
address = create_vm_with_marker("db", "--memory 128MiB --option random=1 --option working_set=1 --option dirty_skew=0 --option dirty_rate=100MiB/s")
run_evac_line("host revoke host-2 --notice 60s --wait none")
require_within(70, "db was not suspended", lambda: get_vm_state("db") == "suspended")
start_agent(8, "--memory 512MiB --link 100Mbit")
require_within(60, "host-8 has not begun to load db", lambda: "host-8 loads" in run_evac_line("vm show db").stdout)
time.sleep(1)
run_evac_line(f"host revoke host-8 --notice {notice_seconds}s --wait none")
time.sleep(notice_seconds)
power_off_host("host-8")
time.sleep(10)
start_agent(9, "--memory 512MiB")
require_within(90, "db does not run", lambda: get_vm_row("db")[1:3] == ["running", "host-9"])
print(list_events("db"))
if not has_kept_memory(address):
    report_bug("host-8 has resumed db in spite of its notice, and db has lost its memory")
report_success("db has resumed with its memory")
PYTHON
