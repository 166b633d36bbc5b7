#!/usr/bin/env bash
# A pool without an object store has nine spot hosts in three zones, which are 37% full, and may grow to 20. The cloud then has no capacity
# in zone c, and one host there is drained and terminated. Only a host in zone c can end the resulting disk_at_risk.
# Expected: the pool launches about one replacement. CONTROL=1 leaves zone c its capacity.
source "$(dirname "$0")/../harness/harness.sh" || exit 2
run_python <<'PYTHON'
from harness import *

def count_by_zone():
    zones = [instance["zone"] for instance in json.load(open("state.json"))["instances"] if not instance.get("terminated")]
    return {zone: zones.count(zone) for zone in "abc"}

start_controllers(1 << 30, 256 << 20, has_store=False)
source = open("provider").read().replace('"empty-{instance_type}-{lifecycle}"', '"empty-{zone}"')
with open("provider", "w") as provider: provider.write(source)
apply_pool(limits={"min_hosts": 9, "max_hosts": 20})
require_within(90, "9 ready hosts", lambda: count_ready_hosts() == 9)
for index in range(9):
    require_within(30, "vm create", lambda: run_evac_line(f"vm create vm-{index} --memory 4MiB --disk 32MiB"), 1)
time.sleep(5)
log_step(count_by_zone())
if not IS_CONTROL: open("empty-c", "w").close()
drained = next(instance["id"] for instance in json.load(open("state.json"))["instances"] if instance["zone"] == "c")
run_evac_line(f"host drain {drained}")
for _ in range(7):
    time.sleep(5)
    log_step(count_by_zone())
    if len(list_running_instances()) >= 20: break
run_evac("host-pool", "plan", "main", is_required=False, is_logged=True)
run_evac("status", is_required=False, is_logged=True)
if len(list_running_instances()) > 12:
    report_bug(f"the pool has grown from 9 hosts to {count_by_zone()}")
report_success(f"the pool has {count_by_zone()}")
PYTHON
