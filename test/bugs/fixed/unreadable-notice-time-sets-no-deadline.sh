#!/usr/bin/env bash
# A local mock of the notice endpoint announces an interruption with an unreadable time. No other host has memory for the VM.
# Expected: the VM is suspended within the 120 s that such a notice lasts. CONTROL=1 announces a readable time.
source "$(dirname "$0")/../harness/harness.sh" || exit 2

run_python <<'PYTHON'
from harness import *
import http.server

notices = []


class NoticeHandler(http.server.BaseHTTPRequestHandler):
    def send_reply(self):
        body = b"token" if self.command == "PUT" else notices[0] if notices and self.path.endswith("instance-action") else b""
        self.send_response(200 if body else 404)
        self.send_header("Content-Length", len(body))
        self.end_headers()
        self.wfile.write(body)

    def log_message(self, *arguments): pass
    do_GET = do_PUT = send_reply


threading.Thread(target=http.server.ThreadingHTTPServer(("127.0.0.1", 8169), NoticeHandler).serve_forever, daemon=True).start()
vm_host_flags = "--memory 100MiB --notice-source aws --notice-endpoint http://127.0.0.1:8169"
start_single_zone_cluster({index: vm_host_flags if index == 2 else "--memory 8MiB" for index in range(1, 6)})
create_vm_with_marker("db", "--memory 64MiB")
notice_time = time.strftime("%Y-%m-%dT%H:%M:%SZ" if IS_CONTROL else "%d.%m.%Y %H:%M", time.gmtime(time.time() + 120))
notices.append(json.dumps({"action": "terminate", "time": notice_time}).encode())
require_within(20, "host-2 has not read the notice", lambda: re.search(r"host-2 .*(draining|revoked)", run_evac_line("host list").stdout))
if not wait_until(120, lambda: get_vm_state("db") == "suspended", 1):
    report_bug(f"db is {get_vm_state('db')} on host-2 at the end of the notice")
report_success("db was suspended")
PYTHON
