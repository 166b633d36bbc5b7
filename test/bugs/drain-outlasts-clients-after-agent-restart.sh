#!/usr/bin/env bash
# A VM drains with one client and a timeout of 10 minutes. Its agent restarts, and the client then disconnects.
# Expected: the drain ends within 60 s. CONTROL=1 omits the restart.
source "$(dirname "$0")/harness/harness.sh" || exit 2

run_python <<'PYTHON'
from harness import *

start_cluster(3, has_store=False)
client = Guest(create_vm_with_marker("lobby", "--memory 8MiB"))
client.require_reply("PING")
time.sleep(2)
start_process("drain", "evac", "vm", "drain", "lobby", "--drain-timeout", "10m")
require_within(10, "lobby does not drain", lambda: get_vm("lobby").get("drain_end_time"))
if not IS_CONTROL:
    host = get_vm("lobby")["host"]
    kill_agent(host)
    start_agent(int(host.removeprefix("host-")))
time.sleep(10)
client.require_reply("PING")
client.close()
if not wait_until(60, lambda: get_vm_state("lobby") == "stopped"):
    report_bug(f"lobby is {get_vm_state('lobby')} 60 s after its last client has left")
report_success("the drain has ended")
PYTHON
