#!/usr/bin/env bash
# A power loss erases the disks volumes of two replica hosts, and the third host stays down.
# Expected: the failed recovery offers no empty replica as a copy. CONTROL=1 keeps the volume of one replica host.
source "$(dirname "$0")/../harness/harness.sh" || exit 2

run_python <<'PYTHON'
from harness import *

cluster = Cluster(1, 7)
cluster.run_setup("vm", "create", "db", "--memory=8MiB", "--disk=8MiB")
cluster.connect_guest("db").write_block(1, "expected")
time.sleep(3)
replica_hosts = cluster.list_replica_hosts("db")
cluster.crash_hosts(*list(cluster.hosts))
for host in set(range(1, 8)) - {replica_hosts[0]}:
    if not (IS_CONTROL and host == replica_hosts[1]):  # The power loss erases instance storage.
        subprocess.run(f"cd {cluster.directory}/host-{host}/disks && rm -r ./* && touch accept-volume", shell=True, check=True)
    cluster.start_agent(host)
time.sleep(55)
result = cluster.run_evac("vm", "recover", "db", "--accept-data-loss", is_logged=True)
if best_copy := re.search(r"its best copy, (host-\d+),", result.output):
    result = cluster.run_evac("vm", "recover", "db", "--accept-data-loss", "--source", best_copy[1], is_logged=True)
if result.returncode != 0:
    finish_test(2 if IS_CONTROL else 0, "the recovery offers no empty replica")
value = cluster.connect_guest("db").read_block(1)
if value != "expected":
    report_bug("the recovery advised an empty replica as the best copy, and then started the VM from an empty disk with exit status 0")
report_success("the disk has its data")
PYTHON
