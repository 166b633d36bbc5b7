#!/usr/bin/env bash
# The object store answers conditional puts with status 501, and delays one put of a VM's head during the VM's replacement.
# Expected: evac refuses that store, or the replacement keeps the snapshots. CONTROL=1 delays the same put on a store with conditions.
source "$(dirname "$0")/../harness/harness.sh" || exit 2

run_python <<'PYTHON'
from harness import *

import http.client, http.server

armed, holding, released = threading.Event(), threading.Event(), threading.Event()


class StoreProxy(http.server.BaseHTTPRequestHandler):
    """Answers conditional puts with status 501 except in the control, and delays one put of a head."""
    protocol_version = "HTTP/1.1"

    def log_message(self, *arguments):
        pass

    def forward_request(self):
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        if self.command == "PUT" and not IS_CONTROL and ("If-Match" in self.headers or "If-None-Match" in self.headers):
            status, headers, body = 501, [], b"<Error><Code>NotImplemented</Code><Message>conditional put</Message></Error>"
        else:
            if self.command == "PUT" and self.path.endswith(".head") and armed.is_set():
                armed.clear()
                holding.set()
                released.wait(8)
            connection = http.client.HTTPConnection("10.99.0.250", 9001)
            connection.request(self.command, self.path, body, dict(self.headers))
            response = connection.getresponse()
            status, headers, body = response.status, response.getheaders(), response.read()
            connection.close()
        self.send_response_only(status)
        for name, value in headers:
            if name.lower() not in ("content-length", "transfer-encoding", "connection") or self.command == "HEAD":
                self.send_header(name, value)
        if self.command != "HEAD":
            self.send_header("Content-Length", len(body))
        self.end_headers()
        self.wfile.write(body)

    do_GET = do_PUT = do_HEAD = do_DELETE = do_POST = forward_request


start_store(9001)
http.server.ThreadingHTTPServer.request_queue_size = 256
proxy = http.server.ThreadingHTTPServer(("10.99.0.250", 9000), StoreProxy)
proxy.handle_error = lambda *arguments: None
threading.Thread(target=proxy.serve_forever, daemon=True).start()
try:
    cluster = Cluster(1, 3, ("--object-store", STORE_URL))
except RuntimeError as error:
    finish_test(0 if "conditional" in str(error) and not IS_CONTROL else 2, f"evac init refused the store: {error}")


def apply_manifest(address, *flags):
    with open("db.yaml", "w") as file:
        file.write(f"vms:\n  - {{name: db, memory: 8MiB, disk: 8MiB, address: {address}}}\n")
    return cluster.run_evac("apply", "-f", "db.yaml", *flags, is_logged=True)


apply_manifest("10.201.9.10")
cluster.connect_guest("db").write_block(1, "expected")
cluster.run_setup("vm", "snapshot", "create", "db", "backup")
require_within(60, "verification of the snapshot", lambda: " verified" in cluster.run_evac("vm", "snapshot", "list", "db").stdout)
time.sleep(5)
armed.set()
cluster.run_setup("vm", "update", "db", "--priority=1")
if not holding.wait(10):
    abort_setup("the leader has not written the head")
result = apply_manifest("10.201.9.11", "--allow-replace")
released.set()
if result.returncode != 0:
    abort_setup("the replacement failed")
time.sleep(70)
cluster.run_evac("vm", "snapshot", "list", "db", is_logged=True)
cluster.run_evac("cluster", "retained", "list", is_logged=True)
log_step("evac status --check -> exit status", cluster.run_evac("status", "--check").returncode)
if cluster.run_evac("vm", "snapshot", "export", "db", "backup", "backup.raw", is_logged=True).returncode != 0:
    object_count = sum(name.endswith(".blocks") for name in os.listdir("store/objects"))
    report_bug(f"the replacement exited with 0, and the inherited snapshot is gone; the bucket has {object_count} block objects")
finish_test(0 if open("backup.raw", "rb").read()[BLOCK_BYTES:].startswith(b"expected") else 1, "the inherited snapshot was exported")
PYTHON
