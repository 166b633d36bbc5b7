#!/usr/bin/env bash
# 36 agents on 4 CPUs have 288 running VMs, which write one block per second, and 1,500 stopped ones. That takes about 1.7 CPUs.
# The agents are confined to one CPU for 40 s. No host fails or gets a notice. CONTROL=1 omits the confinement.
# Expected: no agent ends a guest as unresponsive. The guests keep all 4 CPUs, and nothing stops them.
# HOST_COUNT, VM_COUNT, STOPPED_VM_COUNT, CPU_COUNT, OVERLOAD_SECONDS and RECOVERY_SECONDS override the defaults. It needs 8 GB of memory.
source "$(dirname "$0")/../harness/harness.sh" || exit 2

run_python <<'PYTHON'
from overload import *

writers = run_overload()
list_ended_guests = lambda: [line for path in glob.glob(f"host-*.log") for line in open(path) if "the guest process has not answered" in line]
if wait_until(10 if IS_CONTROL else get_option("RECOVERY_SECONDS", 120), list_ended_guests):
    finish_test(1, f"an agent has ended a healthy guest: {list_ended_guests()[0].strip()}")
finish_test(0, "no guest has failed its check")
PYTHON
