#!/usr/bin/env bash
# While a host pool replaces two revoked hosts, the webhook's receiver answers 503 to posts with capacity_needed. It then recovers.
# Expected: each host's host_revoked arrives before its host_terminated. CONTROL=1 has no outage of the receiver.
source "$(dirname "$0")/../harness/harness.sh" || exit 2

cat >receiver.py <<'END'
import http.server, json, os, threading
lock = threading.Lock()

class Handler(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        events = json.loads(self.rfile.read(int(self.headers["Content-Length"])))["events"]
        is_down = os.path.exists("outage") and any("capacity_needed" in event for event in events)
        if not is_down:
            with lock, open("received", "a") as output:
                output.writelines(json.dumps(event) + "\n" for event in events)
        self.send_response(503 if is_down else 204)
        self.end_headers()

    def log_message(self, *_):
        pass

http.server.ThreadingHTTPServer(("10.101.0.1", 8080), Handler).serve_forever()
END
head -c 24 /dev/urandom | base64 >secret && chmod 600 secret
EVAC_WEBHOOK_URL=http://10.101.0.1:8080/ EVAC_WEBHOOK_SECRET_FILE=$PWD/secret \
	start_dev_cluster --hosts 3 --host-pool --gateways 1 --object-store=false
evac dev exec -- sh -c "cd $PWD && exec python3 receiver.py" &
disown
wait_until 60 test -s received || abort_setup "the receiver gets no event"
list_events() { run_dev_evac events --limit 0 -o json | jq -c '.events[]'; }
has_received_all() { [ -z "$(comm -23 <(jq -r .id listed | sort -u) <(jq -r .id received | sort -u))" ]; }
list_events >listed && wait_until 90 has_received_all || abort_setup "the receiver lacks the first events"

is_control || touch outage
is_terminated() { list_events | jq -e --arg host "$1" 'select(.type == "host_terminated" and .host == $host)'; } # HOST
for host in local-1 local-3; do
	run_dev_evac host revoke $host --notice 60s >/dev/null 2>&1 || abort_setup "evac host revoke $host"
	wait_until 90 is_terminated $host || abort_setup "the pool has not terminated $host"
done
sleep 2
rm -f outage
list_events >listed
wait_until 90 has_received_all || report_bug "the receiver lacks events 90 s after its outage"
wrong_count=0
for host in local-1 local-3; do
	get_order() { jq -r --arg host $host 'select(.host == $host and (.type | startswith("host_"))) | "\(.id) \(.type)"' "$1" | awk '!seen[$1]++ { printf "%s ", $2 }'; }
	echo "$host: listed $(get_order listed); received $(get_order received)"
	[[ $(get_order received) == *host_revoked*host_terminated* ]] || wrong_count=$((wrong_count + 1))
done
((wrong_count == 0)) || report_bug "host_terminated has arrived before host_revoked for $wrong_count of 2 hosts"
report_success "the events of each host have arrived in order"
