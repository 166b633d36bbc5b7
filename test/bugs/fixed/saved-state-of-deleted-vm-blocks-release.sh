#!/usr/bin/env bash
# A VM is suspended on a host that is no voter of its groups. The VM is deleted while that host's agent restarts. The host is then drained.
# Expected: the host frees the saved state of the deleted VM, and is released. CONTROL=1 deletes the VM after the restart.
source "$(dirname "$0")/../harness/harness.sh" || exit 2

run_python <<'PYTHON'
from harness import *

start_single_zone_cluster({index: f"--memory {'200MiB' if index == 2 else '8MiB'} {'' if index == 2 else '--no-standby'}" for index in range(1, 7)})
create_vm_with_marker("db", "--memory 64MiB")
run_evac_line("host revoke host-2 --notice 40s --wait none")
require_within(25, "host-2 has kept its vote", lambda: not re.search("Group.*host-2", run_evac_line("vm show db").stdout))
start_agent(7, "--memory 8MiB")
require_within(45, "db was not suspended", lambda: get_vm_state("db") == "suspended")
if get_holder("db") != "host-7" or re.search("Group.*host-7", run_evac_line("vm show db").stdout): abort_setup("expected host-7 to hold the state without a vote")
kill_agent("host-7")
if not IS_CONTROL: run_evac_line("vm delete db --yes")
time.sleep(2)
start_agent(7)
time.sleep(10)
if IS_CONTROL: run_evac_line("vm delete db --yes")
time.sleep(10)
result = run_evac_line("host drain host-7 --wait released", is_required=False, timeout=120)
print(result.stderr[-400:], run_evac_line("vm list").stdout, run_evac_line("host show host-7").stdout, os.listdir("host-7/standby"), sep="\n")
if result.returncode: report_bug("host-7 still holds the saved state of the deleted VM, and was not released within 120 s")
report_success("host-7 was released")
PYTHON
