#!/usr/bin/env bash
# "high" (priority 10) and "low" (priority 0) fill the two hosts that have memory. The agent of "high" gets SIGTERM.
# Expected: a drain never suspends another VM, so "low", whose host has no notice, keeps running.
# CONTROL=1 drains with evac host drain. TRIGGER=restart revokes the host instead, while "high" can neither arrive in time
# nor be suspended, so "low" yields to a restart.
source "$(dirname "$0")/../harness/harness.sh" || exit 2

run_python <<'PYTHON'
from harness import *

is_restart = os.environ.get("TRIGGER") == "restart"
link = "--link 20Mbit --no-standby" if is_restart else ""
start_single_zone_cluster({1: "--memory 16MiB", 2: f"--memory 200MiB --drain-timeout 30s {link}", 3: "--memory 16MiB", 4: "--memory 16MiB", 5: "--memory 16MiB"})
create_vm_with_marker("high", "--memory 128MiB --priority 10 --option random=1" + (" --suspend-timeout 0" if is_restart else ""))
start_agent(6, "--memory 200MiB")
require_within(60, "host-6 was not ready", lambda: count_ready_agents() == 6)
time.sleep(3)
address = create_vm_with_marker("low", "--memory 128MiB")
time.sleep(10)
if IS_CONTROL: run_evac_line("host drain host-2 --wait none")
elif is_restart: run_evac_line("host revoke host-2 --notice 20s --wait none")
else: processes["host-2"].terminate()
time.sleep(45)
print(list_events("high"), list_events("low"), run_evac_line("vm list").stdout, sep="\n")
log_step("exit status of host-2:", processes["host-2"].poll())
if "suspended" in list_events("low"): report_bug(f"low, whose host has no notice, was suspended for a {'restart' if is_restart else 'drain'}, and is {get_vm_state('low')}")
report_success("low has kept running")
PYTHON
