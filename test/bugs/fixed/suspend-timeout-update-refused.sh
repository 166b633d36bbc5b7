#!/usr/bin/env bash
# Runs the example of docs/suspension.md: evac vm update web --suspend-timeout 10m.
# Expected: the VM's suspend timeout changes. CONTROL=1 also passes --priority 0, which changes nothing.
source "$(dirname "$0")/../harness/harness.sh" || exit 2

run_python <<'PYTHON'
from harness import *

start_single_zone_cluster({index: "--memory 64MiB" for index in range(1, 4)})
create_vm_with_marker("web", "--memory 8MiB")
result = run_evac_line("vm update web --suspend-timeout 10m" + (" --priority 0" if IS_CONTROL else ""), is_required=False)
timeout = re.search(r"Suspend timeout: +(\S+)", run_evac_line("vm show web").stdout)[1]
print(result.stderr)
if timeout != "10m0s": report_bug(f"the command exited with {result.returncode}, and the suspend timeout is {timeout}")
report_success("the suspend timeout has changed")
PYTHON
