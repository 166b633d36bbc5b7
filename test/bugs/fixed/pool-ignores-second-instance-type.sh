#!/usr/bin/env bash
# A pool has the instance types small (128 MiB) and large (512 MiB), and three small hosts. The creation of a VM of 300 MiB is repeated.
# Expected: the pool launches a large host, and the creation succeeds within 150 s. CONTROL=1 prefers the type large.
source "$(dirname "$0")/../harness/harness.sh" || exit 2

run_python <<'PYTHON'
from harness import *

start_controllers(128 << 20, 10 << 30)
with open("provider.json", "w") as settings:
    json.dump({"link": "1Gbit", "types": {"small": [128 << 20, 10 << 30], "large": [512 << 20, 10 << 30]}}, settings)
apply_pool(instance_types=["large", "small"] if IS_CONTROL else ["small", "large"], limits={"max_hosts": 16})
require_within(90, "the pool has not launched 3 hosts", lambda: count_ready_hosts() == 3)
if wait_until(150, lambda: run_evac_line("vm create database --memory 300MiB --disk 16MiB"), 10):
    report_success("the VM was created")
report_bug(f"the VM is refused for 150 s, and the pool has {len(list_running_instances())} instances")
PYTHON
