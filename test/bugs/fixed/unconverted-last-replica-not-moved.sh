#!/usr/bin/env bash
# Two replica hosts of a disk do not return from the upgrade, and the third is then revoked with a notice of 30 s.
# Expected: it moves the unconverted replica, as docs/upgrades.md says. CONTROL=1 starts the two hosts with erased disks volumes.
source "$(dirname "$0")/../harness/harness.sh" || exit 2

require_previous_release
run_python <<'PYTHON'
from harness import *

previous_program = os.environ["PREVIOUS_EVAC"]
cluster = Cluster(1, 7, program=previous_program)
cluster.run_setup("vm", "create", "db", "--memory=8MiB", "--disk=8MiB")
cluster.connect_guest("db").write_block(1, "expected")
time.sleep(3)
*failed_hosts, revoked_host = cluster.list_replica_hosts("db")
cluster.crash_hosts(*failed_hosts)  # These two do not come back from step 3 of the upgrade.
for host in cluster.hosts:
    cluster.signal_agent(host, signal.SIGKILL)
cluster.gateway.kill()
time.sleep(0.5)
cluster.program = "evac"
cluster.start_gateway()
for host in list(cluster.hosts):
    cluster.start_agent(host)
for host in failed_hosts:
    subprocess.run(f"cd {cluster.directory}/host-{host}/disks && rm -r ./* && touch accept-volume", shell=True, check=True)
    if IS_CONTROL:
        cluster.start_agent(host)
time.sleep(40)
log_step("VM db is", cluster.run_evac("vm", "list").stdout.splitlines()[1:], *re.findall(r"Problem: +(\w+)", cluster.run_evac("status").stdout))
cluster.run_evac("host", "revoke", f"host-{revoked_host}", "--notice=30s", "--wait=released", "--timeout=29s")
if "revoked" not in (row := next(row for row in cluster.run_evac("host", "list").stdout.splitlines() if row.startswith(f"host-{revoked_host} "))) and "released" not in row:
    abort_setup(f"the notice has not arrived: {row}")
cluster.crash_hosts(revoked_host)
time.sleep(30)
result = cluster.run_evac("recover", "--accept-data-loss", is_logged=True)
if best_copy := re.search(r"its best copy, (host-\d+),", result.output):
    result = cluster.run_evac("vm", "recover", "db", "--accept-data-loss", "--source", best_copy[1], is_logged=True)
if "no running host has a copy" in result.output:
    report_bug(f"host-{revoked_host} had a notice of 30 s, and did not move the only replica, so the disk is lost")
value = cluster.connect_guest("db").read_block(1)
finish_test(0 if value == "expected" else 1, f"block 1 has {value!r}")
PYTHON
