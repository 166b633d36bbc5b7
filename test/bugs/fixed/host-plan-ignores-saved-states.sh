#!/usr/bin/env bash
# A host stores the saved state of a suspended VM, which needs 11 s of its link. evac host plan is asked about a notice of 5 s for
# that host, which then gets this notice.
# Expected: the plan exits with 8 if the VM then loses its memory. CONTROL=1 uses a notice of 40 s.
source "$(dirname "$0")/../harness/harness.sh" || exit 2

run_python <<'PYTHON'
from harness import *

notice = 40 if IS_CONTROL else 5
start_single_zone_cluster({index: "--memory 512MiB" if index == 2 else "--memory 16MiB --link 100Mbit" for index in range(1, 8)})
address = create_vm_with_marker("db", "--memory 128MiB --option random=1")
time.sleep(15)
run_evac_line("host revoke host-2 --notice 30s --wait none")
require_within(40, "db was not suspended", lambda: get_vm_state("db") == "suspended")
holder = get_holder("db")
time.sleep(15)
plan = run_evac_line(f"host plan {holder} --notice {notice}s", is_required=False)
print(plan.stdout, plan.stderr, f"evac host plan exited with {plan.returncode}", sep="")
deadline = time.time() + notice
revocation = run_evac_line(f"host revoke {holder} --notice {notice}s", is_required=False)
print(revocation.stderr, f"evac host revoke exited with {revocation.returncode}", sep="")
time.sleep(max(deadline - time.time(), 0))
power_off_host(holder)
start_agent(8, "--memory 512MiB")
require_within(90, "db does not run", lambda: get_vm_state("db") == "running")
print(list_events("db"))
if not has_kept_memory(address) and plan.returncode == 0: report_bug(f"evac host plan found no risk in a notice of {notice} s for {holder}, and db lost its memory")
report_success("the plan was right")
PYTHON
