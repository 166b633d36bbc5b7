#!/usr/bin/env bash
# Eight spot hosts with 4 GiB of disk each are in two zones, without an object store. One more host is on demand, and offers 128 MiB.
# Expected: twelve disks of 32 MiB, which take 4% of the fleet, are admitted, as they are without that host. CONTROL=1 omits that host.
source "$(dirname "$0")/../harness/harness.sh" || exit 2
run_python <<'PYTHON'
from harness import *

flags_by_index = {index: f"--zone zone-{index % 2} --disk 4GiB" for index in range(1, 9)}
if not IS_CONTROL: flags_by_index[9] = "--zone zone-0 --disk 128MiB --memory 4KiB --lifecycle on-demand"
start_nodes(flags_by_index)
require_within(60, "evac status --check", lambda: run_evac("status", "--check"))
for index in range(12):
    result = run_evac_line(f"vm create vm-{index} --memory 4MiB --disk 32MiB", is_required=False)
    if "lack the space" in result.output: report_bug(f"disk {index + 1} is refused: {result.output}")
    if result.returncode: abort_setup(result.output)
report_success("all disks are admitted")
PYTHON
