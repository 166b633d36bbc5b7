#!/usr/bin/env bash
# The hosts of a pool have 1 GiB, of which new VMs may use 870 MiB. The creation of a VM of 900 MiB is repeated every 10 s.
# Expected: the pool launches no host for a VM that it cannot place. CONTROL=1 asks for 1100 MiB.
source "$(dirname "$0")/../harness/harness.sh" || exit 2

run_python <<'PYTHON'
from harness import *

start_controllers(1 << 30, 10 << 30)
apply_pool(limits={"max_hosts": 16})
require_within(90, "the pool has not launched 3 hosts", lambda: count_ready_hosts() == 3)
if wait_until(130, lambda: run_evac_line(f"vm create large --memory {1100 if IS_CONTROL else 900}MiB --disk 16MiB"), 10):
    report_success("the VM was created")
if launched_count := len(list_running_instances()) - 3:
    report_bug(f"the pool has launched {launched_count} hosts for a VM that fits on none of them")
report_success("the pool has launched no host")
PYTHON
