#!/usr/bin/env bash
# A TCP relay delays the first change request of evac apply, which exits with 6. The operator repeats the command, and the update succeeds.
# The delayed request then arrives. Expected: evac rollout undo reverts the update. CONTROL=1 never delivers that request.
source "$(dirname "$0")/../harness/harness.sh" || exit 2

run_python <<'PYTHON'
from harness import *


def apply_through_relay(max_bytes, *flags):
    """Forwards the client's chunks while their total is within max_bytes. Returns the result, that total, the other chunks and the server's socket."""
    listener, held_chunks, forwarded_chunks = socket.create_server(("10.99.0.250", 0)), [], []
    server = socket.create_connection(("10.99.0.1", 7403))

    def forward_replies(client):
        while data := server.recv(65536):
            with contextlib.suppress(OSError):
                client.sendall(data)

    def forward_requests():
        client = listener.accept()[0]
        threading.Thread(target=forward_replies, args=(client,), daemon=True).start()
        with contextlib.suppress(OSError):
            while data := client.recv(65536):
                if held_chunks or sum(map(len, forwarded_chunks)) + len(data) > max_bytes:
                    held_chunks.append(data)
                else:
                    forwarded_chunks.append(data)
                    server.sendall(data)

    threading.Thread(target=forward_requests, daemon=True).start()
    result = run_evac("apply", "-f", "manifest.yaml", "--server", f"10.99.0.250:{listener.getsockname()[1]}", *flags, is_required=False, is_logged=True)
    return result, sum(map(len, forwarded_chunks)), held_chunks, server


start_cluster(3)
import_image("v1")
import_image("v2")
write_manifest(image="v1", update={"drain_timeout": "1s"})
run_evac("apply", "-f", "manifest.yaml")
write_manifest(image="v2", update={"drain_timeout": "1s"})
read_bytes = apply_through_relay(1 << 30, "--dry-run")[1]
result, _, held_chunks, server = apply_through_relay(read_bytes)
if result.returncode != 6 or "record the update" not in result.output:
    abort_setup("the relay has not delayed SetPendingUpdate")
run_evac("apply", "-f", "manifest.yaml", is_logged=True)
if not IS_CONTROL:
    server.sendall(b"".join(held_chunks))
time.sleep(3)
run_evac("apply", "-f", "manifest.yaml", is_logged=True)
result = run_evac("rollout", "undo", "db", is_required=False, is_logged=True)
image = get_vm("db")["spec"]["image"]
finish_test(0 if image == "v1" else 1, f"evac rollout undo has exited with {result.returncode}, and the VM has image {image}")
PYTHON
