#!/usr/bin/env bash
# The disks volume of a VM's host performs IOPS (3000, as gp3) requests per second. The guest writes WRITE_COUNT random blocks and becomes idle.
# The agent is then killed, as in the documented upgrade, and the next one starts after 0.5 s.
# Expected: the guest keeps its memory. CONTROL=1 writes only 100 blocks.
source "$(dirname "$0")/../harness/harness.sh" || exit 2

# A FUSE file system with one file, which backs the loop device. Contiguous requests count as one per 256 KiB.
cat >device.py <<'PYTHON'
import ctypes, os, struct, time
size_bytes, iops = 4 << 30, int(os.environ.get("IOPS", 3000))
image, channel = os.open("volume.img", os.O_RDWR | os.O_CREAT), os.open("/dev/fuse", os.O_RDWR)
os.ftruncate(image, size_bytes)
assert ctypes.CDLL(None).mount(b"device", b"device", b"fuse", 0, f"fd={channel},rootmode=40000,user_id=0,group_id=0".encode()) == 0
def encode_attributes(node): return struct.pack("6Q10I", node, size_bytes, 0, 0, 0, 0, 0, 0, 0, 0o40755 if node == 1 else 0o100600, 1, 0, 0, 0, 4096, 0)
free_time, previous_end, request_log = 0, 0, open("requests", "wb", buffering=0)
while request := os.read(channel, 1 << 18):
    _, opcode, unique, node = struct.unpack_from("IIQQ", request)
    error, reply = 0, b""
    if opcode == 26: reply = struct.pack("4I2HI", 7, 22, 0, 1 << 5, 16, 12, 1 << 17)  # INIT
    elif opcode == 1: reply = struct.pack("4Q2I", 2, 0, 3600, 3600, 0, 0) + encode_attributes(2)  # LOOKUP
    elif opcode == 3: reply = struct.pack("Q2I", 3600, 0, 0) + encode_attributes(node)  # GETATTR
    elif opcode == 14: reply = struct.pack("Q2I", 0, 1, 0)  # OPEN with direct I/O
    elif opcode in (15, 16):  # READ and WRITE
        offset, length = struct.unpack_from("QI", request, 48)
        if os.path.exists("is-limited"):
            if offset != previous_end: request_log.write(b"w" if opcode == 16 else b"r")
            free_time = max(free_time, time.time() - 0.05) + (length / (256 << 10) if offset == previous_end else 1) / iops
            if (delay_seconds := free_time - time.time()) > 0.002: time.sleep(delay_seconds)
        previous_end = offset + length
        reply = os.pread(image, length, offset) if opcode == 15 else struct.pack("2I", os.pwrite(image, request[80:], offset), 0)
    elif opcode in (2, 36, 42): continue  # FORGET and INTERRUPT have no reply.
    elif opcode not in (18, 20, 25): error = -38  # RELEASE, FSYNC and FLUSH succeed.
    os.write(channel, struct.pack("IiQ", 16 + len(reply), error, unique) + reply)
PYTHON
mkdir -p device host-2/disks
python3 device.py &
disown
wait_until 10 mountpoint device && mkfs.ext4 -q -E nodiscard,assume_storage_prezeroed=1 device/volume && mount -o loop device/volume host-2/disks &&
	rmdir host-2/disks/lost+found || abort_setup "mount the disks volume"

run_python <<'PYTHON'
from harness import *
import random

start_single_zone_cluster({1: "--no-standby", 2: "--no-standby", 3: "--no-standby"})
run_evac_line("vm create db --memory 16MiB --disk 256MiB")
if get_vm("db")["host"] != "host-2": run_evac_line("vm migrate db --to host-2")
address = get_vm_address("db")
require_within(20, "SET", lambda: query_guest(address, "SET marker stored"))
open("is-limited", "w").close()
def write_blocks(blocks):
    guest = Guest(address, 60)
    for block in blocks: guest.write_block(block, os.urandom(2048).hex())
blocks = random.sample(range(65536), 100 if IS_CONTROL else int(os.environ.get("WRITE_COUNT", 7000)))
writers = [threading.Thread(target=write_blocks, args=(blocks[index::8],)) for index in range(8)]
for writer in writers: writer.start()
for writer in writers: writer.join()
log_step(f"the guest has written {len(blocks)} blocks")
time.sleep(float(os.environ.get("IDLE_SECONDS", 10)))
require_within(60, "evac status --check", lambda: run_evac_line("status --check"))
if get_vm("db")["host"] != "host-2" or not has_kept_memory(address): abort_setup("db has left host-2")
kill_agent("host-2")
kill_time, earlier_request_count = time.time(), os.path.getsize("requests")
time.sleep(0.5)
start_agent(2)
require_within(60, "start of the agent", lambda: open("host-2.log").read().count("agent started") == 2, 0.05)
log_step(f"the agent has logged its start {time.time() - kill_time:.1f} s after the kill, and {os.path.getsize('requests') - earlier_request_count} requests to the volume")
time.sleep(5)
is_kept = has_kept_memory(address)
print(list_events("db"))
if not is_kept: report_bug("the next agent started after 0.5 s, and db has lost its memory")
report_success("db has kept its memory")
PYTHON
