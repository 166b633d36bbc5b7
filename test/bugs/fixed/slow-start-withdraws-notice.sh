#!/usr/bin/env bash
# A VM with a failover timeout of 10 minutes migrates from a host with a notice of 15 s. The agent is killed, and the next one
# needs over 20 s to open its disks volume. The host ends at its deadline.
# Expected: the wait ends at the deadline, and the VM restarts elsewhere. CONTROL=1 starts no next agent.
source "$(dirname "$0")/../harness/harness.sh" || exit 2

run_python <<'PYTHON'
from harness import *

start_single_zone_cluster({index: "--no-standby --link 100Mbit" for index in range(1, 5)})
require_within(60, "evac status --check", lambda: run_evac_line("status --check"))
address = create_vm_with_marker("db", "--memory 128MiB --option random=1 --failover-timeout 10m")
name = get_vm("db")["host"]
index = int(name.removeprefix("host-"))
keeper_and_guests = list_children(processes[name].pid)
run_evac_line(f"host revoke {name} --notice 15s --wait none")
deadline = time.time() + 15
time.sleep(1.5)
kill_agent(name)
time.sleep(0.5)
if not IS_CONTROL:
    path = f"{name}/disks/manifest"
    start_process(name, "strace", "-f", "-o", "/dev/null", "--trace", "read,pread64", "--inject", "read,pread64:delay_exit=20000000:when=1", "-P", os.path.abspath(path),
                  "evac", "agent", *list_node_flags(name, index), *list_agent_flags(index), *default_agent_flags, *latest_agent_flags[index])
time.sleep(deadline - 3 - time.time())
if get_vm("db")["host"] != name: abort_setup(f"db has left {name} before the deadline")
run_evac("host", "list", "--timeout", "2s", is_required=False, is_logged=True)
time.sleep(max(deadline - time.time(), 0))
if open(name + ".log").read().count("agent started") > 1: abort_setup("the start of the next agent has ended before the deadline")
if not IS_CONTROL: os.killpg(processes[name].pid, signal.SIGKILL)
for pid in keeper_and_guests:
    with contextlib.suppress(ProcessLookupError): os.kill(pid, signal.SIGKILL)
log_step(f"{name} has ended at its deadline")
if wait_until(int(os.environ.get("WAIT_SECONDS", 45)), lambda: query_guest(address, "PING", 1)):
    report_success(f"db answers {time.time() - deadline:.1f} s after the deadline")
run_evac("vm", "show", "db", is_required=False, is_logged=True)
report_bug(f"db still waits for {name}, {time.time() - deadline:.0f} s after its deadline")
PYTHON
