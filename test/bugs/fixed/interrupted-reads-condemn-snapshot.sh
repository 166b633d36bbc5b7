#!/usr/bin/env bash
# For one command, the connections to the object store break inside the block objects. The operator repeats evac vm snapshot create
# with the name of an intact snapshot. Expected: no advice to delete it. CONTROL=1 breaks no connection.
source "$(dirname "$0")/../harness/harness.sh" || exit 2

run_python <<'PYTHON'
from harness import *

import http.client, http.server

is_faulty = threading.Event()


class StoreProxy(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def log_message(self, *arguments):
        pass

    def forward_request(self):
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        headers = dict(self.headers)
        connection = http.client.HTTPConnection("10.99.0.250", 9001)
        connection.request(self.command, self.path, body, headers)
        response = connection.getresponse()
        body = response.read()
        connection.close()
        self.send_response_only(response.status)
        for name, value in response.getheaders():
            if name.lower() not in ("content-length", "transfer-encoding", "connection") or self.command == "HEAD":
                self.send_header(name, value)
        if self.command != "HEAD":
            self.send_header("Content-Length", len(body))
        self.end_headers()
        if is_faulty.is_set() and self.command == "GET" and self.path.endswith(".blocks"):
            body, self.close_connection = body[:len(body) // 2], True
        self.wfile.write(body)

    do_GET = do_PUT = do_HEAD = do_DELETE = forward_request


start_store(9001)
http.server.ThreadingHTTPServer.request_queue_size = 256
proxy = http.server.ThreadingHTTPServer(("10.99.0.250", 9000), StoreProxy)
proxy.handle_error = lambda *arguments: None
threading.Thread(target=proxy.serve_forever, daemon=True).start()
cluster = Cluster(1, 3, ("--object-store", STORE_URL))
cluster.run_setup("vm", "create", "db", "--memory=8MiB", "--disk=8MiB")
guest = cluster.connect_guest("db")
guest.write_block(1, "expected")
cluster.run_setup("vm", "snapshot", "create", "db", "before-upgrade")
guest.write_block(1, "overwritten")
cluster.run_setup("vm", "snapshot", "create", "db", "after-upgrade")
if not IS_CONTROL:
    is_faulty.set()
result = cluster.run_evac("vm", "snapshot", "create", "db", "before-upgrade", is_logged=True)
is_faulty.clear()
cluster.run_setup("vm", "snapshot", "export", "db", "before-upgrade", "backup.raw")
if not open("backup.raw", "rb").read()[BLOCK_BYTES:].startswith(b"expected"):
    abort_setup("the exported snapshot lacks the value")
if "delete the snapshot" in result.output:
    report_bug("evac says that an intact snapshot cannot be restored, and advises to delete it")
report_success(f"the repetition has exited with {result.returncode}, without advice to delete the snapshot")
PYTHON
