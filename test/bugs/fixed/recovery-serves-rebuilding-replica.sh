#!/usr/bin/env bash
# One replica host crashes, the guest writes, the other two crash 1.5 s later, and only the first returns.
# Expected: evac recover needs --source. CONTROL=1 crashes all three after the write. Status 2 if no surviving catalog replica has seen the first crash.
source "$(dirname "$0")/../harness/harness.sh" || exit 2

run_python <<'PYTHON'
from harness import *

cluster = Cluster(1, 7, ("--group-size", "3"))
cluster.run_setup("vm", "create", "db", "--memory=8MiB", "--disk=8MiB")
guest = cluster.connect_guest("db")
guest.write_block(1, "old")
time.sleep(5)
replica_hosts = cluster.list_replica_hosts("db")
vm_host = int(cluster.get_vm_field("db", "Host")[0].split("-")[1])
leaders = [int(re.search(r"leader host-(\d+)", cluster.get_vm_field("db", "Group " + kind)[0])[1]) for kind in ("disk", "vm")]
first_host = min(replica_hosts, key=lambda host: (host == vm_host, host in leaders))
other_hosts = {*replica_hosts, vm_host} - {first_host}
if not IS_CONTROL:
    cluster.crash_hosts(first_host)
guest.write_block(1, "new")
time.sleep(1.5)
log_step("the replicas are", cluster.get_vm_field("db", "Disk replica"))
cluster.crash_hosts(*other_hosts, *([first_host] if IS_CONTROL else []))
cluster.start_agent(first_host)
time.sleep(25)
status = cluster.run_evac("status").stdout
log_step(*("\n" + line for line in status.splitlines() if "vm db" in line))
if not IS_CONTROL and "no host with a current disk copy answers" not in status:
    abort_setup("the running hosts do not know that the returning replica is outdated")
result = cluster.run_evac("recover", "--accept-data-loss", is_logged=True)
if result.returncode != 0:
    finish_test(0 if "--source" in result.output else 2, "the recovery was refused")
value = cluster.connect_guest("db").read_block(1)
finish_test(0 if value == "new" else 1, f"the recovery exited with 0, and block 1 is {value!r}")
PYTHON
