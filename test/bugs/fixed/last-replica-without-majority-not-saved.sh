#!/usr/bin/env bash
# All agents restart, but two replica hosts of a disk and a third voter do not return. The last replica host then gets a notice of 30 s.
# Expected: it saves the replica, although the disk's group has no majority. CONTROL=1 starts the two hosts with erased disks volumes.
source "$(dirname "$0")/../harness/harness.sh" || exit 2

run_python <<'PYTHON'
from harness import *

cluster = Cluster(1, 7)
cluster.run_setup("vm", "create", "db", "--memory=8MiB", "--disk=8MiB")
cluster.connect_guest("db").write_block(1, "expected")
time.sleep(3)
*failed_hosts, revoked_host = cluster.list_replica_hosts("db")
voters = [int(n) for n in re.findall(r"host-(\d+)", re.search(r"Group.*voters (.*)", cluster.run_evac("vm", "show", "db").stdout)[1])]
third_voter = next(host for host in voters if host not in failed_hosts + [revoked_host])
cluster.crash_hosts(*failed_hosts, third_voter)
for host in cluster.hosts:
    cluster.signal_agent(host, signal.SIGKILL)
cluster.gateway.kill()
time.sleep(0.5)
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
