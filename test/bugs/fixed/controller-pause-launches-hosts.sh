#!/usr/bin/env bash
# The leading controller of a pool with four hosts is paused for 4.5 s, which is shorter than its lease, up to five times.
# Expected: the pool launches no host, because all four keep running. CONTROL=1 has no pause.
source "$(dirname "$0")/../harness/harness.sh" || exit 2

run_python <<'PYTHON'
from harness import *

start_controllers(128 << 20, 1 << 30)
apply_pool(limits={"max_hosts": 20, "min_hosts": 4})
wait_until(90, lambda: count_ready_hosts() == 4) or abort_setup("the pool has not launched 4 hosts")
time.sleep(35)
for pause_count in range(1, 6):
    controller = query_evac("host-pool", "list")["controller"]
    if not IS_CONTROL:
        processes[controller].send_signal(signal.SIGSTOP)
    time.sleep(4.5)
    processes[controller].send_signal(signal.SIGCONT)
    time.sleep(10.3)
    if (instance_count := len(list_running_instances())) > 4:
        report_bug(f"after {pause_count} pauses of {controller}, the pool has {instance_count} instances, although its 4 hosts never failed")
report_success("the pool has 4 instances")
PYTHON
