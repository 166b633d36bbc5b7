#!/usr/bin/env bash
# evac apply --allow-replace changes the address of a VM with an image, while a client writes to the VM's disk.
# Expected: the snapshot replaced-TIME has every acknowledged write. CONTROL=1 stops the client before the command.
source "$(dirname "$0")/../harness/harness.sh" || exit 2

run_python <<'PYTHON'
from harness import *

class Writer(threading.Thread):
    """Writes "record-N" to consecutive blocks over one connection, until that fails."""

    def __init__(self, address, first_block, interval_seconds):
        super().__init__(daemon=True)
        self.connection, self.first_block, self.interval_seconds = Guest(address), first_block, interval_seconds
        self.acknowledged_blocks, self.should_stop = [], False
        self.start()

    def run(self):
        try:
            for block in range(self.first_block, self.first_block + 4096):
                if self.should_stop:
                    break
                self.connection.require_reply("DISK.WRITE", block, f"record-{block}")
                self.acknowledged_blocks.append(block)
                time.sleep(self.interval_seconds)
        except OSError:
            pass
        self.connection.close()


def list_missing_blocks(vm, snapshot, blocks):
    run_evac("vm", "snapshot", "export", vm, snapshot, "export.raw")
    with open("export.raw", "rb") as export:
        missing = [block for block in blocks if os.pread(export.fileno(), BLOCK_BYTES, block * BLOCK_BYTES).rstrip(b"\0") != b"record-%d" % block]
    os.remove("export.raw")
    return missing


start_cluster(4)
import_image("v1")
write_manifest(image="v1")
run_evac("apply", "-f", "manifest.yaml")
address = get_vm("db")["address"]
wait_until(30, lambda: Guest(address).close() is None) or abort_setup("the guest does not answer")
# The snapshot has to upload these 32 MiB.
Guest(address, 60).require_reply("DISK.FILL", 8192, 8192, 1)
writer = Writer(address, 1024, 0.002)
time.sleep(1)
if IS_CONTROL:
    writer.should_stop = True
    writer.join()
write_manifest(image="v1", address=address.rsplit(".", 1)[0] + ".200")
result = run_evac("apply", "-f", "manifest.yaml", "--allow-replace", is_required=False, is_logged=True)
writer.should_stop = True
writer.join()
if result.returncode and get_vm("db")["address"] == address:
    report_success("the replacement was refused")
snapshots = [name for name in list_snapshots("db") if name.startswith("replaced-")] or abort_setup("no snapshot replaced-TIME exists")
missing = min((list_missing_blocks("db", snapshot, writer.acknowledged_blocks) for snapshot in snapshots), key=len)
if missing:
    report_bug(f"evac apply has exited with {result.returncode}, and {snapshots[-1]} lacks {len(missing)} of {len(writer.acknowledged_blocks)} acknowledged writes")
report_success(f"{snapshots[-1]} has all {len(writer.acknowledged_blocks)} acknowledged writes")
PYTHON
