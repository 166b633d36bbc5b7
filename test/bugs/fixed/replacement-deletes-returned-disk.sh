#!/usr/bin/env bash
# evac apply replaces two VMs of one entry. The disk of db-1 is lost when the command begins, and returns while db-2 drains.
# Expected: the disk of db-1 stays, is in a snapshot or is retained. CONTROL=1 lets the disk return before the command.
source "$(dirname "$0")/../harness/harness.sh" || exit 2

run_python <<'PYTHON'
from harness import *

def apply_manifest(*flags, is_required=True, **fields):
    entry = dict(name="db", memory="8MiB", disk="8MiB", driver="process", labels={"app": "db"}, update={"drain_timeout": "0s"}) | fields
    open("db.yaml", "w").write(json.dumps({"vms": [entry]}))
    return cluster.run_evac("apply", "-f", "db.yaml", *flags, is_logged=True, is_required=is_required)


def import_images(*names):
    for name in names:
        open("image.raw", "wb").write(name.encode().ljust(BLOCK_BYTES, b"\0"))
        cluster.run_setup("image", "import", name, "image.raw")


start_store()
cluster = Cluster(1, 7, ("--object-store", STORE_URL))
import_images("v1")
update = {"drain_timeout": "5m"}
apply_manifest(count=2, image="v1", update=update)
cluster.connect_guest("db-1").write_block(1, "before the loss")
lost_hosts = cluster.list_replica_hosts("db-1")
if len(set(lost_hosts) & set(cluster.list_replica_hosts("db-2"))) > 1:
    abort_setup("the disks share more than one host")
cluster.crash_hosts(*lost_hosts)
time.sleep(25)
cluster.run_evac("recover", "--accept-data-loss", is_logged=True)
require_within(90, "the state disk_lost", lambda: cluster.get_vm_field("db-1", "State")[0].startswith("disk_lost"))


def return_hosts():
    for host in lost_hosts:
        cluster.start_agent(host)
    guest = cluster.connect_guest("db-1", 90)
    guest.write_block(2, "after the return")
    log_step("db-1 runs again, and block 1 has", guest.read_block(1))
    guest.socket.shutdown(socket.SHUT_RDWR)


if IS_CONTROL:
    return_hosts()
client = cluster.connect_guest("db-2")  # It prolongs the drain of db-2.
client.read_block(1)
results = []
command = threading.Thread(target=lambda: results.append(apply_manifest("--allow-replace", "--accept-data-loss", count=2, update=update, is_required=False)))
vm_created = cluster.get_vm_field("db-1", "Created")
command.start()
time.sleep(4)
if not IS_CONTROL:
    if cluster.get_vm_field("db-1", "Created") != vm_created:
        abort_setup("db-1 was replaced first")
    return_hosts()
time.sleep(3)
client.socket.shutdown(socket.SHUT_RDWR)
command.join()
cluster.run_evac("vm", "snapshot", "list", "db-1", is_logged=True)
retained = cluster.run_evac("cluster", "retained", "list", is_logged=True).stdout
is_saved = cluster.connect_guest("db-1").read_block(2) == "after the return"
for snapshot in json.loads(cluster.run_setup("vm", "snapshot", "list", "db-1", "-o=json").stdout).get("snapshots", []):
    cluster.run_setup("vm", "snapshot", "export", "db-1", snapshot["name"], snapshot["name"])
    is_saved |= b"after the return" in open(snapshot["name"], "rb").read()
finish_test(0 if is_saved else 1, f"evac apply exited with {results[0].returncode}, and the working disk of db-1 is {'still' if is_saved else 'not'} on the VM or in a snapshot")
PYTHON
