#!/usr/bin/env bash
# The agent that copies the new image over a VM's disk freezes (SIGSTOP), and the cluster declares its host failed.
# Expected: the VM runs again within 120 s, with either image. CONTROL=1 kills that agent instead.
source "$(dirname "$0")/../harness/harness.sh" || exit 2

run_python <<'PYTHON'
from harness import *

def count_downloaded_bytes():
    sockets = subprocess.run(["ss", "-tinpHO", "dst", "10.99.0.250:9000"], capture_output=True, text=True).stdout
    totals = {name: 0 for name in processes}
    names = {process.pid: name for name, process in processes.items()}
    for pid, byte_count in re.findall(r"pid=(\d+).*bytes_received:(\d+)", sockets):
        if int(pid) in names:
            totals[names[int(pid)]] += int(byte_count)
    return totals


def begin_rollout(image):
    """Returns the host that copies the image, unless it leads the VM's group."""
    write_manifest(image=image, update={"drain_timeout": "0s"})
    start_process("apply", "evac", "apply", "-f", "manifest.yaml")
    wait_until(60, lambda: get_phase("db") == "WRITING", 0.05) or abort_setup("the rollout has not begun to write")
    before = count_downloaded_bytes()
    time.sleep(1.5)
    after = count_downloaded_bytes()
    host = max(after, key=lambda name: after[name] - before[name])
    leader = next(group["leader"] for group in get_vm("db")["groups"] if group["kind"] == "vm")
    return host if host != leader and after[host] - before[host] > 4 << 20 and get_phase("db") == "WRITING" else None


start_cluster(6, "--link", "100Mbit")
import_image("v1")
import_image("v2", 56 << 20)
import_image("v3", 56 << 20)
write_manifest(image="v1", update={"drain_timeout": "0s"})
run_evac("apply", "-f", "manifest.yaml")
for image in ["v2", "v3"] * 4:
    if host := begin_rollout(image):
        break
    processes["apply"].wait()
else:
    abort_setup("the leader has always copied the image itself")
processes[host].send_signal(signal.SIGKILL if IS_CONTROL else signal.SIGSTOP)
start_time = time.time()
is_running = lambda: get_vm("db")["state"] == "VM_STATE_RUNNING"
if wait_until(120, is_running, 1):
    report_success(f"the VM runs {time.time() - start_time:.0f} s after the loss of {host}")
run_evac("rollout", "undo", "db", "--timeout", "60s", is_required=False, is_logged=True)
if is_running():
    report_bug(f"the VM stayed down for 120 s after {host} froze, until evac rollout undo")
run_evac("host", "list", is_logged=True)
run_evac("status", "--check", is_required=False, is_logged=True)
report_bug(f"{time.time() - start_time:.0f} s after {host} froze, the VM is {get_vm('db')['state']} in the phase {get_phase('db')}, in spite of an undo")
PYTHON
