#!/usr/bin/env bash
# The only replica of a disk has format version 3, and is quarantined after the manual's step for a damaged manifest.
# Expected: evac vm recover salvages it, and the guest reads its data. CONTROL=1 creates the replica with this release.
source "$(dirname "$0")/../harness/harness.sh" || exit 2

require_previous_release
run_python <<'PYTHON'
from harness import *

previous_program = os.environ["PREVIOUS_EVAC"]
cluster = Cluster(1, 3, program="evac" if IS_CONTROL else previous_program)
cluster.run_setup("vm", "create", "db", "--memory=8MiB", "--disk=8MiB")
cluster.connect_guest("db").write_block(1, "expected")
time.sleep(3)
cluster.crash_cluster()
subprocess.run(f"""cd {cluster.directory} && mv host-1/disks/manifest host-1/disks/manifest.damaged &&
    for host in host-2 host-3; do rm -r $host/disks/* && touch $host/disks/accept-volume; done""", shell=True, check=True)
cluster.program = "evac"
cluster.start_gateway()
for host in (1, 2, 3):
    cluster.start_agent(host)
require_within(90, "state disk_lost", lambda: cluster.get_vm_field("db", "State")[0].startswith("disk_lost") if cluster.get_vm_field("db", "State") else False)


def read_block():
    guest = cluster.connect_guest("db")
    guest.socket.settimeout(45)
    try:
        return guest.read_block(1)
    except TimeoutError:
        return None


result = cluster.run_evac("vm", "recover", "db", "--accept-data-loss", "--timeout=60s", "--source=host-1", is_logged=True)
log_step(cluster.get_vm_field("db", "State"), cluster.get_vm_field("db", "Disk replica"))
if result.returncode == 0 and read_block() == "expected":
    report_success("the salvaged replica has the data")
if result.returncode != 0 and cluster.get_vm_field("db", "State") == ["running"]:
    log_step("the guest's read of block 1 returns", read_block())
cluster.signal_agent(1, signal.SIGKILL)
time.sleep(1)
cluster.start_agent(1)
time.sleep(15)
log_step("after a restart of the agent on host-1, the read returns", read_block())
report_bug(f"evac vm recover exited with {result.returncode}, and the salvaged replica of format version 3 was not served")
PYTHON
