#!/usr/bin/env bash
# A VM with --failover-timeout 10m is suspended. The host with its saved state gets a notice that is too short to pass the
# state on, and ends at its deadline. A host with free memory then joins.
# Expected: no wait outlasts a notice's deadline, so the VM restarts with saved_state_lost within a minute.
# CONTROL=1 keeps the default failover timeout.
source "$(dirname "$0")/../harness/harness.sh" || exit 2

run_python <<'PYTHON'
from harness import *

start_single_zone_cluster({1: "--memory 16MiB --link 100Mbit", 2: "--memory 512MiB --link 1Gbit", **{index: "--memory 16MiB --link 100Mbit" for index in range(3, 8)}})
address = create_vm_with_marker("db", "--memory 128MiB --option random=1" + ("" if IS_CONTROL else " --failover-timeout 10m"))
time.sleep(15)
run_evac_line("host revoke host-2 --notice 30s --wait none")
require_within(40, "db was not suspended", lambda: get_vm_state("db") == "suspended")
holder = get_holder("db")
log_step(f"db is suspended on {holder}")
time.sleep(5)
run_evac_line(f"host revoke {holder} --notice 5s --wait none")
time.sleep(5)
power_off_host(holder)
log_step(f"{holder} has ended at its deadline")
start_agent(8, "--memory 512MiB")
is_running = wait_until(90, lambda: get_vm_state("db") == "running")
print(list_events("db"), run_evac_line("host list").stdout, run_evac_line("vm show db").stdout, sep="\n")
if not is_running: report_bug(f"db is still {get_vm_state('db')} 90 s after the deadline of {holder}, beside an empty host")
report_success("db runs")
PYTHON
