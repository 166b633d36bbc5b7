#!/usr/bin/env bash
# The object store answers 412 to every put with If-Match, also if the entity tag is current. Expected: evac init refuses it,
# or snapshots work. CONTROL=1 uses a store that compares the tags correctly.
source "$(dirname "$0")/../harness/harness.sh" || exit 2

run_python <<'PYTHON'
from harness import *

import http.client, http.server


class StoreProxy(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def log_message(self, *arguments):
        pass

    def forward_request(self):
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        headers = dict(self.headers)
        if self.command == "PUT" and "If-Match" in headers and not IS_CONTROL:
            headers["If-Match"] = '"' + "0" * 32 + '"'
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
        self.wfile.write(body)

    do_GET = do_PUT = do_HEAD = do_DELETE = forward_request


start_store(9001)
http.server.ThreadingHTTPServer.request_queue_size = 256
proxy = http.server.ThreadingHTTPServer(("10.99.0.250", 9000), StoreProxy)
proxy.handle_error = lambda *arguments: None
threading.Thread(target=proxy.serve_forever, daemon=True).start()
try:
    cluster = Cluster(1, 3, ("--object-store", STORE_URL))
except RuntimeError as error:
    finish_test(0 if "conditional" in str(error) and not IS_CONTROL else 2, f"evac init refused the store: {error}")
cluster.run_setup("vm", "create", "db", "--memory=8MiB", "--disk=8MiB")
cluster.connect_guest("db").write_block(1, "expected")
if any(cluster.run_evac("vm", "snapshot", "create", "db", "backup", is_logged=True).returncode == 0 for _ in range(3)):
    report_success("the snapshot was created")
result = cluster.run_evac("cluster", "set", "--object-store", "http://10.99.0.250:9001/other", "--object-store-key", cluster.key_file, is_logged=True)
report_bug(f"evac init has accepted the store, 3 of 3 snapshots fail, and a change of the store exits with {result.returncode}")
PYTHON
