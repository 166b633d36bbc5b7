#!/usr/bin/env bash
# All three hosts of a disk get a notice of 70 s, and no other host has space. The object store takes 512 KiB/s in total. The guest, which runs
# on another host, writes one block five times a second, and 48 MiB at once 10 s after the notice. New hosts join after the deadline.
# Expected: the disk survives with every acknowledged write, because the guest writes nothing in the last 30 s.
# CONTROL=1 omits the 48 MiB.
source "$(dirname "$0")/../harness/harness.sh" || exit 2
sed 's|^            time.sleep(length / bytes_per_second)|            with put_lock: time.sleep(length / bytes_per_second)|; s|^objects, lock = .*|&; put_lock = threading.Lock()|' "$harness_directory/s3_mock.py" >s3_mock.py
python3 s3_mock.py "$store_address" "524288" >/dev/null 2>&1 &
wait_for_store
run_python <<'PYTHON'
from harness import *

NOTICE_SECONDS, DISK_HOSTS = 70, ["host-4", "host-5", "host-6"]
start_nodes({index: "--disk 4KiB --lifecycle on-demand --no-standby" if index <= 3 else "--memory 4KiB" for index in range(1, 7)},
            ("--object-store", STORE_URL, "--object-store-key", os.path.abspath("store-key")))
require_within(40, "vm create", lambda: run_evac_line("vm create db --memory 8MiB --disk 64MiB"), 1)
address = get_vm_address("db")
guest = require_within(20, "a connection", lambda: Guest(address, 100))
guest.write_block(0, 0)
guest.write_block(1, "old")
time.sleep(5)
run_evac("host", "revoke", *DISK_HOSTS, "--notice", f"{NOTICE_SECONDS}s", "--wait", "none")
notice_time, acknowledgements, expected_values = time.time(), [], ["old", "new"]
def write_blocks():
    has_filled = False
    with contextlib.suppress(OSError):
        while time.time() - notice_time < NOTICE_SECONDS - 32:
            if not has_filled and time.time() - notice_time > 10:
                has_filled = guest.require_reply("DISK.FILL", 16, 1 if IS_CONTROL else 48 * 256, 1)
                guest.write_block(1, "new")
                expected_values.remove("old")
                log_step(f"48 MiB are acknowledged {time.time() - notice_time:.1f} s after the notice")
            guest.write_block(0, len(acknowledgements) + 1)
            acknowledgements.append(time.time() - notice_time)
            time.sleep(0.2)
threading.Thread(target=write_blocks, daemon=True).start()
time.sleep(NOTICE_SECONDS)
for name in DISK_HOSTS: kill_agent(name)
acknowledged_count = len(acknowledgements)
log_step(f"{len(acknowledgements)} writes, the last at {acknowledgements[-1]:.1f} s; longest gap {max(b - a for a, b in zip([0] + acknowledgements, acknowledgements)):.1f} s")
for index in (7, 8, 9): start_agent(index, "--memory 4KiB")
wait_until(60, lambda: get_vm_state("db") == "disk_lost" or query_guest(address, "DISK.READ 1", 3) in ("old", "new"), 1)
if get_vm_state("db") == "disk_lost": report_bug("the disk is lost")
if (value := query_guest(address, "DISK.READ 1", 10)) not in expected_values: report_bug(f"block 1 has {value!r}, expected one of {expected_values}")
value = query_guest(address, "DISK.READ 0", 10)
if not str(value).isdigit() or int(value) < acknowledged_count: report_bug(f"block 0 has {value!r}, expected at least {acknowledged_count}")
report_success("the disk has every acknowledged write")
PYTHON
