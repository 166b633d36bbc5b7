#!/usr/bin/env bash
# Five hosts run one busy VM each, and get a notice of 120 s. No other host has memory for a VM, and one stores standby copies.
# All links carry 40 Mbit/s, so each suspension needs about 5 s, and all five need about 25 s of that host's link.
# Expected: every VM is suspended, as evac host plan predicts. CONTROL=1 spreads the deadlines from 40 to 120 s.
source "$(dirname "$0")/../harness/harness.sh" || exit 2

run_python <<'PYTHON'
from harness import *

link = "--link 40Mbit"
sources = range(4, 9)
start_single_zone_cluster({1: f"--memory 1MiB {link}", 2: f"--memory 1MiB {link} --no-standby", 3: f"--memory 1MiB {link} --no-standby",
               **{index: f"--memory 30MiB {link}" for index in sources}})
subprocess.run("tc qdisc add dev lo root handle 1: htb && tc class add dev lo parent 1: classid 1:2 htb rate 40Mbit quantum 1500 &&"
               "tc qdisc add dev lo parent 1:2 tbf rate 40Mbit burst 128k latency 30ms && ip link set lo mtu 1500 &&"
               "tc filter add dev lo parent 1: protocol ip u32 match ip dst 10.99.0.1/32 flowid 1:2", shell=True, check=True)
names = [f"vm-{index}" for index in sources]
for name in names: create_vm_with_marker(name, "--memory 24MiB --option random=1 --option working_set=1 --option dirty_skew=0 --option dirty_rate=8MiB/s")
time.sleep(20)
hosts = [f"host-{index}" for index in sources]
plan = run_evac_line(f"host plan {' '.join(hosts)} --notice 120s", is_required=False)
print(plan.stdout, plan.stderr)
if IS_CONTROL:
    for position, host in enumerate(hosts): run_evac_line(f"host revoke {host} --notice {40 + 20 * position}s --wait none")
else: run_evac_line(f"host revoke {' '.join(hosts)} --notice 120s --wait none")
time.sleep(128)
print(run_evac_line("events --type suspend_expected --type restart_expected --type suspended --type evicted --type migration_aborted").stdout)
lost_names = [name for name in names if "evicted" in list_events(name)]
if lost_names: report_bug(f"{len(lost_names)} of {len(names)} VMs lost their memory under a notice of 120 s: {', '.join(lost_names)}")
report_success("every VM was suspended")
PYTHON
