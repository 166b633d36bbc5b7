#!/usr/bin/env bash
# Three downloads of one object break while evac vm snapshot create verifies a snapshot. During the third, the operator repeats the command,
# which exits with 0, and the guest overwrites a block. Expected: the snapshot keeps the earlier value. CONTROL=1 lets the third download succeed.
source "$(dirname "$0")/../harness/harness.sh" || exit 2

run_python <<'PYTHON'
from harness import *

import http.client, http.server

faulty_names, has_download, attempt_ends = [], threading.Event(), [threading.Event() for _ in range(3)]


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
        if headers.get("Range", "").startswith("bytes=0-") and self.path.endswith(tuple(faulty_names)):
            attempt_index = sum(end.is_set() for end in attempt_ends)
            has_download.set()
            attempt_ends[attempt_index].wait(9)
            if attempt_index < 2 or not IS_CONTROL:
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
for block in range(2, 66):
    guest.write_block(block, os.urandom(2000).hex())
cluster.run_setup("vm", "snapshot", "create", "db", "earlier")
time.sleep(8)
largest_path = max(glob.glob("store/objects/*.blocks"), key=os.path.getsize)
guest.write_block(1, "expected")
faulty_names.append(largest_path[-len("0123456789ABCDEF.blocks"):])
create_snapshot = lambda: cluster.run_evac("vm", "snapshot", "create", "db", "before-upgrade", is_logged=True)
first_command = threading.Thread(target=create_snapshot)
first_command.start()
if not has_download.wait(30):
    abort_setup("the object was not downloaded")
time.sleep(2)  # The background verification reads the object too.
for end in attempt_ends[:2]:
    end.set()
    time.sleep(2)
faulty_names.clear()
if create_snapshot().returncode != 0:
    abort_setup("the repeated command has failed")
guest.write_block(1, "overwritten")
attempt_ends[2].set()
first_command.join()
if cluster.run_evac("vm", "snapshot", "restore", "db", "before-upgrade", "--yes", is_logged=True).returncode != 0:
    report_bug("a snapshot that was confirmed as verified cannot be restored")
value = cluster.connect_guest("db").read_block(1)
finish_test(0 if value == "expected" else 1, f"after the restore, block 1 has {value!r}; it had 'expected' when the snapshot was confirmed")
PYTHON
