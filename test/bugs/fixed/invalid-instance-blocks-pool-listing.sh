#!/usr/bin/env bash
# The provider lists one instance without a zone. An instance of the pool then ends.
# Expected: within 90 s the pool has three hosts again, and no longer shows the ended instance. CONTROL=1 lists no invalid instance.
source "$(dirname "$0")/../harness/harness.sh" || exit 2

run_python <<'PYTHON'
from harness import *
import fcntl

start_controllers(128 << 20, 1 << 30)
apply_pool(limits={"max_hosts": 16})
require_within(90, "the pool has not launched 3 hosts", lambda: count_ready_hosts() == 3)
if not IS_CONTROL:
    with open("provider.lock", "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        state = json.load(open("state.json"))
        state["instances"].append({"id": "invalid", "instance_type": "standard", "zone": "", "lifecycle": "spot", "address": "10.99.0.99"})
        with open("state.json", "w") as state_file:
            json.dump(state, state_file)
subprocess.run(["./provider"], input=json.dumps({"method": "terminate_instance", "instance_id": "pool-10"}), text=True, stdout=subprocess.DEVNULL, check=True)
time.sleep(20)
show_pool = lambda: run_evac("host-pool", "show", "main").stdout
if not wait_until(70, lambda: count_ready_hosts() >= 3 and not re.search(r"^pool-10 ", show_pool(), re.MULTILINE), 1):
    print(show_pool())
    report_bug(f"90 s after the end of pool-10, the pool has {count_ready_hosts()} ready hosts, and has not noticed that end")
report_success("the pool has replaced the instance")
PYTHON
